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
		"app/data/logs/today": `"/data/logs" holds only logs`,
		"app/data/today":      "a directory of its own",
		"sidecars/db/db/wal/01": `"/db/wal" holds only logs or caches, list it under the sidecar` +
			" db's",
		".driftwell-layers/_app/0/upper/app/hits/today": `"/app/hits" holds only logs`,
	} {
		if got := remedy(s, &capture.Tampering{Verb: "wrote to", Path: file}); !strings.Contains(got, want) {
			t.Errorf("for %s: %s", file, got)
		}
	}
}

func TestAWarningDoesNotHideThatSomethingIsUntested(t *testing.T) {
	for _, order := range [][]Outcome{{Warned, Untested}, {Untested, Warned}} {
		var f Finding
		for _, outcome := range order {
			f.record(outcome, string(outcome))
		}
		if f.Outcome != Untested || f.Detail != string(order[0]+" "+order[1]) {
			t.Errorf("after %v got %+v", order, f)
		}
	}
}
