package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// Eight nodes are enough for heartbeats to rest between those that have nothing to say.
func TestASiteIsLostWithDozensOfServicesAndNoCatalog(t *testing.T) {
	t.Parallel()
	const idleServices, busyServices = 32, 2
	topology := rig.Sites(10*time.Millisecond, "london", "paris", "dublin", "oslo")
	for i := range topology.Sites {
		topology.Sites[i].Nodes = 2
	}
	c := rig.Up(t, topology)
	var specs []rig.Spec
	for i := range idleServices {
		specs = append(specs, rig.Quaystall().With(drowsy).With(rig.Spec{"name": fmt.Sprint("idle-", i)}))
	}
	for i := range busyServices {
		specs = append(specs, rig.Quaystall().With(rig.Spec{"name": fmt.Sprint("busy-", i)}))
	}
	services := c.DeployMany("oslo", specs...)
	idle, busy := services[:idleServices], services[idleServices:]
	for _, service := range idle {
		service.Expect("201", "london-1", "POST /stalls/1/bookings", aBooking)
	}
	expectSpread(t, c)
	var loads []*rig.Load
	for _, service := range busy {
		loads = append(loads, service.Load(load.Config{Rate: 150, MaxInFlight: maxInFlight}))
	}
	awaitShelved(c, "idle-")

	c.Must(c.Kill(t.Context(), devcluster.Catalog))
	c.Must(c.PowerOff(t.Context(), "oslo"))
	for _, clients := range loads {
		clients.Writes(100)
	}
	// Half are woken at once. The rest must find a primary by themselves, and stay asleep.
	for _, service := range idle[:idleServices/2] {
		service.Expect("201", "paris-2", "POST /stalls/2/bookings", aBooking)
	}
	for _, service := range idle[idleServices/2:] {
		service.Await("a primary that sleeps", func(s status.Service) bool { return s.Asleep && s.Primary.Site != "oslo" })
	}
	for _, service := range services {
		service.Await("full redundancy without the site", func(s status.Service) bool { return s.Redundant })
	}
	for _, service := range idle {
		if stall := service.Expect("200", "dublin-1", "GET /stalls/1", ""); !strings.Contains(stall.Body, "Ada") {
			t.Errorf("%s has lost its booking: %s", service.Name, stall.Body)
		}
	}

	c.Must(c.Start(t.Context(), devcluster.Catalog))
	c.Must(c.Start(t.Context(), "oslo"))
	for _, clients := range loads {
		clients.Check(check.Options{})
	}
	for _, service := range services {
		service.Verify()
	}
	awaitShelved(c, "idle-")
}

// expectSpread demands that the two nodes of a site share its members. The lots are
// fixed by the names, but which site gets a member is not.
func expectSpread(t *testing.T, c *rig.Cluster) {
	members := map[string][]float64{}
	for _, node := range c.Nodes() {
		members[node.Site] = append(members[node.Site], c.Metrics(node.Name).Sum("driftwell_member_role"))
	}
	for site, counts := range members {
		if most := slices.Max(counts); most >= 20 && slices.Min(counts) < most/8 {
			t.Errorf("the nodes at %s hold %v members", site, counts)
		}
	}
}

// A drain asks for as many repairs as a loss does, and a minute sooner.
func TestRepairsKeepWithinTheirPermitsAndBusyServicesGoFirst(t *testing.T) {
	t.Parallel()
	const sleepers, stateBytes = 5, 17 << 20 // too large to go without a permit
	topology := rig.Sites(10*time.Millisecond, "london", "paris", "dublin", "oslo")
	topology.RTTMillis["london"] = map[string]float64{"paris": 4, "dublin": 20, "oslo": 40}
	topology.LinkMbit = 100
	c := rig.Up(t, topology)
	state := faults.ColdState(t, stateBytes)
	var services []*rig.Service
	for i := range sleepers {
		services = append(services, c.Deploy(rig.Quaystall().With(drowsy).With(rig.Spec{"name": fmt.Sprint("idle-", i)}), "--primary", "london", "--import", state))
	}
	busy := c.Deploy(rig.Quaystall(), "--primary", "london", "--import", state)
	clients := busy.Load(load.Config{Rate: 100, MaxInFlight: maxInFlight})
	awaitShelved(c, "idle-")

	began := time.Now()
	c.Run("node", "drain", "paris-1")
	var events []event.Event
	c.Must(c.TryJSON(&events, "events", "--limit", "1000"))
	inTransit, sleepersBegun := map[string]bool{}, 0
	for _, e := range events {
		switch {
		case e.Time.Before(began):
		case e.Kind == "copied":
			delete(inTransit, e.Service)
		case e.Kind == "copy-started" && e.Service == busy.Name:
			if sleepersBegun > placement.PermitsPerSite {
				t.Errorf("the busy service's copy began after %d of sleeping ones", sleepersBegun)
			}
		case e.Kind == "copy-started":
			sleepersBegun++
			inTransit[e.Service] = true
			if len(inTransit) > placement.PermitsPerSite {
				t.Errorf("copies of %v are in transit at once", inTransit)
			}
		}
	}
	if sleepersBegun != sleepers {
		t.Errorf("%d of %d sleeping services were copied", sleepersBegun, sleepers)
	}
	clients.Writes(100)
	clients.Check(check.Options{})
	for _, service := range append(services, busy) {
		service.Verify()
	}
}
