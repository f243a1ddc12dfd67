package bench

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	stormNodes    = flag.Int("storm-nodes", 12, "the nodes of BenchmarkStorm, each at a site of its own")
	stormServices = flag.Int("storm-services", 1000, "its services, of which half are woken at once")
	stormRate     = flag.Float64("storm-rate", 200, "the requests a second to those that stay awake, all together")
	stormSeeds    = flag.String("storm-seeds", "1,2,3", "each chooses who is woken, who stays awake, and their requests")
	stormSleep    = flag.String("storm-sleep", "10s", "the services' sleep; below 10s no app dozes")
	stormPhases   = flag.String("storm-phases", "wake,restart", "what it measures")
)

const (
	// One service in awakeShare stays in use.
	awakeShare = 33
	// calmWindow is how long those are measured before a storm.
	calmWindow = 10 * time.Second
	// firstWindow is the time after a restart whose requests count as the first.
	firstWindow = 5 * time.Second
)

// storm is a fleet of services that nearly all sleep.
type storm struct {
	*fleet
	// sent and saved count each service's writes.
	sent, saved []atomic.Int64
}

// sample is one request to a service that is in use.
type sample struct {
	service int
	due     time.Time
	wait    time.Duration
}

// BenchmarkStorm wakes half of a fleet's services at once, and restarts all of its nodes at once: see README.md.
func BenchmarkStorm(b *testing.B) {
	var topology devcluster.Topology
	for i := range *stormNodes {
		continent := i * 3 / *stormNodes
		topology.Sites = append(topology.Sites, devcluster.Site{
			Name: fmt.Sprint("site", i), Lat: float64(40 + i%4*3), Lon: []float64{-80, 5, 130}[continent],
			Disk: "4GiB", Cores: *cores,
		})
	}
	if *stormNodes < 9 { // A group needs three sites that are near.
		for i := range topology.Sites {
			topology.Sites[i].Lon = float64(5 + i/4*3)
		}
	}
	c := rig.Up(b, topology)
	s := &storm{fleet: newFleet(b, c, devFaults{c})}
	s.deploy()
	for _, seed := range numbers(b, *stormSeeds) {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		order := random.Perm(len(s.tenants))
		awake, asleep := order[:len(order)/awakeShare+1], order[len(order)/2:]
		if strings.Contains(*stormPhases, "wake") {
			s.wake(fmt.Sprintf("seed %d, %d wakes", seed, len(asleep)), awake, asleep, random)
		}
		if strings.Contains(*stormPhases, "restart") {
			s.restartAll(fmt.Sprintf("seed %d, restart", seed), awake, random)
		}
	}
	s.audit()
}

func (s *storm) deploy() {
	const atOnce = 24
	s.operatorOwnsAll = true
	s.sent, s.saved = make([]atomic.Int64, *stormServices), make([]atomic.Int64, *stormServices)
	for i := range *stormServices {
		s.tenants = append(s.tenants, fleetTenant{fmt.Sprint("service-", i), s.nodes[i%len(s.nodes)]})
	}
	deployer, began := s.deployer(images.Quaystall), time.Now()
	s.forEach(s.tenants, atOnce, "deploying", func(t *fleetTenant) (err error) {
		spec := Quaystall().With(rig.Spec{"name": t.name, "archive": "none", "sleep": *stormSleep})
		*t, err = deployer(spec, t.home)
		return err
	})
	s.table.Notef(fmt.Sprint(len(s.tenants), " deploys"), "%.0f s", time.Since(began).Seconds())
}

// ask sends a request to a service's home.
func (s *storm) ask(service int, write bool) time.Duration {
	if write {
		s.sent[service].Add(1)
	}
	wait := s.tenants[service].ask(s.b.Context(), s.tenants[service].home, write)
	if write && wait != check.Forever {
		s.saved[service].Add(1)
	}
	return wait
}

// use sends requests to some services, open loop, until stop is called.
func (s *storm) use(services []int, seed uint64) (stop func() []sample) {
	var (
		running sync.WaitGroup
		stopped atomic.Bool
		mu      sync.Mutex
		samples []sample
	)
	running.Go(func() {
		random := rand.New(rand.NewPCG(seed, 0))
		for due := time.Now(); !stopped.Load(); time.Sleep(time.Until(due)) {
			service, write, began := services[random.IntN(len(services))], random.Float64() < writers, due
			due = due.Add(time.Duration(random.ExpFloat64() / *stormRate * float64(time.Second)))
			running.Go(func() {
				wait := s.ask(service, write)
				mu.Lock()
				defer mu.Unlock()
				samples = append(samples, sample{service, began, wait})
			})
		}
	})
	return func() []sample {
		stopped.Store(true)
		running.Wait()
		return samples
	}
}

// during returns the waits of the requests that were due in some time.
func during(samples []sample, from, until time.Time) check.Spread {
	var waits []time.Duration
	for _, each := range samples {
		if !each.due.Before(from) && each.due.Before(until) {
			waits = append(waits, each.wait)
		}
	}
	return check.NewSpread(waits)
}

// worstBySecond is in milliseconds.
func worstBySecond(samples []sample, from, until time.Time) (worst []float64) {
	for ; from.Before(until); from = from.Add(time.Second) {
		worst = append(worst, finiteMillis(during(samples, from, from.Add(time.Second)).Max))
	}
	return worst
}

func describeWaits(s check.Spread) string {
	return fmt.Sprintf("%d requests, median %.0f ms, p99 %.0f ms, worst %.0f ms",
		s.Count, finiteMillis(s.P50), finiteMillis(s.P99), finiteMillis(s.Max))
}

// awaitSleep returns once only the members of so many services are awake, and the others have closed their copies.
func (s *storm) awaitSleep(inUse int) {
	const membersEach, closing = 4, 6 * time.Second // One may have been added for readers.
	for deadline := time.Now().Add(rig.Patience); time.Now().Before(deadline); Hold(s.b, time.Second) {
		all := s.scrape()
		if total(all, "driftwell_member_role")-total(all, "driftwell_member_asleep") <= float64(membersEach*inUse) {
			break
		}
	}
	Hold(s.b, closing)
}

func (s *storm) wake(name string, awake, asleep []int, random *rand.Rand) {
	const singles = 9
	stop := s.use(awake, random.Uint64())
	s.awaitSleep(len(awake))
	calmFrom := time.Now()
	Hold(s.b, calmWindow)
	before := s.scrape()

	Progressf("%s: now", name)
	var waking sync.WaitGroup
	waits, began := make([]time.Duration, len(asleep)), time.Now()
	for i, service := range asleep {
		waking.Go(func() { waits[i] = s.ask(service, true) })
	}
	waking.Wait()
	ended, after := time.Now(), s.scrape()
	rise := func(metric string) float64 { return total(after, metric) - total(before, metric) }
	s.awaitSleep(len(awake))
	slept := time.Now()
	var alone []time.Duration
	for _, service := range asleep[:min(singles, len(asleep))] {
		alone = append(alone, s.ask(service, true))
	}

	samples, wakes := stop(), check.NewSpread(waits)
	calm, beside := during(samples, calmFrom, began), during(samples, began, ended)
	s.table.Notef(name, "%s", describeWaits(wakes))
	s.table.Notef(name+": one alone", "median %.0f ms", finiteMillis(check.NewSpread(alone).P50))
	s.table.Notef(name+": the others before", "%s", describeWaits(calm))
	s.table.Notef(name+": the others meanwhile", "%s", describeWaits(beside))
	firstSecond := during(samples, began, began.Add(time.Second))
	s.table.Notef(name+": of those, in the first second", "%s", describeWaits(firstSecond))
	s.table.Notef(name+": and after it", "%s", describeWaits(during(samples, began.Add(time.Second), ended)))
	s.table.Notef(name+": the others until those sleep", "%s", describeWaits(during(samples, ended, slept)))
	s.table.Notef(name+": their worst in each second of that, ms", "%.0f", worstBySecond(samples, ended, slept))
	s.table.AtMost(name+": the others' p99 rises", "%.1f times", finiteMillis(beside.P99)/finiteMillis(calm.P99), 2)
	s.table.AtMost(name+": unanswered", "%.0f", float64(wakes.Unanswered+beside.Unanswered), 0)
	var pause float64
	for _, node := range after {
		pause = max(pause, node[`go_gc_duration_seconds{quantile="1"}`])
	}
	s.table.Notef(name+": a collector's longest pause so far", "%.0f ms", 1e3*pause)
	cpuEach := rise("process_cpu_seconds_total") / float64(len(asleep))
	s.table.Notef(name+": the nodes' own CPU", "%.0f ms a wake", 1e3*cpuEach)
	s.table.AtMost(name+": nodes taken for down", "%.0f", rise("driftwell_peer_downs_total"), 0)
}

// restartAll kills every node and starts it again. The clients are there from the moment that the nodes are started.
func (s *storm) restartAll(name string, awake []int, random *rand.Rand) {
	stop := s.use(awake, random.Uint64())
	s.awaitSleep(len(awake))
	stop()
	forAll := func(do func(node string) error) {
		var nodes sync.WaitGroup
		for _, node := range s.nodes {
			nodes.Go(func() {
				if err := do(string(node.Name)); err != nil {
					s.b.Error(err)
				}
			})
		}
		nodes.Wait()
	}
	forAll(func(node string) error { return s.Kill(s.b.Context(), node) })
	Progressf("%s: now", name)
	began := time.Now()
	stop = s.use(awake, random.Uint64())
	forAll(func(node string) error { return s.Start(s.b.Context(), node) })
	healthy := time.Since(began)
	Hold(s.b, firstWindow-healthy)
	samples := stop()
	first := during(samples, began, began.Add(firstWindow))
	s.table.Notef(name+": the nodes are up", "after %.1f s", healthy.Seconds())
	s.table.Notef(name+": the first 5 s", "%s", describeWaits(first))
	answered := map[int]time.Duration{}
	for _, service := range awake {
		answered[service] = check.Forever
	}
	for _, each := range samples {
		if each.wait != check.Forever {
			answered[each.service] = min(answered[each.service], each.due.Sub(began)+each.wait)
		}
	}
	firsts := check.NewSpread(slices.Collect(maps.Values(answered)))
	s.table.Notef(name+": each service's first answer", "%s", describeWaits(firsts))
	s.table.AtMost(name+": their median, from the nodes' start", "%.0f ms", finiteMillis(firsts.P50), 3000)
	s.table.AtMost(name+": unanswered", "%.0f", float64(first.Unanswered), 0)
	s.awaitRedundant(s.tenants)
	s.table.Notef(name+": all are redundant", "after %.0f s", time.Since(began).Seconds())
}

// audit reads back the bookings of every service that was sent any.
func (s *storm) audit() {
	const atOnce = 8
	var saved atomic.Int64
	s.forEach(s.tenants, atOnce, "auditing", func(t *fleetTenant) error {
		i := slices.Index(s.tenants, *t)
		least, most := s.saved[i].Load(), s.sent[i].Load()
		if most == 0 {
			return nil
		}
		saved.Add(least)
		found, err := t.countBookings(s.b)
		if err == nil && (found < least || found > most) {
			err = fmt.Errorf("%s has %d bookings, of %d that were sent and %d acknowledged", t.name, found, most, least)
		}
		return err
	})
	s.table.Notef("the audit", "%d acknowledged writes, none lost or doubled", saved.Load())
}

// countBookings makes one more, whose token has the count show all that came before it.
func (t fleetTenant) countBookings(b *testing.B) (int64, error) {
	var session string
	var page struct{ Bookings []struct{} }
	for _, request := range [][3]string{
		{http.MethodPost, "/stalls/1/bookings", `{"customer": "Ada"}`}, {http.MethodGet, "/bookings?limit=5000"},
	} {
		url, body := "http://"+t.home.Gateway+request[1], strings.NewReader(request[2])
		req, err := http.NewRequestWithContext(b.Context(), request[0], url, body)
		if err != nil {
			return 0, err
		}
		req.Host = t.name
		if session != "" {
			req.Header.Set("Driftwell-Session", session)
		}
		answer, err := tenantClient.Do(req)
		if err != nil {
			return 0, err
		}
		session = answer.Header.Get("Driftwell-Session")
		err = errors.Join(json.NewDecoder(answer.Body).Decode(&page), answer.Body.Close())
		if err != nil || answer.StatusCode >= http.StatusMultipleChoices {
			return 0, errors.Join(fmt.Errorf("%s answers the audit with %s", t.name, answer.Status), err)
		}
	}
	return int64(len(page.Bookings)) - 1, nil
}
