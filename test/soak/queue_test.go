package soak_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var cutOffFor = flag.Duration("cut-off", 0, "for how long TestAContinentIsCutOff cuts it off; 0 leaves that test out")

// TestStormsWithQueuedWrites has rounds in which half of the writes go to routes that queue them.
func TestStormsWithQueuedWrites(t *testing.T) {
	t.Parallel()
	soak(t, roundWithQueue, faults.All)
}

func roundWithQueue(t *testing.T, seed uint64) (map[string]faults.Tally, *check.Report) {
	service := deployTestApp(t, seed, rig.Spec.Queueing)
	clients := service.Load(load.Config{Rate: 200, Seed: seed, MaxInFlight: maxInFlight, Mix: load.QueueMix})
	nemesis := faults.New(service, clients, seed)
	for struck := 0; struck < *perRound; {
		struck += nemesis.Storm(faults.All)
		// The next storm may destroy f more disks, which a write need not survive while it lacks copies.
		service.Cluster.Must(clients.DrainQueue())
	}
	clients.Writes(100)
	clients.Accepts(50)
	report := clients.Check(check.Options{MinQueued: 25})
	t.Logf("queue: %+v", report.Queue)
	return nemesis.Tallies(), report
}

// TestAContinentIsCutOff parts Asia's two sites from the service's group and from the catalog,
// and half way through destroys a node there that holds queued writes. If its site has a spare
// node, Asia must go on taking them. If not, one site is too few, and it must refuse them.
func TestAContinentIsCutOff(t *testing.T) {
	if *cutOffFor == 0 {
		t.Skip("it takes as long as -cut-off says; see `make soak-continent`")
	}
	t.Run("no spare", func(t *testing.T) { cutOffAsia(t, 1) })
	t.Run("a spare", func(t *testing.T) { cutOffAsia(t, 2) })
	// Only the spare can then have the first half's writes, so this shows that their copies were restored.
	t.Run("a spare, and the other holder is destroyed at the end", func(t *testing.T) { cutOffAsia(t, 2, "seoul-1") })
}

func cutOffAsia(t *testing.T, nodesInTokyo int, lastVictims ...string) {
	t.Parallel()
	asia, europe := []string{"tokyo", "seoul"}, []string{"paris", "london", "amsterdam"}
	topology := rig.Sites(10*time.Millisecond, slices.Concat(asia, europe)...)
	topology.Sites[0].Nodes = nodesInTokyo
	for _, near := range asia {
		for _, far := range europe {
			topology.RTTMillis[near][far] = 220
		}
	}
	// Every Location is asked at the end, so answers must outlast the test.
	answersKept := *cutOffFor + time.Hour
	spec := rig.Hostile("journal").Queueing().With(rig.Spec{"idempotency": rig.Spec{"answers": answersKept.String()}})
	c := rig.Up(t, topology)
	service := c.Deploy(spec, "--primary", "paris")
	clients := service.Load(load.Config{Rate: 150, MaxInFlight: 3 * maxInFlight, Mix: load.QueueMix})
	clients.Accepts(50)

	for _, near := range asia {
		for _, far := range append(europe, devcluster.Catalog) {
			c.Must(c.Cut(t.Context(), near, far, false))
		}
	}
	cut := clients.Elapsed()
	<-time.After(*cutOffFor / 2)
	const victim = "tokyo-1" // it holds what its own gateway has accepted
	before := clients.Elapsed()
	c.Must(c.Wipe(t.Context(), victim))
	destroyed := clients.Elapsed()
	<-time.After(*cutOffFor / 2)
	healed := clients.Elapsed()
	faults.Together(c, c.Wipe, lastVictims...)
	c.Must(c.Heal(t.Context()))
	faults.Together(c, c.Start, append(lastVictims, victim)...)
	clients.Accepts(50)
	report := clients.Check(check.Options{MinQueued: 100, AnswersKept: answersKept})
	service.Verify()

	record := clients.Record()
	acceptedInAsia := func(from, to time.Duration) (n int) {
		for _, a := range record.Attempts {
			if a.Traits.Has(load.Receipt) && a.Sent > from && a.Done < to && slices.Contains(asia, record.Header.Gateways[a.Gateway].Site) {
				n++
			}
		}
		return n
	}
	first, second := acceptedInAsia(cut, before), acceptedInAsia(destroyed, healed)
	t.Logf("Asia accepted %d writes before %s was destroyed, and %d after; queue: %+v\n%v", first, victim, second, report.Queue, report.Summary)
	if first == 0 || (second > 0) != (nodesInTokyo > 1) {
		t.Error("Asia must accept writes for just as long as it has two sites")
	}
	if doubts := report.Queue.Listed["in-doubt"] + report.Queue.Listed["expired"]; doubts > 0 {
		t.Errorf("%d writes ended in doubt or expired, though the primary met no fault", doubts)
	}
}
