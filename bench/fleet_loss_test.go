package bench

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

const (
	// checkedServices of a lost site are under the checker's clients, at checkedRate.
	checkedServices, checkedRate = 5, 50
	// A node counts as lost from its last answer before a silence this long.
	lostAfter  = 300 * time.Millisecond
	lossWindow = 20 * time.Second
)

// fleetFaults may return before the fault has struck.
type fleetFaults interface {
	// loseSite silences a site's nodes for good, and closes none of their connections.
	loseSite(id.Site)
	stopCatalog()
	// restart kills a node and starts it again.
	restart(id.Node)
}

type devFaults struct{ c *rig.Cluster }

func (d devFaults) loseSite(site id.Site) { d.c.Must(d.c.Pause(d.c.T.Context(), string(site))) }
func (d devFaults) stopCatalog()          { d.c.Must(d.c.Kill(d.c.T.Context(), devcluster.Catalog)) }
func (d devFaults) restart(node id.Node) {
	d.c.Must(d.c.Kill(d.c.T.Context(), string(node)))
	d.c.Must(d.c.Start(d.c.T.Context(), string(node)))
}

// faultsByHand are for whoever runs the benchmark to strike. It waits for each.
type faultsByHand struct{}

func (faultsByHand) loseSite(site id.Site) { Progressf("NOW: silence the site %s for good", site) }
func (faultsByHand) stopCatalog()          { Progressf("NOW: stop the whole catalog") }
func (faultsByHand) restart(node id.Node)  { Progressf("NOW: kill %s, and start it again", node) }

var roleSeries = regexp.MustCompile(`^driftwell_member_role\{role="(\w+)",service="(.+)"\}$`)

// tenantsOn returns those with a member on a node, and how many of them, first, have their primary there.
func (f *fleet) tenantsOn(node id.Node) (tenants []fleetTenant, primaries int) {
	roles := map[string]string{}
	for series := range f.Metrics(string(node)) {
		if match := roleSeries.FindStringSubmatch(series); match != nil {
			roles[match[2]] = match[1]
		}
	}
	for _, leads := range []bool{true, false} {
		primaries = len(tenants)
		for _, tenant := range f.tenants {
			if role, held := roles[tenant.name]; held && leads == (role == "primary") {
				tenants = append(tenants, tenant)
			}
		}
	}
	return tenants, primaries
}

// others returns the nodes that are not at the reference sites, and so have their sites to themselves.
func (f *fleet) others() []admin.NodeStatus {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(n admin.NodeStatus) bool { return ContinentOf(string(n.Site)) >= 0 })
}

// awaitSilence returns when a node last answered, once it has stopped doing so.
func (f *fleet) awaitSilence(node admin.NodeStatus) time.Time {
	const poll = 10 * time.Millisecond
	for last := time.Now(); ; Hold(f.b, poll) {
		must(f.b, f.b.Context().Err())
		asked := time.Now()
		if f.answers(node, lostAfter) {
			last = asked
		} else if !f.answers(node, lostAfter) {
			return last
		}
	}
}

func (f *fleet) answers(node admin.NodeStatus, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(f.b.Context(), within)
	defer cancel()
	return fleetTenant{}.send(ctx, node, http.MethodGet+" /.driftwell/health", "", nil)
}

func (f *fleet) awaitHealthy(node admin.NodeStatus) {
	f.Eventually("the node to answer", func() error {
		if !f.answers(node, time.Second) {
			return fmt.Errorf("%s is not healthy", node.Name)
		}
		return nil
	})
}

// measureRestart takes the time from a node's death until all its members have their votes back.
func (f *fleet) measureRestart() {
	victim := f.others()[1]
	tenants, _ := f.tenantsOn(victim.Name)
	var striking sync.WaitGroup
	striking.Go(func() { f.faults.restart(victim.Name) })
	died := f.awaitSilence(victim)
	striking.Wait()
	f.awaitHealthy(victim)
	healthy := time.Since(died)
	f.awaitRedundant(tenants)
	f.table.Notef(fmt.Sprintf("a node with %d members is killed and started", len(tenants)),
		"healthy after %.1f s, all its services redundant after %.1f s", healthy.Seconds(), time.Since(died).Seconds())
}

func (f *fleet) awaitRedundant(tenants []fleetTenant) {
	const atOnce = 32
	for some := range slices.Chunk(tenants, atOnce) {
		var asking sync.WaitGroup
		for _, tenant := range some {
			asking.Go(func() {
				for deadline := time.Now().Add(2 * rig.Patience); ; Hold(f.b, time.Second/2) {
					status, err := f.client.Status(f.b.Context(), tenant.name)
					if err == nil && status.Redundant {
						return
					} else if time.Now().After(deadline) {
						f.b.Errorf("%s is not redundant: %+v, %v", tenant.name, status, err)
						return
					}
				}
			})
		}
		asking.Wait()
	}
}

// loseSites loses one site, then the catalog, and then another site, all under the tenants' load.
func (f *fleet) loseSites() {
	f.loseSite("a site is lost", f.others()[0])
	f.faults.stopCatalog()
	for total(f.scrape(), "driftwell_catalog_up") > 0 {
		Hold(f.b, time.Second)
	}
	f.loseSite("with the catalog down, a site is lost", f.others()[len(f.others())-1])
}

func (f *fleet) loseSite(name string, victim admin.NodeStatus) {
	tenants, primaries := f.tenantsOn(victim.Name)
	f.nodes = slices.DeleteFunc(f.nodes, func(n admin.NodeStatus) bool { return n.Name == victim.Name })
	stopCrowd := f.crowd()
	var checked []*rig.Load
	for _, tenant := range tenants[:min(checkedServices, primaries)] {
		var gateways []load.Gateway
		for _, node := range []admin.NodeStatus{victim, f.nodes[0], f.nodes[len(f.nodes)/2]} {
			gateways = append(gateways, load.Gateway{Site: string(node.Site), URL: "http://" + node.Gateway})
		}
		service := &rig.Service{Cluster: f.Cluster, Name: tenant.name, Spec: rig.Quaystall()}
		checked = append(checked, service.Load(Clients(load.Config{Gateways: gateways, Rate: checkedRate})))
	}
	Hold(f.b, lossWindow/2)

	var striking, writing sync.WaitGroup
	striking.Go(func() { f.faults.loseSite(victim.Site) })
	lost := f.awaitSilence(victim)
	resumed := make([]time.Duration, len(tenants))
	for i, tenant := range tenants {
		writing.Go(func() {
			resumed[i] = tenant.ask(f.b.Context(), f.nodes[i%len(f.nodes)], true)
			if resumed[i] != check.Forever {
				resumed[i] = time.Since(lost)
			}
		})
	}
	writing.Wait()
	striking.Wait()
	f.table.Notef(name, "%d members, %d of them primaries, whose median is %.0f ms", len(tenants), primaries, finiteMillis(check.NewSpread(resumed[:primaries]).P50))
	f.table.AtMost(name+": all its services take writes", "%.0f ms", finiteMillis(slices.Max(resumed)), 5000)

	Hold(f.b, lossWindow)
	f.noteCrowd(name+": the tenants meanwhile", stopCrowd())
	for _, clients := range checked {
		clients.Check(check.Options{})
	}
	f.table.Notef(name+": the checker", "%d services kept every promise", len(checked))
	f.awaitRedundant(tenants)
	f.table.Notef(name+": all are redundant again", "after %.0f s", time.Since(lost).Seconds())
}
