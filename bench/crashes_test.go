package bench

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var vouched = flag.Int("vouched", 100, "how many services BenchmarkVouch brings back")

// BenchmarkCrashes shows how long writes stay stopped after crashed nodes have started again.
func BenchmarkCrashes(b *testing.B) {
	const rounds, down, watched = 3, 2 * time.Second, 5 * time.Second
	table, c := NewTable(b), rig.Up(b, rig.Sites(30*time.Millisecond, "a", "b", "c"))
	service := c.Deploy(Quaystall(), "--primary", "a")
	measure := func(name string, limit time.Duration, strike func(string) error, nodes func() []string) {
		var resumed []time.Duration
		for range rounds {
			clients := service.Load(load.Config{Rate: 400, Mix: load.Mix{Writes: 0.4}})
			clients.Writes(300)
			struck := nodes()
			for _, node := range struck {
				c.Must(strike(node))
			}
			Hold(b, down)
			var starts errgroup.Group
			for _, node := range struck {
				starts.Go(func() error { return c.Start(b.Context(), node) })
			}
			c.Must(starts.Wait())
			back := clients.Elapsed()
			Hold(b, watched)
			clients.Writes(300)
			after := span{back, clients.Elapsed()}
			clients.Check(check.Options{Timeout: checkTimeout})
			resumed = append(resumed, (after.longestStop(check.Waits(clients.Record())).to - back).Round(time.Millisecond))
		}
		table.Notef(name, "writes resume after %v", resumed)
		table.AtMost(name+", at worst", "%.1f s", slices.Max(resumed).Seconds(), limit.Seconds())
	}
	kill := func(node string) error { return c.Kill(b.Context(), node) }
	powerOff := func(node string) error { return c.PowerOff(b.Context(), node) }
	all := func() []string { return []string{"a-1", "b-1", "c-1"} }
	measure("all nodes are killed", 3*time.Second, kill, all)
	measure("all nodes lose power", 3*time.Second, powerOff, all)

	service.AwaitRedundant()
	c.Must(powerOff("c-1"))
	measure("a site is down, and the primary is killed", 2*time.Second, kill, func() []string {
		return []string{service.Primary()}
	})
	measure("a site is down, and both others are killed", 2*time.Second, kill, func() []string { return all()[:2] })
}

// BenchmarkVouch shows how long one command takes to bring back a fleet after a power cut, with one site still off.
func BenchmarkVouch(b *testing.B) {
	table, c := NewTable(b), rig.Up(b, withRoom(rig.Sites(30*time.Millisecond, "a", "b", "c"), int64(*vouched)*MiB))
	specs := make([]rig.Spec, *vouched)
	for i := range specs {
		specs[i] = Quaystall().With(rig.Spec{"name": fmt.Sprint("shop", i), "sleep": "2s"})
	}
	services := c.DeployMany("a", specs...)
	for _, node := range []string{"a-1", "b-1", "c-1"} {
		c.Must(c.PowerOff(b.Context(), node))
	}
	c.Must(c.Start(b.Context(), "a-1"))
	c.Must(c.Start(b.Context(), "b-1"))
	services[len(services)-1].Await("the wait", func(s status.Service) bool { return s.Primary.Node == "" })
	Hold(b, 10*time.Second)

	began := time.Now()
	c.Run("node", "vouch", "a-1", "b-1", "--off", "c-1")
	table.Notef("the command returns", "after %.1f s", time.Since(began).Seconds())
	c.Eventually("a leader for every service", func() error {
		leading := 0
		for _, node := range []string{"a-1", "b-1"} {
			for series := range c.Metrics(node) {
				if match := roleSeries.FindStringSubmatch(series); match != nil && match[1] == "primary" {
					leading++
				}
			}
		}
		if leading < len(services) {
			return fmt.Errorf("%d have one", leading)
		}
		return nil
	})
	table.AtMost(fmt.Sprint(len(services), " services have leaders"), "%.1f s", time.Since(began).Seconds(), 30)
	services[len(services)-1].Expect(fmt.Sprint(http.StatusOK), "a-1", "GET /bookings", "")
}
