package statecheck

import (
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
)

func TestWhichStartsIgnoreTheState(t *testing.T) {
	eager, lazy := Succession{State: "/data", OpensAtStart: true}, Succession{State: "/data"}
	eagerFinder := Succession{State: "/data", OpensAtStart: true, FindsAtStart: true}
	same := spec.Spec{State: spec.Paths{"/data"}}
	moved := spec.Spec{State: spec.Paths{"/dta"}, Scratch: []string{"var/log", "var/cache"}}
	for i, tc := range []struct {
		before  Succession
		next    spec.Spec
		mount   capture.Stats
		refused bool
	}{
		{eager, same, capture.Stats{}, true},
		{eager, same, capture.Stats{Lookups: 1}, false},
		{lazy, same, capture.Stats{}, false},
		{lazy, moved, capture.Stats{Lookups: 3}, true},
		{lazy, moved, capture.Stats{Lookups: 4, Files: 1}, true},
		{lazy, moved, capture.Stats{Lookups: 4, Found: 1}, false},
		{eagerFinder, same, capture.Stats{Lookups: 4, Files: 1}, true},
		{Succession{State: "/data/db"}, same, capture.Stats{Lookups: 4, Found: 1}, true},
		{eager, spec.Spec{State: spec.Paths{"/data/db"}}, capture.Stats{Lookups: 4, Found: 1}, true},
		{eager, spec.Spec{State: spec.Paths{"/database"}}, capture.Stats{Lookups: 4, Found: 1}, false},
		{Succession{}, moved, capture.Stats{}, false},
	} {
		if err := tc.before.Judge(tc.next, tc.mount); (err != nil) != tc.refused {
			t.Errorf("case %d: got %v", i, err)
		}
	}
}
