package appcheck

import (
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
)

func TestScratchIsSuggestedOnlyAsASpecCanTakeIt(t *testing.T) {
	s := spec.Spec{State: spec.Paths{"/data"}, Sidecars: []spec.Sidecar{{Name: "db", State: spec.Paths{"/db"}}}}
	for file, want := range map[string]string{
		"app/data/logs/today":   `"/data/logs" holds only logs`,
		"app/data/today":        "a directory of its own",
		"sidecars/db/db/wal/01": "cannot have `scratch`",
	} {
		if got := remedy(s, &capture.Tampering{Verb: "wrote to", Path: file}); !strings.Contains(got, want) {
			t.Errorf("for %s: %s", file, got)
		}
	}
}
