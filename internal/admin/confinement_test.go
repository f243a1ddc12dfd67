package admin_test

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// unconfine restarts a node as one without limits, and waits until all know that.
func (f fixture) unconfine(name id.Node) {
	f.Records = map[id.Node]catalog.Node{name: {NoLimits: true, NoTenants: "its containers have no limits"}}
	f.Wipe(f.t, name)
	f.Network.Await("a", name, true)
	for _, node := range f.Nodes {
		testkit.Await(f.t, "the node's record is known", func() bool {
			record, _ := node.Catalog.Node(name)
			return record.NoLimits
		})
	}
}

func TestATenantsDeployAvoidsNodesThatRefuseTenantsOrSaysWhyItCannot(t *testing.T) {
	f := start(t)
	alice, _ := f.asTenant("alice", tenant.DefaultTerms())
	f.unconfine("d")
	const why = "runs no tenant's app, because its containers have no limits"
	_, err := alice.deploy(t.Context(), shop, "d", nil)
	wantError(t, err, admin.Invalid, why)
	check(t, alice.deployNamed("fits", ""))
	_, err = alice.client.Change(t.Context(), "fits", mover.Request{Verb: mover.MovePrimary, Site: "d"}, ignoreProgress)
	wantError(t, err, admin.Invalid, why)
	f.unconfine("c")
	wantError(t, alice.deployNamed("does-not", ""), admin.Invalid, why)

	if unlimited := f.mustDeploy("a").Unlimited; !slices.Equal(unlimited, []id.Node{"c", "d"}) {
		t.Errorf("the operator's deploy is told that there are no limits at %v", unlimited)
	}
}
