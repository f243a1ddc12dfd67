package inprocess

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// keyStorm has every gateway race for new keys while faults strike.
type keyStorm struct {
	*keyed
	rng *rand.Rand
	// keys counts those that have been used. saved has earlier states of the directory.
	keys    atomic.Int64
	saved   [][]byte
	clients sync.WaitGroup
}

func (s *keyStorm) pause(most time.Duration) { time.Sleep(time.Duration(s.rng.Int64N(int64(most)))) }
func (s *keyStorm) anyMachine() *machine     { return s.machines[s.rng.IntN(len(s.machines))] }
func (s *keyStorm) anyKey() string           { return fmt.Sprint("k", 1+s.rng.Int64N(s.keys.Load())) }

func (s *keyStorm) another(m *machine) *machine {
	others := slices.DeleteFunc(slices.Clone(s.machines), func(other *machine) bool { return other == m })
	return others[s.rng.IntN(len(others))]
}

// race has some of the gateways use a key at once, and returns while they do. The rest have yet to hear of it.
func (s *keyStorm) race(key string) {
	for _, i := range s.rng.Perm(len(s.machines))[:1+s.rng.IntN(len(s.machines))] {
		delay, readsFirst := time.Duration(s.rng.IntN(40))*time.Millisecond, s.rng.IntN(3) == 0
		s.clients.Go(func() {
			time.Sleep(delay)
			if readsFirst {
				_, _ = s.read(s.machines[i], key) // A refusal is no fault.
			}
			s.write(s.machines[i], key)
			_, _ = s.read(s.machines[i], key)
		})
	}
}

// raceForNew returns at some step of a founding.
func (s *keyStorm) raceForNew() {
	s.race(fmt.Sprint("k", s.keys.Add(1)))
	s.pause(1500 * time.Millisecond)
}

// probe has clients come back to the newest keys over the next seconds.
func (s *keyStorm) probe() {
	for range 8 {
		key, at := fmt.Sprint("k", max(1, s.keys.Load()-s.rng.Int64N(3))), s.anyMachine()
		delay := time.Duration(s.rng.IntN(3000)) * time.Millisecond
		s.clients.Go(func() {
			time.Sleep(delay)
			_, _ = s.read(at, key)
			s.write(at, key)
		})
	}
}

func (s *keyStorm) goBack(at *machine) {
	s.probe()
	s.restoreDirectory(at, s.saved[s.rng.IntN(len(s.saved))])
	s.probe()
}

// unreliably loses, delays and repeats proposals and their replies.
func (s *keyStorm) unreliably(seed uint64) courier {
	var mu sync.Mutex
	rng := rand.New(rand.NewPCG(seed, 1))
	return func(ctx context.Context, _ *machine, _ catalog.Proposal, deliver delivery) (catalog.Outcome, error) {
		mu.Lock()
		fate, delay := rng.IntN(25), time.Duration(rng.IntN(12_000))*time.Millisecond
		mu.Unlock()
		switch fate {
		case 0:
			_, _ = deliver(ctx)
			return catalog.Outcome{}, catalog.ErrUnavailable
		case 1:
			time.AfterFunc(delay, func() { _, _ = deliver(s.t.Context()) })
			return catalog.Outcome{}, catalog.ErrUnavailable
		case 2:
			time.AfterFunc(delay, func() { _, _ = deliver(s.t.Context()) })
		case 3:
			_, _ = deliver(ctx)
		case 4:
			notify.Sleep(ctx, delay)
		case 5:
			defer notify.Sleep(ctx, delay)
		}
		return deliver(ctx)
	}
}

// keyFaults each strike a machine, and have mended it when they return.
var keyFaults = map[string]func(*keyStorm, *machine){
	"kill": func(s *keyStorm, m *machine) {
		s.killProcess(m)
		s.probe()
		s.pause(6 * time.Second)
		s.boot(m)
	},
	"blackout":   func(s *keyStorm, _ *machine) { s.rebootAll(s.rng) },
	"empty disk": func(s *keyStorm, m *machine) { s.emptyDisk(m, s.rng) },
	"isolation": func(s *keyStorm, m *machine) {
		s.isolate(m, true)
		s.pause(5 * time.Second)
		s.probe()
		s.pause(5 * time.Second)
		s.isolate(m, false)
	},
	"one-way cut": func(s *keyStorm, m *machine) {
		other := s.another(m)
		s.sever(m, other, true)
		s.raceForNew()
		s.pause(5 * time.Second)
		s.sever(m, other, false)
	},
	"move": func(s *keyStorm, m *machine) {
		ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Second)
		defer cancel()
		name, request := id.InstanceOf(serviceName, s.anyKey()), mover.Request{Verb: mover.MovePrimary, Site: m.Site}
		_, _ = m.records.Fetch(ctx, name) // The move may fail.
		_ = m.operator.Change(ctx, name, request, func(operator.Progress) {})
	},
	"delete": func(s *keyStorm, m *machine) {
		key := s.anyKey()
		s.race(key)
		s.deleteKey(m, key)
	},
	"delete with a site cut off": func(s *keyStorm, m *machine) {
		key := s.anyKey()
		s.settle()
		s.isolate(m, true)
		s.deleteKey(s.another(m), key)
		s.race(key)
		s.pause(3 * time.Second)
		s.isolate(m, false)
		s.race(key)
	},
	"restore": (*keyStorm).goBack,
	"restore with a site down": func(s *keyStorm, m *machine) {
		s.powerOff(m)
		time.Sleep(2 * time.Second) // A first copy that is sent to it before it is missed would take a minute to fail.
		s.goBack(s.another(m))
		s.pause(5 * time.Second)
		s.boot(m)
	},
}

// settle waits until the directory and every instance could lose a member again.
func (s *keyStorm) settle() {
	s.t.Helper()
	s.clients.Wait()
	s.awaitRedundant()
	s.insist("the end of all foundings", func() error {
		for _, m := range s.machines {
			for _, brief := range m.records.Instances() {
				if brief.State == catalog.Creating {
					return fmt.Errorf("%s has %+v", m.Name, brief)
				}
			}
		}
		return nil
	})
	s.insist("redundant instances", func() error {
		ctx, at := s.t.Context(), s.machines[0]
		parent, _ := s.registry.Service(serviceName)
		all := at.instances.Status(ctx, parent)
		if all.Problem == "" {
			return nil
		}
		names, err := at.instances.Names(ctx, serviceName)
		for name := range names {
			record, _ := at.records.Fetch(ctx, name)
			if one, _ := at.operator.Status(ctx, name); !one.Redundant {
				err = errors.Join(err, fmt.Errorf("%s is %s: %s", name, record.State, one.Problem))
			}
		}
		return errors.Join(err, errors.New(all.Problem), s.deleteAgain(at))
	})
}

func runKeyStorm(t *testing.T, seed uint64) {
	s := &keyStorm{rng: rand.New(rand.NewPCG(seed, 0))}
	s.keyed = newKeyed(t, seed, 4+s.rng.IntN(3), "")
	defer s.clients.Wait()
	s.carryBy(s.unreliably(seed))
	names := slices.Sorted(maps.Keys(keyFaults))
	for _, pick := range s.rng.Perm(len(names)) {
		s.saved = append(s.saved, s.saveDirectory(s.anyMachine()))
		s.raceForNew()
		s.raceForNew()
		victim := s.anyMachine()
		s.note(victim.Name, "FAULT", names[pick])
		keyFaults[names[pick]](s, victim)
		s.probe()
		s.settle()
	}
	s.interfere.Store(nil)
	for key := range s.keys.Load() {
		s.readEverywhere(fmt.Sprint("k", key+1))
		s.mustWrite(s.anyMachine(), fmt.Sprint("k", key+1))
	}
	s.judge()
	t.Logf("%d keys, %d calls", len(s.calls), len(slices.Concat(slices.Collect(maps.Values(s.calls))...)))
}

// Each run meets every fault once, in the middle of two foundings.
func TestOneHistoryOfEachKeyAnswersUnderFaults(t *testing.T) { forEachSeed(t, runKeyStorm) }
