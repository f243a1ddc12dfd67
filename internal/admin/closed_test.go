package admin_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/tenant"
)

func TestANewAccountInheritsNothingOfAClosedOne(t *testing.T) {
	f, ctx, terms := startSteady(t), t.Context(), tenant.DefaultTerms()
	f.asTenant("alice", terms)
	check(t, f.client.DeleteTenant(ctx, "alice"))
	alice, _ := f.asTenant("alice", terms) // That one had owned nothing.
	alice.mustDeploy("")
	check(t, alice.client.Delete(ctx, "shop", false))
	check(t, f.client.DeleteTenant(ctx, "alice"))

	wantError(t, errorOf(f.client.CreateTenant(ctx, "alice", terms)), admin.Conflict, "closed account")
	wantError(t, errorOf(f.client.Tenant(ctx, "alice")), admin.NotFound, "no tenant")
	check(t, errorOf(f.client.ReopenTenant(ctx, "alice", terms)))
	wantError(t, errorOf(f.client.CreateTenant(ctx, "alice", terms)), admin.Conflict, "already exists")
}
