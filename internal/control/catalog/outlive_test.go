package catalog_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestDrainsOutliveARebuiltCatalog(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	a, _ := follow(t, cluster.Config(node("a")))
	undrained := cluster.Config(node("undrained"))
	b, stopUndrained := follow(t, undrained)
	dead, stopDead := follow(t, cluster.Config(node("dead")))
	await(t, "all have joined", func() bool { return len(a.Nodes()) == 3 && b.Connected() && dead.Connected() })
	check(t, a.SetDraining(ctx, "undrained", true))
	await(t, "it hears of its drain", func() bool { n, _ := b.Node("undrained"); return n.Draining })
	stopUndrained()
	stopDead()
	check(t, a.SetDraining(ctx, "undrained", false))
	check(t, a.SetDraining(ctx, "dead", true))
	await(t, "the mirror has all drains", func() bool { n, _ := a.Node("dead"); return n.Draining })

	cluster.Rebuild()
	b, _ = follow(t, undrained)
	fresh, _ := follow(t, cluster.Config(node("fresh")))
	await(t, "the drain is written back", func() bool { n, _ := fresh.Node("dead"); return n.Draining })
	await(t, "the one that was undone stays so", func() bool { n, _ := b.Node("undrained"); return !n.Draining })
}

// The restored catalog's record is edited, by a node that knows no better, until its revision is the higher.
func TestARevokedTokenStaysRevokedInALaterRevision(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	knowing := cluster.Config(node("a"))
	a, stop := follow(t, knowing)
	token, secret := tenant.NewToken("acme", "", time.Now(), 0)
	testkit.Must(a.EditTenant(ctx, "acme", func(r *tenant.Tenant) error { r.Exists, r.Tokens = true, []tenant.Token{token}; return nil }))
	dir, saved := cluster.Members[0].Dir, filepath.Join(t.TempDir(), "saved")
	cluster.Stop(0)
	check(t, os.CopyFS(saved, os.DirFS(dir)))
	cluster.Start(0)
	testkit.Must(a.EditTenant(ctx, "acme", func(r *tenant.Tenant) error { r.Tokens = nil; return nil }))
	stop()
	cluster.Stop(0)
	check(t, os.RemoveAll(dir))
	check(t, os.Rename(saved, dir))
	cluster.Start(0)

	b, _ := follow(t, cluster.Config(node("b")))
	for range 3 {
		testkit.Must(b.EditTenant(ctx, "acme", func(r *tenant.Tenant) error { r.Services++; return nil }))
	}
	follow(t, knowing)
	await(t, "the token is revoked again", func() bool {
		record, _ := b.Tenant("acme")
		return record.Services == 3 && !record.Admits(secret, time.Now())
	})
}

func TestAnInvitationStaysUsedInARebuiltCatalog(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	c, _ := follow(t, cluster.Config(node("a")))
	check(t, c.Redeem(t.Context(), "invitation", "first"))
	cluster.Rebuild()
	wantConflict(t, "using it again", c.Redeem(t.Context(), "invitation", "second"))
	check(t, c.Redeem(t.Context(), "invitation", "first"))
}

// Only b, which is down, knows of the tenant's last change.
func TestASealedCatalogOnlyRevokesTokensAndThatUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	cluster, ctx := controltest.NewCluster(t, 1), t.Context()
	behind, ahead := cluster.Config(node("a")), cluster.Config(node("b"))
	visit(t, ahead)
	a, stop := follow(t, behind)
	addToken := func(c *catalog.Catalog) (secret string, err error) {
		token, secret := tenant.NewToken("acme", "", time.Now(), 0)
		_, err = c.EditTenant(ctx, "acme", func(r *tenant.Tenant) error {
			r.Exists, r.Tokens = true, append(slices.Clone(r.Tokens), token)
			return nil
		})
		return secret, err
	}
	first, second := testkit.Must(addToken(a)), testkit.Must(addToken(a))
	stop()
	b, stop := follow(t, ahead)
	later := testkit.Must(addToken(b))
	stop()
	cluster.Rebuild()
	a, _ = follow(t, behind)
	awaitSealed(t, a, "b")

	for range 2 {
		testkit.Must(a.EditTenant(ctx, "acme", func(r *tenant.Tenant) error { r.Tokens = r.Tokens[1:]; return nil }))
	}
	_, err := addToken(a)
	wantSealed(t, "a new token", err)
	b, _ = follow(t, ahead)
	for _, c := range []*catalog.Catalog{b, a} {
		awaitOpen(t, c)
		record, _ := c.Tenant("acme")
		if now := time.Now(); record.Admits(first, now) || record.Admits(second, now) || !record.Admits(later, now) {
			t.Errorf("the tenant has the tokens %+v, and should have only the last", record.Tokens)
		}
	}
}
