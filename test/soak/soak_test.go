// Package soak_test strikes clusters of real processes with random mixtures of
// faults. By default it runs one short round; `make soak` runs a thousand faults.
//
// A round is a new cluster and service. Its seed fixes their shape, the workload
// and the draws of the faults. It cannot fix how processes are scheduled, so a
// replay is the same test and not the same run.
package soak_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	firstSeed  = flag.Uint64("seed", 0, "the first round's seed; 0 picks one at random")
	rounds     = flag.Int("rounds", 1, "how many rounds to run, as many at once as -parallel says")
	perRound   = flag.Int("faults", 3, "the least number of faults in each round")
	withLeases = flag.Bool("leases", false, "turn leases on, with two nodes at each site")
	raceBinary = flag.String("race-binary", "", "a driftwell built with -race, for every fifth seed")
)

// maxInFlight keeps the clients of all parallel rounds within one process's open files, through an outage.
const maxInFlight = 1000

func TestMain(m *testing.M) { rig.Main(m) }

func TestSoak(t *testing.T) {
	t.Parallel()
	soak(t, round, faults.All)
}

// soak plays the rounds, and reports on each kind of blow in their repertoire.
func soak(t *testing.T, round func(*testing.T, uint64) (map[string]faults.Tally, *check.Report), repertoire []faults.Fault) {
	first := *firstSeed
	if first == 0 {
		first = 1 + rand.Uint64N(1<<32)
	}
	total := totals{tallies: map[string]faults.Tally{}}
	t.Cleanup(func() { total.report(t, repertoire) })
	for seed := first; seed < first+uint64(*rounds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			t.Logf("to replay: -seed %d -faults %d", seed, *perRound)
			total.add(round(t, seed))
		})
	}
}

func round(t *testing.T, seed uint64) (map[string]faults.Tally, *check.Report) {
	random := rand.New(rand.NewPCG(seed, seed))
	spec := drawSpec(random)
	options := devcluster.Options{Topology: drawTopology(random, spec["f"].(int))}
	rate := draw(random, 200.0, 300, 600)
	if seed%5 == 0 && *raceBinary != "" {
		options.Binary = *raceBinary
	}
	t.Logf("spec %v\noptions %+v", spec, options)

	c := rig.UpWith(t, options)
	service := c.Deploy(spec, "--import", faults.ColdState(t, draw(random, 64<<10, 1<<20, 1<<20, 24<<20)))
	clients := service.Load(load.Config{Rate: rate, Seed: seed, MaxInFlight: maxInFlight})
	nemesis := faults.New(service, clients, seed)
	if random.IntN(3) == 0 {
		// The two share each node's log.
		neighbour := c.Deploy(rig.Hostile("mmap").With(rig.Spec{"name": "neighbour", "f": spec["f"], "limits": spec["limits"]}))
		theirs := neighbour.Load(load.Config{Rate: rate / 2, Seed: seed, MaxInFlight: maxInFlight})
		nemesis.Watch(neighbour, theirs)
		defer func() {
			if !t.Failed() {
				theirs.Writes(100)
				theirs.Check(check.Options{})
			}
		}()
	}
	stopUploads := func() {}
	if spec["name"] == "blobs" {
		stopUploads = keepUploading(service)
	}
	for struck := 0; struck < *perRound; {
		struck += nemesis.Storm(faults.All)
	}
	stopUploads()
	clients.Writes(100)
	report := clients.Check(check.Options{})
	if spec["image"].(images.App).Name == images.Hostile.Name {
		service.Expect("200", service.Primary(), "GET /audit", "")
	}
	return nemesis.Tallies(), report
}

// keepUploading has the app make cuts of many entries, for faults to interrupt. The app audits the files.
func keepUploading(service *rig.Service) (stop func()) {
	nodes := service.Cluster.Nodes()
	ctx, stop := context.WithCancel(service.Cluster.T.Context())
	go func() {
		for i, tick := 0, time.Tick(2*time.Second); ctx.Err() == nil; i++ {
			url := fmt.Sprintf("%s/blobs/%d?bytes=%d", nodes[i%len(nodes)].Gateway, i%2, 3<<20)
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, nil) // the URL is well formed
			request.Host = service.Name
			if answer, err := http.DefaultClient.Do(request); err == nil {
				_ = answer.Body.Close()
			}
			<-tick
		}
	}()
	return stop
}

func drawSpec(random *rand.Rand) rig.Spec {
	spec, readers := rig.Quaystall(), []string{"snapshot", "snapshot", "none"}
	app := draw(random, append(slices.Clone(apps.Kinds), apps.Kind{LiveReaders: true}, apps.Kind{LiveReaders: true})...)
	if app.Name != "" {
		spec = rig.Hostile(app.Name)
	}
	if app.LiveReaders {
		readers = append(readers, "live", "live", "live")
	}
	spec = spec.With(rig.Spec{
		"f": draw(random, 0, 1, 1, 1, 1, 1, 2, 2), "readers": draw(random, readers...),
		"consistency": draw(random, "linearizable", "linearizable", "linearizable", "linearizable", "session", "session", "sequential", "causal",
			"read-your-writes", "monotonic-reads", "monotonic-writes", "writes-follow-reads", "bounded-staleness", "bounded-staleness", "eventual"),
		"placement": draw(random, "auto", "manual"),
		// A short log makes a member that was away need a copy.
		"limits": rig.Spec{"request_timeout": "5s", "log": draw(random, "1MiB", "1GiB")},
	})
	if spec["consistency"] == "bounded-staleness" {
		spec["staleness"] = "1s"
	}
	return spec
}

// drawTopology has up to two sites to spare, and sometimes two nodes at one.
func drawTopology(random *rand.Rand, f int) devcluster.Topology {
	names := []string{"london", "paris", "newyork", "chicago", "tokyo", "seoul", "lagos"}
	topology := rig.Sites(0, names[:max(3, 2*f+1+draw(random, 0, 0, 1, 2))]...)
	farthest := draw(random, 4.0, 30, 30, 150)
	for _, from := range slices.Sorted(maps.Keys(topology.RTTMillis)) {
		for _, to := range slices.Sorted(maps.Keys(topology.RTTMillis[from])) {
			topology.RTTMillis[from][to] = float64(1 + int(farthest*random.Float64()))
		}
	}
	topology.Sites[0].Nodes = draw(random, 1, 1, 1, 2)
	if *withLeases {
		return topology.WithLeases()
	}
	return topology
}

func draw[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// totals are those of the rounds that passed.
type totals struct {
	mu                    sync.Mutex
	rounds, writes, reads int
	load                  time.Duration
	tallies               map[string]faults.Tally
}

func (s *totals) add(tallies map[string]faults.Tally, report *check.Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rounds, s.writes, s.reads, s.load = s.rounds+1, s.writes+report.Writes, s.reads+report.Reads, s.load+report.Length
	for name, tally := range tallies {
		s.tallies[name] = faults.Tally{Struck: s.tallies[name].Struck + tally.Struck, Bit: s.tallies[name].Bit + tally.Bit}
	}
}

func (s *totals) report(t *testing.T, repertoire []faults.Fault) {
	var all faults.Tally
	for _, fault := range repertoire {
		tally := s.tallies[fault.Name]
		t.Logf("%-22s struck %4d, seen to bite %4d", fault.Name, tally.Struck, tally.Bit)
		if !fault.Operation {
			all.Struck, all.Bit = all.Struck+tally.Struck, all.Bit+tally.Bit
		}
	}
	t.Logf("TOTAL: %d of %d rounds ended, with %d faults (%d seen to bite), %d writes and %d reads in %v of load",
		s.rounds, *rounds, all.Struck, all.Bit, s.writes, s.reads, s.load.Round(time.Second))
}
