package admin

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/version"
)

func TestARehearsalGoesToAnUpgradedNode(t *testing.T) {
	nodes := []catalog.Node{
		{Name: "a", Protocol: version.Newest},
		{Name: "b", Protocol: version.Newest - 1},
		{Name: "c", Protocol: version.Newest},
	}
	if got := catalog.Names(rankForRehearsal(nodes, "a")); !slices.Equal(got, []id.Node{"c", "a", "b"}) {
		t.Errorf("the order is %v", got)
	}
}
