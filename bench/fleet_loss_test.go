package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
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
	// probeRate is the requests a second that a lost site's neighbours get, all together.
	probeRate = 200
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

// rolesIn returns the role of each of a node's members, by its service.
func rolesIn(metrics rig.Metrics) map[string]string {
	roles := map[string]string{}
	for series := range metrics {
		if match := roleSeries.FindStringSubmatch(series); match != nil {
			roles[match[2]] = match[1]
		}
	}
	return roles
}

// tenantsOn returns those with a member on a node, and how many of them, first, have their primary there.
func (f *fleet) tenantsOn(node id.Node) (tenants []fleetTenant, primaries int) {
	roles := rolesIn(f.Metrics(string(node)))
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

// neighbours returns, for each node with a copy of a struck tenant, one that it leads and that is not struck.
func (f *fleet) neighbours(struck []fleetTenant) (neighbours []fleetTenant) {
	for i, metrics := range f.scrape() {
		roles := rolesIn(metrics)
		hasCopy := func(t fleetTenant) bool { return roles[t.name] != "" && roles[t.name] != "witness" }
		isSpared := func(t fleetTenant) bool { return roles[t.name] == "primary" && !slices.Contains(struck, t) }
		if spared := slices.IndexFunc(f.tenants, isSpared); spared >= 0 && slices.ContainsFunc(struck, hasCopy) {
			neighbours = append(neighbours, fleetTenant{f.tenants[spared].name, f.nodes[i]})
		}
	}
	return neighbours
}

// probe asks the tenants in turn at their homes, open loop. stop gives the waits of any period's requests.
func (f *fleet) probe(tenants []fleetTenant) (stop func() (between func(from, to time.Time) check.Spread)) {
	type request struct {
		began time.Time
		wait  time.Duration
	}
	var (
		running  sync.WaitGroup
		requests []*request
	)
	arriving, cancel := context.WithCancel(f.b.Context())
	running.Go(func() {
		for tick := time.Tick(time.Second / probeRate); arriving.Err() == nil && len(tenants) > 0; <-tick {
			tenant, r := tenants[len(requests)%len(tenants)], &request{began: time.Now()}
			requests = append(requests, r)
			running.Go(func() { r.wait = tenant.ask(f.b.Context(), tenant.home, rand.Float64() < writers) })
		}
	})
	return func() func(from, to time.Time) check.Spread {
		cancel()
		running.Wait()
		return func(from, to time.Time) check.Spread {
			var waits []time.Duration
			for _, r := range requests {
				if r.began.After(from) && r.began.Before(to) {
					waits = append(waits, r.wait)
				}
			}
			return check.NewSpread(waits)
		}
	}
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
	neighbours := f.neighbours(tenants)
	stopCrowd, stopProbe := f.crowd(), f.probe(neighbours)
	var checked []*rig.Load
	for _, tenant := range tenants[:min(checkedServices, primaries)] {
		var gateways []load.Gateway
		for _, node := range []admin.NodeStatus{victim, f.nodes[0], f.nodes[len(f.nodes)/2]} {
			gateways = append(gateways, load.Gateway{Site: string(node.Site), URL: "http://" + node.Gateway})
		}
		service := &rig.Service{Cluster: f.Cluster, Name: tenant.name, Spec: rig.Quaystall()}
		checked = append(checked, service.Load(Clients(load.Config{Gateways: gateways, Rate: checkedRate})))
	}
	Hold(f.b, lossWindow)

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
	Progressf("%s was the last to take a write", tenants[slices.Index(resumed, slices.Max(resumed))].name)
	f.table.Notef(name, "%d members, %d of them primaries, whose median is %.0f ms", len(tenants), primaries, finiteMillis(check.NewSpread(resumed[:primaries]).P50))
	f.table.AtMost(name+": all its services take writes", "%.0f ms", finiteMillis(slices.Max(resumed)), 5000)

	Hold(f.b, lossWindow)
	between := stopProbe()
	before, after := between(lost.Add(-lossWindow/2), lost), between(lost, lost.Add(lossWindow/2))
	f.table.Notef(fmt.Sprintf("%s: %d neighbours, for %v before and after", name, len(neighbours), lossWindow/2),
		"median %.0f and %.0f ms, p99 %.0f and %.0f ms",
		finiteMillis(before.P50), finiteMillis(after.P50), finiteMillis(before.P99), finiteMillis(after.P99))
	f.table.AtMost(name+": the neighbours' p99, against before", "%.1f×",
		finiteMillis(after.P99)/finiteMillis(before.P99), 2)
	f.noteCrowd(name+": the tenants meanwhile", stopCrowd())
	for _, clients := range checked {
		clients.Check(check.Options{})
	}
	f.table.Notef(name+": the checker", "%d services kept every promise", len(checked))
	f.awaitRedundant(tenants)
	f.table.Notef(name+": all are redundant again", "after %.0f s", time.Since(lost).Seconds())
}
