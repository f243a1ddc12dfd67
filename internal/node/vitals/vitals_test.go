package vitals

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

// lossyLinks all lose a tenth of their packets. The node fills the one that it names.
type lossyLinks id.Node

func (lossyLinks) TakePacketCounts(id.Node) (sent, lost int64) { return 100, 10 }
func (l lossyLinks) Fills(node id.Node) bool                   { return node == id.Node(l) }

func TestLossesBesideANodesOwnBacklogAreNotHeldAgainstIt(t *testing.T) {
	nodes := []catalog.Node{{Name: "neighbour", Site: "a"}, {Name: "b-1", Site: "b"}, {Name: "c-1", Site: "c"}}
	for filled, wantSites := range map[lossyLinks]int{"": 2, "neighbour": 2, "b-1": 0} {
		if losses := takeLosses(filled, "a", nodes); len(losses) != wantSites {
			t.Errorf("with a backlog for %q, the losses are %v", filled, losses)
		}
	}
}
