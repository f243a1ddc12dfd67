package inprocess

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed; 0 picks one at random")
	seeds     = flag.Uint64("seeds", 4, "how many seeds to run, in parallel")
	alone     = flag.Bool("alone", false, "run the first seed in this very process")
)

// hangTimeout ends a test's process if its virtual clock has stopped. It is real time, and allows for a process that
// runs at idle priority on a busy machine.
const hangTimeout = "15m"

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.NewTextHandler(io.Discard, nil))) // the app complains when it is killed
	os.Exit(m.Run())
}

const marketSpec = `
name: market
image: market.tar
port: 8080
state: /data
reads: ["GET /"]
sleep: 3s
placement: manual
`

// storm is a cluster under load, and the faults that strike it.
type storm struct {
	*cluster
	rng  *rand.Rand
	spec spec.Spec
	// quiet stops the clients for a while. commands are the operator's that are under way.
	quiet    atomic.Bool
	commands sync.WaitGroup
}

func (s *storm) pause(most time.Duration) { time.Sleep(time.Duration(s.rng.Int64N(int64(most)))) }

func (s *storm) anyMachine() *machine { return s.machines[s.rng.IntN(len(s.machines))] }

// rebootAll cuts every machine's power, and boots them up to a second apart.
func (c *cluster) rebootAll(rng *rand.Rand) {
	for _, m := range c.machines {
		c.powerOff(m)
	}
	for _, m := range c.machines {
		time.Sleep(time.Duration(rng.Int64N(int64(time.Second))))
		c.boot(m)
	}
}

// emptyDisk reboots a machine on a new disk.
func (c *cluster) emptyDisk(m *machine, rng *rand.Rand) {
	c.powerOff(m)
	m.disk = crashdisk.New(rng.Uint64())
	c.boot(m)
}

// faultsByName each strike a machine, and have mended it when they return.
type faultsByName map[string]func(*storm, *machine)

var faults = faultsByName{
	"power loss": func(s *storm, m *machine) {
		s.powerOff(m)
		s.pause(5 * time.Second)
		s.boot(m)
	},
	"blackout":   func(s *storm, _ *machine) { s.rebootAll(s.rng) },
	"empty disk": func(s *storm, m *machine) { s.emptyDisk(m, s.rng) },
	"failing disk": func(s *storm, m *machine) {
		m.disk.SetFault(crashdisk.FailAfter(s.rng.IntN(20), syscall.EIO))
		s.pause(4 * time.Second)
		m.disk.SetFault(nil)
	},
	"restart": func(s *storm, m *machine) {
		m.stop()
		<-m.stopped
		s.boot(m)
	},
	"isolation": func(s *storm, m *machine) {
		s.isolate(m, true)
		s.pause(8 * time.Second)
		s.isolate(m, false)
	},
	"one-way cut": func(s *storm, m *machine) {
		other := s.anyMachine()
		s.sever(m, other, true)
		s.pause(5 * time.Second)
		s.sever(m, other, false)
	},
	"app killed": func(_ *storm, m *machine) { m.platform.killApp() },
	"mounts fail": func(s *storm, m *machine) {
		m.platform.failMounts(true)
		s.pause(6 * time.Second)
		m.platform.failMounts(false)
	},
}

// command gives one of an operator's, which the fault that follows may interrupt.
func (s *storm) command(number int) {
	client, site, next := s.anyMachine().operator, s.anyMachine().Site, s.spec
	kind := s.rng.IntN(4)
	s.commands.Go(func() {
		ctx, cancel := context.WithTimeout(s.t.Context(), 20*time.Second)
		defer cancel()
		var err error
		switch kind {
		case 0, 1:
			err = client.Change(ctx, serviceName, mover.Request{Verb: mover.MovePrimary, Site: site}, func(operator.Progress) {})
		default:
			next.Env = map[string]string{[]string{brokenEnv, "NUMBER"}[kind%2]: fmt.Sprint(number)}
			request := release.Request{ID: fmt.Sprint(number), Code: &release.Code{Spec: next, ImageDigest: "sha256:0"}, Unrehearsed: number%2 == 0}
			_, err = client.Deploy(ctx, serviceName, request, func(operator.Progress) {})
		}
		s.note(client.Self, "command", fmt.Sprint(kind, " ended: ", err))
	})
}

// lull stops the clients until the service has fallen asleep, and its copies have had time to be suspended.
func (s *storm) lull() {
	s.quiet.Store(true)
	s.await("sleep", func(service status.Service) bool { return service.Asleep })
	s.pause(12 * time.Second)
}

func runStorm(t *testing.T, seed uint64) (counts map[string]int) {
	return runStormOn(t, seed, testkit.Must(spec.Parse("market.yaml", []byte(marketSpec))))
}

func runStormOn(t *testing.T, seed uint64, declared spec.Spec) (counts map[string]int) {
	return runStormOf(t, seed, declared, faults)
}

func runStormOf(t *testing.T, seed uint64, declared spec.Spec, faults faultsByName) map[string]int {
	s := &storm{rng: rand.New(rand.NewPCG(seed, 0)), spec: declared}
	s.cluster = newCluster(t, seed, 3+s.rng.IntN(2))
	s.create(s.spec)

	clients := port{s.net, "", t.Context()}
	config := load.Config{
		Host: serviceName, Path: filepath.Join(t.TempDir(), "record"), Seed: seed, Patience: time.Minute, Dial: clients.Dial,
		Demand: func(string, time.Duration) float64 {
			if s.quiet.Load() {
				return 0
			}
			return 10
		},
	}
	for _, m := range s.machines {
		config.Gateways = append(config.Gateways, load.Gateway{Site: string(m.Site), URL: "http://" + m.Gateway})
	}
	run := testkit.Must(load.Start(t.Context(), config))
	finish := sync.OnceValue(run.Finish)
	defer func() { _ = finish() }()

	names := slices.Sorted(maps.Keys(faults))
	for i, pick := range s.rng.Perm(len(names)) {
		victim := s.awaitRedundant()
		if s.rng.IntN(3) == 0 {
			victim = s.anyMachine()
		}
		if i%4 == 3 {
			s.lull()
		}
		s.command(i)
		s.pause(400 * time.Millisecond)
		s.note(victim.Name, "FAULT", names[pick])
		faults[names[pick]](s, victim)
		s.quiet.Store(false)
		s.commands.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		testkit.Check(t, run.AwaitWrites(ctx, 15))
		cancel()
	}
	s.awaitRedundant()
	testkit.Check(t, finish())
	testkit.Check(t, testkit.Must(check.File(t.Context(), config.Path, check.Options{})).Err())
	s.await("every member to be up", func(service status.Service) bool {
		return service.Problem == "" && !slices.ContainsFunc(service.Members, func(m status.MemberStatus) bool { return !m.Up })
	})
	if v, err := s.machines[0].operator.Verify(t.Context(), serviceName); err != nil || !v.Identical {
		t.Errorf("the copies differ: %+v (%v)", v, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.counts["copy-damaged"] > 0 {
		t.Error("a copy diverged, or was damaged, though no disk rotted")
	}
	return maps.Clone(s.counts)
}

// Each run meets every fault once, most of them in the middle of a move or a deploy, and some while the service sleeps.
func TestRealHostsKeepEveryPromiseUnderFaults(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) { t.Log(runStorm(t, seed)) })
}

func forEachSeed(t *testing.T, run func(*testing.T, uint64)) {
	if *alone {
		testkit.Bubble(t, func(t *testing.T) { run(t, *firstSeed) })
		return
	}
	// Each seed gets a process, because libraries keep channels in globals, which two bubbles may not share.
	// A run that times out is likely to hold a mutex while it waits for time to pass, which stops a bubble's clock.
	first, name := *firstSeed, t.Name()
	if first == 0 {
		first = rand.Uint64N(1 << 40)
	}
	for seed := first; seed < first+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			args := []string{"-test.run", name, "-test.v", "-test.timeout", hangTimeout, "-alone", "-seed", fmt.Sprint(seed)}
			output, err := exec.Command(os.Args[0], args...).CombinedOutput()
			t.Logf("%s", output)
			testkit.Check(t, err)
		})
	}
}
