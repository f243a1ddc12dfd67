package bench

import (
	"cmp"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var failovers = flag.Int("failovers", 3, "how many times BenchmarkFailover freezes the primary, and then moves it back")

// BenchmarkFailover shows how long writes stop when the primary changes at the main job's peak, and
// how soon the new one is rid of its backlog. It tells little with a state of much less than 8 GiB.
func BenchmarkFailover(b *testing.B) {
	const (
		calm = 5 * time.Second
		// So many bookings touch nearly every page of the indexes, as a few minutes of the day do.
		history = 100_000
	)
	table, seed, watched := NewTable(b), Seed(b, StateBytes()), Length(12*time.Second)
	topology := rig.Sites(writeFloor, homeSite, nearSite, farSite)
	topology.LinkMbit = 10_000
	for i := range 2 {
		topology.Sites[i].Disk, topology.Sites[i].Cores = sizeName(2*StateBytes()+8*GiB), cmp.Or(*cores, 8)
	}
	topology.Sites[2].Nodes, topology.Sites[2].Disk = 2, sizeName(min(StateBytes(), 3*GiB)) // too small for a copy
	c := rig.Up(b, topology)
	service := Deploy(c, Quaystall(), seed, homeSite)
	defer CollectRarely()()
	flood := service.Load(load.Config{Rate: floodRate, Mix: load.Mix{Writes: 0.99}, MaxInFlight: floodInFlight})
	flood.Writes(history)
	c.Must(flood.Finish())

	change := func(name string, strike func(primary string) (mend func())) {
		service.AwaitRedundant()
		clients := service.Load(Clients(load.Config{Rate: requestsPerSecond}))
		began, primary := time.Now().Add(-clients.Elapsed()), service.Primary()
		Hold(b, calm)
		from := clients.Elapsed()
		mend := strike(primary)
		Hold(b, watched)
		after := span{from, clients.Elapsed()}
		mend()
		service.Await("another primary", func(s status.Service) bool { return s.Primary.Node != "" && string(s.Primary.Node) != primary })
		clients.Check(check.Options{Timeout: checkTimeout})
		for _, e := range c.Events(service.Name) {
			if at := e.Time.Sub(began); after.holds(at) {
				Progressf("%8.3f s  %-12s %s", (at - from).Seconds(), e.Node, e.Message)
			}
		}
		reportChange(table, name, span{from - time.Second, after.to}, check.Waits(clients.Record()))
	}
	for range *failovers {
		change("failover", func(primary string) func() {
			c.Must(c.Pause(b.Context(), primary))
			return func() { c.Must(c.Resume(b.Context(), primary)) }
		})
		change("handover", func(string) func() {
			c.Run("move", service.Name, "--primary", homeSite)
			return func() {}
		})
	}
	service.Verify()
}

// reportChange describes the longest stop of writes in a span, and the backlog after it.
func reportChange(table *Table, name string, around span, waits []check.Wait) {
	const late = 2*writeFloor + 100*time.Millisecond
	stop := around.longestStop(waits)
	answered, lateWrites, backlogEnd := make([]int, (around.to-stop.to)/time.Second), 0, stop.to
	for _, w := range waits {
		if w.Kind != load.Write || w.Wait == check.Forever || w.Due+w.Wait < stop.to || !around.holds(w.Due) {
			continue
		}
		if second := int((w.Due + w.Wait - stop.to) / time.Second); second < len(answered) {
			answered[second]++
		}
		if w.Wait > late {
			lateWrites, backlogEnd = lateWrites+1, max(backlogEnd, w.Due+w.Wait)
		}
	}
	fmt.Println("writes answered in each second after the stop:", answered)
	table.Notef(name, "writes stop for %.0f ms; %d are 100 ms late, the last %.1f s after that; %d get no answer",
		millis(stop.length()), lateWrites, (backlogEnd - stop.to).Seconds(), around.spread(waits, load.Write).Unanswered)
}
