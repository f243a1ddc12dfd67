package scenario

import (
	"fmt"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

// Size is that of the scenarios of [AtScale].
type Size struct{ Rate, StateMiB, Sites int }

// FullSize is the main job's.
var FullSize = Size{Rate: 6000, StateMiB: 8 << 10, Sites: 70}

const (
	// leastSites has two regions, so that a move crosses an ocean.
	leastSites = 6
	// slowestMiBPerSecond is the rate at which a command may import, copy or export the state before it is killed.
	slowestMiBPerSecond = 10
	// calm is the time over which the rate is measured.
	calm = 10 * time.Second
)

// Check returns an error if no scenario can be played at that size.
func (size Size) Check() error {
	if size.Rate < 1 || size.StateMiB < 1 || size.Sites < leastSites {
		return fmt.Errorf("it takes a rate, a state, and at least %d sites", leastSites)
	}
	return nil
}

// AtScale lists the scenarios that need a whole machine, and so are not among [All].
func AtScale(size Size) (scenarios []Scenario) {
	for _, level := range []string{record.Linearizable, record.Session} {
		scenarios = append(scenarios, Scenario{
			Name:  "scale-" + level,
			About: "a move across an ocean, a power cut and a lost disk, at the size that -rate, -state-mib and -sites give",
			Nodes: size.Sites, Topology: size.topology(),
			SlowerCommands: time.Duration(size.StateMiB/slowestMiBPerSecond) * time.Second,
			Service:        Service{F: 1, Level: level, Readers: "live", Locks: true, BallastMiB: size.StateMiB},
			Play:           size.play,
		})
	}
	return scenarios
}

// topology has regions of three sites, with an ocean between any two. The sites are a to z, a1 to z1 and so on.
func (size Size) topology() map[string]any {
	const letters, nearMillis, farMillis = 26, 10, 120
	var names []string
	var sites []map[string]any
	roundTrips := map[string]map[string]int{}
	for i := range size.Sites {
		name := string(rune('a' + i%letters))
		if i >= letters {
			name += fmt.Sprint(i / letters)
		}
		roundTrips[name] = map[string]int{}
		for j, other := range names {
			roundTrips[name][other] = farMillis
			if i/3 == j/3 {
				roundTrips[name][other] = nearMillis
			}
		}
		names = append(names, name)
		sites = append(sites, map[string]any{"name": name, "disk": fmt.Sprint(2048+3*size.StateMiB, "MiB")})
	}
	return map[string]any{"sites": sites, "rtt_ms": roundTrips}
}

func (size Size) play(s *Stage) {
	size.gather(s)
	s.Wait(calm)
	before := s.answered()
	s.Wait(calm)
	rate := (s.answered() - before) / int(calm.Seconds())
	s.Logf("%d requests a second are answered", rate)
	s.Meets(rate >= size.Rate, fmt.Sprintf("%d answers a second, but only %d", size.Rate, rate))

	s.MoveCalmly("d-1")
	for _, verb := range []string{"power-off", "wipe"} {
		primary := s.Primary()
		s.Strike(verb, primary)
		s.GoesOn(primary)
		s.Heal()
		s.Await(isRedundant, s.CommandTimeout, s.redundancy) // A whole copy may have to be made.
		s.Recover()
	}
}

// gather starts clients at every site, of whose requests about a fifth are writes. Each waits for its answer and then
// rests, so there are more of them than the rate alone would need.
func (size Size) gather(s *Stage) {
	level := s.Service.Level
	writers := 1 + size.Rate/(4*size.Sites) // Each also reads.
	for _, node := range s.Names() {
		s.Play(writers, time.Second, load.Patiently(load.Writer(level, chain.Order{})), node)
		s.Play(3*writers, time.Second, load.Patiently(load.Reader(level)), node)
	}
	s.Play(1+size.Rate/100, time.Second, load.Awkward(level))
}

// answered counts the attempts that the app has answered.
func (s *Stage) answered() (count int) {
	s.recorder.With(func(r *record.Record) {
		for _, a := range r.Attempts {
			if a.FromApp() {
				count++
			}
		}
	})
	return count
}
