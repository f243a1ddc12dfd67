package admin

import (
	"maps"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/id"
)

func TestAFounderThatLimpsYieldsOnlyToACalmNeighbour(t *testing.T) {
	health := map[id.Node]limp.Health{"tokyo-1": {Why: "it is stalled"}, "paris-1": {Why: "it is stalled"}}
	s := Server{Config: Config{Health: func(node id.Node) limp.Health { return health[node] }}}
	nodes := []catalog.Node{
		{Name: "tokyo-1", Site: "tokyo"}, {Name: "tokyo-2", Site: "tokyo"}, {Name: "paris-1", Site: "paris"},
	}
	if got := s.outdone(nodes); !maps.Equal(got, map[id.Node]int{"tokyo-1": 1}) {
		t.Errorf("these come last: %v", got)
	}
}
