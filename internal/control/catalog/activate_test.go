package catalog_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestActivationRecordsTheGroupUnlessALaterOneIsPublished(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	awaitOpen(t, c)
	ctx, nodes := t.Context(), []id.Node{"a", "b", "c"}
	founded := catalog.Group{Primary: "a", Members: nodes, Voting: catalog.Voting{Voters: nodes, Index: 5, Term: 2}}
	for name, want := range map[string]id.Node{"quick": "a", "handed-over": "b"} {
		service := testkit.Must(c.Create(ctx, "", declare(name), "sha256:0", "a")).ID
		if want == "b" {
			check(t, c.PublishMembers(ctx, service, "b", nodes, catalog.Voting{Voters: nodes, Index: 9, Term: 3}))
		}
		got := testkit.Must(c.ActivateWith(ctx, service, founded))
		if got.State != catalog.Ready || got.Primary != want || len(got.Voting.Voters) != len(nodes) {
			t.Errorf("%s is %+v", name, got)
		}
	}
}

// A write that goes by the mirror must not take effect, nor be refused, on the mirror's word alone.
func TestOfAnActivationAndAnAbandonmentAtAnotherNodeOnlyOneWins(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	a, _ := follow(t, cluster.Config(node("a")))
	b, _ := follow(t, cluster.Config(node("b")))
	awaitOpen(t, a)
	awaitOpen(t, b)
	for range 20 { // Each call comes at once, and so often before the watch.
		service := testkit.Must(a.Create(ctx, "", declare("shop"), "sha256:0", "a")).ID
		abandoned := make(chan error)
		go func() { _, err := b.Abandon(ctx, service); abandoned <- err }()
		_, err := a.Activate(ctx, service)
		if other := <-abandoned; (err == nil) == (other == nil) {
			t.Fatalf("activating gives %v, and abandoning %v", err, other)
		}
		testkit.Must(b.Delete(ctx, service))
	}
}
