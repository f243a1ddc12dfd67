package member

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

// afterRevocation is the catalog once a node has been revoked, which it then no longer lists.
type afterRevocation struct {
	Catalog
	node id.Node
}

func (afterRevocation) Nodes() []catalog.Node       { return nil }
func (c afterRevocation) Revoked(node id.Node) bool { return node == c.node }
func (afterRevocation) Service(string) (catalog.Service, bool) {
	return catalog.Service{}, false
}

func TestARevokedNodeWantsNoneOfWhatItsMembersLeft(t *testing.T) {
	for self, want := range map[id.Node]bool{"revoked": true, "another": false} {
		n := &Node{Config: Config{Self: self, Catalog: afterRevocation{node: "revoked"}}}
		if got := n.Unwanted()(id.Service{Name: "shop"}); got != want {
			t.Errorf("at %s, unwanted is %t", self, got)
		}
	}
}
