package inquiry_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/replica/inquiry"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// longConnected spares a test the time for which a catalog that has just started is not believed.
type longConnected struct{ *catalog.Catalog }

func (longConnected) UpFor() time.Duration { return time.Hour }

// listless is a mirror whose list of the nodes is not whole.
type listless struct{ longConnected }

func (listless) ListsNodesFor(id.Service) bool { return false }

// A catalog that was rebuilt knows nothing of the group, so all rests on counting the nodes. If the
// asker's own mirror stood in for it, a former member on an old disk would vouch for itself.
func TestARebuiltCatalogVouchesForNobodyUntilAllNodesHaveAnswered(t *testing.T) {
	t.Parallel()
	members, ctx := controltest.NewCluster(t, 1), t.Context()
	c := catalog.Open(members.Config(catalog.Node{Name: "a", Site: "london"}))
	testkit.Run(t, c.Run)
	other := catalog.Open(members.Config(catalog.Node{Name: "b", Site: "paris"}))
	leave := testkit.Run(t, other.Run)
	testkit.Await(t, "both have joined", func() bool { return other.Connected() && len(c.Nodes()) == 2 })
	leave()
	declared := spec.Default()
	declared.Name = shop.Name
	shop := testkit.Must(c.Create(ctx, "", declared, "sha256:0", "a")).ID
	publish := func() {
		testkit.Await(t, "the voters are published", func() bool {
			return c.PublishMembers(ctx, shop, "a", []id.Node{"a"}, catalog.Voting{Voters: []id.Node{"a"}, Index: 1}) == nil
		})
	}
	s := inquiry.New(peertest.New(t, "a").Mesh("a"), listless{longConnected{c}}, node{}.log)
	t.Cleanup(s.Stop)
	catalogRead := func() bool {
		found := make(chan group.Findings, 1)
		s.Inquire(shop, func(f group.Findings) { found <- f })
		f := <-found
		return f.CatalogRead && !f.NodesUnknown
	}
	publish()
	testkit.Await(t, "the catalog vouches", catalogRead)

	members.Rebuild()
	testkit.Await(t, "the catalog is sealed", c.Sealed)
	publish()
	if catalogRead() {
		t.Error("a rebuilt catalog vouched for the voters in the asker's own mirror")
	}
	testkit.Run(t, other.Run)
	testkit.Await(t, "the catalog vouches again", catalogRead)
}

// A node that has just started must not take a catalog for young that has been serving all along, nor the reverse.
func TestTheCatalogSaysHowLongItHasBeenUp(t *testing.T) {
	t.Parallel()
	members := controltest.NewCluster(t, 1)
	connect := func(name id.Node) *catalog.Catalog {
		c := catalog.Open(members.Config(catalog.Node{Name: name, Site: "london"}))
		testkit.Run(t, c.Run)
		testkit.Await(t, "the catalog answers", c.Connected)
		return c
	}
	first := connect("a")
	testkit.Await(t, "the catalog ages", func() bool { return first.ConnectedFor() > 2*time.Second })
	if second := connect("b"); second.UpFor() < second.ConnectedFor()+time.Second {
		t.Errorf("a new connection finds the catalog up for %v", second.UpFor())
	}

	members.Stop(0)
	testkit.Await(t, "the connection ends", func() bool { return !first.Connected() })
	restarted := time.Now()
	members.Start(0)
	testkit.Await(t, "the catalog answers again", first.Connected)
	if up := first.UpFor(); up > time.Since(restarted) {
		t.Errorf("a catalog that has just started has been up for %v", up)
	}
}
