package admin_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/control/traffic"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// list puts a service in every node's mirror, with its primary at the first of its members.
func list(t testing.TB, cluster *admintest.Cluster, name string, owner id.Tenant, members ...id.Node) id.Service {
	declared := spec.Default()
	declared.Name = name
	record := catalog.Service{
		ID: id.Service{Name: name, Incarnation: 1}, Revision: 1, State: catalog.Ready, Publication: catalog.Publication{Spec: declared},
		Tenant: owner, TokenKey: []byte("key"), Primary: members[0], Members: members,
	}
	for _, node := range cluster.Nodes {
		check(t, node.Catalog.Learn(record))
	}
	return record.ID
}

// keepBusy has a node's gateway count writes until the test ends.
func (f fixture) keepBusy(node id.Node, service string, wait time.Duration) {
	testkit.Run(f.t, func(ctx context.Context) {
		for tick := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-tick {
			f.Nodes[node].Traffic.Count(service, true, false, wait)
		}
	})
}

func awaitOverview(t testing.TB, client *admin.Client, of admin.Selection, what string, wanted func(admin.Overview) bool) (view admin.Overview) {
	t.Helper()
	await(t, what, func() bool {
		var err error
		view, err = client.Overview(t.Context(), of)
		return err == nil && wanted(view)
	})
	return view
}

func TestAnOverviewOfAFleetShowsTheTroubledAndTheBusiest(t *testing.T) {
	const services = 5000
	f := start(t)
	for i := range services - 1 {
		list(t, f.Cluster, fmt.Sprintf("shop-%d", i), "", "a", "b")
	}
	list(t, f.Cluster, "unlucky", "", "c", "d")
	f.keepBusy("b", "shop-999", 10*time.Millisecond)
	f.keepBusy("c", "shop-999", 200*time.Millisecond)
	f.Nodes["d"].Kill()

	view := awaitOverview(t, f.client, admin.Selection{}, "the busy and the troubled service lead", func(v admin.Overview) bool {
		return v.Troubled == 1 && v.Services[0].Name == "unlucky" && v.Services[1].Name == "shop-999" &&
			v.Sites[1].Traffic.Writes.PerSecond > 0 && v.Sites[2].Traffic.Writes.PerSecond > 0
	})
	a, b, c, d := view.Sites[0], view.Sites[1], view.Sites[2], view.Sites[3]
	if view.Selected != services || len(view.Services) != admin.MaxOverviewServices || a.Primaries != services-1 || d.NodesDown != 1 {
		t.Errorf("%d of %d services are shown, at %+v", len(view.Services), view.Selected, view.Sites)
	}
	if sum := b.Traffic.Writes.PerSecond + c.Traffic.Writes.PerSecond; view.Traffic.Writes.PerSecond != sum || view.Services[1].Traffic != view.Traffic {
		t.Errorf("the sites have %v writes a second, the service %+v, and the whole %+v", sum, view.Services[1].Traffic, view.Traffic)
	}
	if b.Traffic.Writes.P99Millis > 11 || c.Traffic.Writes.P50Millis < 190 {
		t.Errorf("the waits at b are %+v, and at c %+v", b.Traffic, c.Traffic)
	}
	awaitOverview(t, f.client, admin.Selection{Search: "-499"}, "a search finds its services and no other's requests", func(v admin.Overview) bool {
		return v.Selected == 10 && v.Traffic == admin.Traffic{}
	})
}

func TestAnOverviewShowsATenantNothingOfAnother(t *testing.T) {
	f := start(t)
	_, err := f.client.CreateTenant(t.Context(), "acme", tenant.DefaultTerms())
	check(t, err)
	_, config, err := f.client.CreateToken(t.Context(), "acme", admin.TokenRequest{})
	check(t, err)
	acme := admin.NewClient(config)
	defer acme.Close()
	list(t, f.Cluster, "mine", "acme", "a")
	theirs := list(t, f.Cluster, "theirs", "rival", "b")
	check(t, f.Nodes["a"].Catalog.Grant(t.Context(), placement.Permit{Service: theirs, Node: "c", From: "b", To: "c"}))
	f.keepBusy("a", "mine", time.Millisecond)
	f.keepBusy("b", "theirs", time.Millisecond)
	awaitOverview(t, f.client, admin.Selection{}, "an operator sees both", func(v admin.Overview) bool {
		return v.Selected == 2 && v.Sites[1].Traffic.Writes.PerSecond > 0 && len(v.Copies) == 1
	})

	view := awaitOverview(t, acme, admin.Selection{}, "the tenant sees its requests", func(v admin.Overview) bool { return v.Traffic.Writes.PerSecond > 0 })
	elsewhere := slices.ContainsFunc(view.Sites[1:], func(s admin.SiteOverview) bool { return s.Members+s.Primaries > 0 || s.Traffic != admin.Traffic{} })
	if view.Selected != 1 || view.Services[0].Name != "mine" || view.Traffic != view.Services[0].Traffic || len(view.Copies) > 0 || elsewhere {
		t.Errorf("the tenant sees %+v", view)
	}
	_, err = acme.Overview(t.Context(), admin.Selection{Service: "theirs"})
	wantError(t, err, admin.NotFound, "no service named")
}

// BenchmarkOverview has every one of 5,000 services busy at every gateway, which is the worst case.
func BenchmarkOverview(b *testing.B) {
	cluster := admintest.New(b, "a", "b", "c", "d")
	client := admin.NewClient(cluster.Config)
	defer client.Close()
	var names []string
	for i := range 5000 {
		names = append(names, list(b, cluster, fmt.Sprintf("shop-%d", i), "", "a", "b", "c").Name)
	}
	testkit.Run(b, func(ctx context.Context) {
		for tick := time.Tick(traffic.Window / 4); ctx.Err() == nil; <-tick {
			for _, node := range cluster.Nodes {
				for _, name := range names {
					node.Traffic.Count(name, false, false, rand.N(time.Second))
				}
			}
		}
	})
	view := awaitOverview(b, client, admin.Selection{}, "requests show", func(v admin.Overview) bool { return v.Traffic.Reads.PerSecond > 0 })
	for b.Loop() {
		_, err := client.Overview(b.Context(), admin.Selection{})
		check(b, err)
	}
	text, _ := json.Marshal(view)
	b.ReportMetric(float64(len(text)), "answer-bytes")
}
