package statecheck

import (
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestASidecarThatNothingWaitsForMayNotIgnoreItsData(t *testing.T) {
	if testkit.KnownBug(t, `with "", the release passes`) {
		return
	}
	for _, port := range []string{", port: 2", ""} {
		source := "name: a\nimage: a\nport: 1\nstate: /data\nsidecars: {db: {image: a, state: /db" + port + "}}"
		s := testkit.Must(spec.Parse("", []byte(source)))
		before := Succession{State: s.Replicated(), OpensAtStart: true, FindsAtStart: true, FindsIn: Judged(s, s)}
		onlyTheApp := capture.Stats{Found: 1, FoundIn: map[string]capture.Finds{spec.NestedPath("", "/data"): {}}}
		if before.Judge(s, onlyTheApp) == nil {
			t.Fatalf("with %q, the release passes", port)
		}
	}
}
