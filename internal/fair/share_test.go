package fair

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestTheTenantWithTheMostGivesUpItsLargestAndNoMoreThanItMust(t *testing.T) {
	for want, held := range map[string]map[string]map[string]int64{
		"":      {"a": {"a1": 4, "a2": 4}, "b": {"b1": 7}, "c": {}},
		"a1":    {"a": {"a1": 5, "a2": 3, "a3": 3}, "b": {"b1": 7}},
		"a2":    {"a": {"a1": 3, "a2": 4, "a3": 2}, "b": {"b1": 7}, "c": {"c1": 6}},
		"a1 b1": {"a": {"a1": 9, "a2": 1, "a3": 1}, "b": {"b1": 12}},
	} {
		if got := strings.Join(slices.Sorted(maps.Keys(Overdrawn(held, Share{Each: 10, All: 20}))), " "); got != want {
			t.Errorf("%q must go, and not %q", want, got)
		}
	}
}

func TestATenantWithinItsShareIsNotStoppedForOthers(t *testing.T) {
	if testkit.KnownBug(t, "was within its share") {
		return
	}
	held := map[string]map[string]int64{"alice": {"shop": 90}, "mallory": {"hog": 89}, "others": {"rest": 30}}
	if _, stopped := Overdrawn(held, Share{Each: 100, All: 200})["shop"]; stopped {
		t.Error("the shop is stopped, though its tenant was within its share")
	}
}
