package balancer

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/capacity"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

// Sites lie on a line, 5 ms apart for each letter.
func TestOnlyACopyThatTheGroupNeedsLeavesItsSite(t *testing.T) {
	var nodes []catalog.Node
	for _, name := range []id.Node{"a1", "b1", "c1", "d1", "z1", "z2"} {
		nodes = append(nodes, catalog.Node{Name: name, Site: id.Site(name[:1])})
	}
	cluster := newAtlas(placement.NewNetwork([]id.Site{"a", "b", "c", "d", "z"}, func(x, y id.Site) time.Duration {
		return 5 * time.Millisecond * (time.Duration(x[0]) - time.Duration(y[0])).Abs()
	}), nodes)
	for _, c := range []struct {
		f           int
		off, target id.Node
		allowed     bool
	}{{1, "b1", "d1", true}, {1, "z1", "d1", false}, {1, "z1", "z2", true}, {2, "z1", "d1", true}} {
		g := Group{
			F: c.f, Primary: "a1", Copies: []id.Node{"a1", "b1", "z1"},
			Accepts: func(catalog.Node) bool { return true },
			Memory:  func() placement.Memory { return placement.Memory{} },
		}
		m := cluster.member(g, c.off, capacity.Demand{}, false)
		if m.Allows(capacity.Placement{Primary: "a1", Backup: c.target}, c.target) != c.allowed {
			t.Errorf("%+v is not so", c)
		}
	}
}
