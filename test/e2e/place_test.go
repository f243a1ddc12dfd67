package e2e_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// eastAndWest is two regions of two sites, with an ocean between them.
func eastAndWest() devcluster.Topology {
	topology := rig.Sites(120*time.Millisecond, "east1", "east2", "west1", "west2")
	topology.RTTMillis["east1"]["east2"], topology.RTTMillis["west1"]["west2"] = 10, 10
	return topology
}

// followed is a service with automatic placement, and clients that are all at one site at a time.
type followed struct {
	*rig.Service
	clients *rig.Load
	crowd   atomic.Value
}

// atEachLevel runs a test of moves after which the primary's nearest voter is still at the site that it left.
// Session reads gain by such a move, so their crowd draws the primary. Linearizable ones wait for that voter either
// way, so the planner stays: draw then pins the primary too.
func atEachLevel(t *testing.T, test func(t *testing.T, level rig.Spec, draw func(f *followed, site string))) {
	t.Run("session", func(t *testing.T) {
		t.Parallel()
		test(t, rig.Spec{"consistency": "session", "readers": "none"}, func(f *followed, site string) { f.crowd.Store(site) })
	})
	t.Run("linearizable", func(t *testing.T) {
		t.Parallel()
		test(t, rig.Spec{"consistency": "linearizable"}, func(f *followed, site string) {
			f.crowd.Store(site)
			f.Cluster.Run("placement", "pin", f.Name, "--primary", site)
		})
	})
}

// The crowd's reads would gain nothing by these moves, but each of its writes would gain 10 ms.
func TestALinearizableCrowdDrawsThePrimaryWithoutAPin(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T, rig.Spec, func(*followed, string)){
		"without the catalog": loseTheCatalog, "over one link": takeTurnsOnALink,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if slowKnownBug(t, "for a primary in the ") {
				return
			}
			test(t, rig.Spec{"consistency": "linearizable"}, func(f *followed, site string) { f.crowd.Store(site) })
		})
	}
}

func deployFollowed(c *rig.Cluster, changes rig.Spec, flags ...string) *followed {
	f := &followed{Service: c.Deploy(rig.Quaystall().With(changes).With(rig.Spec{"placement": "auto"}), append(flags, "--primary", "east1")...)}
	f.crowd.Store("east1")
	f.clients = f.Load(load.Config{Demand: func(site string, _ time.Duration) float64 {
		return map[bool]float64{true: 300, false: 1}[site == f.crowd.Load()]
	}})
	return f
}

func (f *followed) awaitPrimaryIn(region string) {
	f.Await("a primary in the "+region, func(s status.Service) bool { return strings.HasPrefix(string(s.Primary.Site), region) })
}

// awaitWaiting returns once the planner wants a step, and is kept from it for that reason.
func (f *followed) awaitWaiting(kind placement.Kind, why string) (seen operator.Placement) {
	f.Cluster.Eventually(fmt.Sprintf("a step to %s that waits because of %q", kind, why), func() error {
		seen = operator.Placement{}
		err := f.Cluster.TryJSON(&seen, "plan", f.Name)
		if err == nil && !slices.ContainsFunc(seen.Steps, func(s placement.Step) bool { return s.Kind == kind && strings.Contains(s.Waiting, why) }) {
			err = fmt.Errorf("the plan is %+v", seen)
		}
		return err
	})
	return seen
}

func (f *followed) events(kind string) []event.Event {
	return slices.DeleteFunc(f.Cluster.Events(f.Name), func(e event.Event) bool { return e.Kind != kind })
}

// unansweredAttempts lists what was tried for the ordinary requests that never succeeded.
func unansweredAttempts(record *load.Record) string {
	answered := map[uint32]bool{}
	for _, a := range record.Attempts {
		answered[a.Request] = answered[a.Request] || a.Traits.Has(load.Timed) && a.Succeeded()
	}
	var list strings.Builder
	for _, a := range record.Attempts {
		if a.Traits.Has(load.Timed) && !answered[a.Request] && list.Len() < 16<<10 {
			fmt.Fprintf(&list, "%v %d, keyed %t, from %v to %v: %d %s %s\n",
				a.Kind, a.Request, a.Traits.Has(load.Keyed), a.Sent, a.Done, a.Status, a.Code, a.Detail)
		}
	}
	return list.String()
}

func TestThePrimaryFollowsACrowdAndSaysWhy(t *testing.T) {
	t.Parallel()
	for _, level := range []string{"linearizable", "session"} {
		t.Run(level, func(t *testing.T) {
			t.Parallel()
			f := deployFollowed(rig.Up(t, eastAndWest()), rig.Spec{"consistency": level, "readers": "live"})
			f.clients.Writes(100)
			f.crowd.Store("west1")
			f.awaitPrimaryIn("west")
			f.clients.Writes(100)
			f.crowd.Store("east1")
			f.awaitPrimaryIn("east")

			report := f.clients.Check(check.Options{})
			for _, waits := range report.Waits {
				if waits.Unanswered > 0 {
					t.Errorf("%d of the requests from %s got no answer:\n%v\n%s",
						waits.Unanswered, waits.Site, report.Summary, unansweredAttempts(f.clients.Record()))
				}
			}
			copies, moves := f.events("planned-add-copy"), f.events("planned-move")
			// The west's few early requests may have earned a copy at its other site. No other is excused, and none is made twice.
			at := func(node string) int {
				return len(slices.DeleteFunc(slices.Clone(copies), func(e event.Event) bool { return !strings.Contains(e.Message, "a copy at "+node) }))
			}
			if len(copies) == 0 || len(copies) > 1 && (len(copies) > 2 || at("west1-1") != 1 || at("west2-1") != 1) || len(moves) < 2 {
				t.Fatalf("the planner made the copies %v and the moves %v", copies, moves)
			}
			for _, e := range append(copies, moves...) {
				if !strings.Contains(e.Message, "% of requests for") || !strings.Contains(e.Message, "mean wait") {
					t.Errorf("the reason for a step is %q", e.Message)
				}
			}
			f.Verify()
		})
	}
}

func TestAnOperatorsOrdersOutrankDemandAndOutliveThePrimary(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, eastAndWest())
	f := deployFollowed(c, nil)
	c.Run("move", f.Name, "--primary", "west1")
	f.awaitWaiting(placement.Move, "an operator's change holds")

	c.Run("placement", "pause", f.Name)
	c.Must(c.PowerOff(t.Context(), "west1-1"))
	f.crowd.Store("west2")
	f.clients.Writes(50)
	c.Must(c.Start(t.Context(), "west1-1"))
	if seen := f.awaitWaiting(placement.Move, "paused"); seen.Primary.Site == "west1" || seen.Demand["west2"].Writes == 0 {
		t.Fatalf("the plan is %+v", seen)
	}

	c.Run("placement", "pin", f.Name, "--primary", "east2")
	f.awaitPrimaryIn("east2")
	if shown := string(c.Run("plan", f.Name)); !strings.Contains(shown, "pinned to east2") {
		t.Errorf("the plan is shown as:\n%s", shown)
	}
	c.Run("placement", "resume", f.Name)
	f.awaitPrimaryIn("west")
	f.clients.Check(check.Options{})
}

func TestLosingTheCatalogStopsPlannedCopiesButNotMoves(t *testing.T) {
	t.Parallel()
	atEachLevel(t, loseTheCatalog)
}

func loseTheCatalog(t *testing.T, level rig.Spec, draw func(*followed, string)) {
	c := rig.Up(t, eastAndWest())
	f := deployFollowed(c, level)
	c.Must(c.PowerOff(t.Context(), devcluster.Catalog))
	draw(f, "east2")
	f.awaitPrimaryIn("east2")
	draw(f, "west1")
	f.awaitWaiting(placement.AddCopy, "no permit")
	if copies := f.events("planned-add-copy"); len(copies) > 0 {
		t.Fatalf("copies were begun without a permit: %v", copies)
	}

	c.Must(c.Start(t.Context(), devcluster.Catalog))
	f.awaitPrimaryIn("west")
	f.clients.Check(check.Options{})
}

func TestServicesTakeTurnsOnALink(t *testing.T) {
	t.Parallel()
	atEachLevel(t, takeTurnsOnALink)
}

func takeTurnsOnALink(t *testing.T, level rig.Spec, draw func(*followed, string)) {
	c := rig.Up(t, eastAndWest())
	seed, _ := coldBlob(t)
	var services []*followed
	for i := range 3 {
		// With only one site in the west, all the copies want the same link.
		changes := rig.Spec{"name": fmt.Sprint("shop", i), "sites": []id.Site{"east1", "east2", "west1"}}
		services = append(services, deployFollowed(c, changes.With(level), "--import", seed))
	}
	for _, f := range services {
		draw(f, "west1")
	}
	var steps []event.Event
	for _, f := range services {
		f.awaitPrimaryIn("west")
		steps = append(append(steps, f.events("planned-add-copy")...), slices.DeleteFunc(f.events("copied"), func(e event.Event) bool { return e.Node != "west1-1" })...)
	}
	slices.SortFunc(steps, func(a, b event.Event) int { return a.Time.Compare(b.Time) })
	for i := 0; i < len(steps); i += 2 {
		if len(steps) != 2*len(services) || steps[i].Service != steps[i+1].Service {
			t.Fatalf("copies overlapped: %v", steps)
		}
	}
	c.Eventually("every permit is given back", func() error {
		var held []placement.Permit
		if err := c.TryJSON(&held, "placement", "permits"); err != nil || len(held) == 0 {
			return err
		}
		return fmt.Errorf("the permits are %v", held)
	})
	for _, f := range services {
		f.clients.Check(check.Options{})
	}
}

// The copy goes to the voting witness, which is then no longer caught up as what it is meant to be.
func TestAPlannedMoveDoesNotWaitForACopy(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, eastAndWest())
	seed := t.TempDir()
	ballast := make([]byte, 64<<20)
	_, _ = rand.Read(ballast) // never fails
	c.Must(os.WriteFile(filepath.Join(seed, "ballast"), ballast, 0o644))
	spec := rig.Quaystall().With(rig.Spec{"placement": "auto", "sites": []id.Site{"east1", "east2", "west1"}})
	s := c.Deploy(spec, "--import", seed, "--primary", "east1")
	for _, site := range []string{"east1", "east2"} {
		c.Must(c.Slow(t.Context(), site, "west1", devcluster.Slowness{Mbit: 2}))
	}
	copying := func(reported status.Service) bool { return memberAt(reported, "west1-1").Role == status.RoleCopying }

	c.Run("placement", "pin", s.Name, "--primary", "west1")
	s.Await("a copy in transit", copying)
	c.Run("placement", "pin", s.Name, "--primary", "east2")
	s.Await("a move beside the copy", func(reported status.Service) bool { return reported.Primary.Site == "east2" && copying(reported) })
	c.Must(c.Heal(t.Context()))
	s.Verify()
}
