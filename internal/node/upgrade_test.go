package node

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

func TestAnUpgradeFinishesOnlyWithEveryNode(t *testing.T) {
	self, upgraded, old := catalog.Node{Name: "a"}, catalog.Node{Name: "b", Protocol: peer.Protocol}, catalog.Node{Name: "c"}
	for name, c := range map[string]struct {
		listed  []catalog.Node
		callers []id.Node
		greeted map[id.Node]int
		want    bool
	}{
		"all are new":               {listed: []catalog.Node{self, upgraded}, callers: []id.Node{"b"}, want: true},
		"one is old":                {listed: []catalog.Node{self, upgraded, old}, greeted: map[id.Node]int{"c": 1}},
		"one was never heard":       {listed: []catalog.Node{self, upgraded, old}},
		"a record lost its field":   {listed: []catalog.Node{self, old}, greeted: map[id.Node]int{"c": peer.Protocol}, want: true},
		"the list is empty":         {},
		"a caller is not yet in it": {listed: []catalog.Node{self}, callers: []id.Node{"c"}},
	} {
		if got := allUpgraded("a", c.listed, c.callers, func(n id.Node) int { return c.greeted[n] }); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
