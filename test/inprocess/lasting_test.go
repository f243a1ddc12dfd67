package inprocess

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

// lastingFaults are never mended.
var lastingFaults = map[string]func(*storm, *machine){
	"lost":              func(s *storm, m *machine) { s.powerOff(m) },
	"cut off":           func(s *storm, m *machine) { s.isolate(m, true) },
	"full disk":         func(_ *storm, m *machine) { m.disk.SetCapacity(m.disk.Used()) },
	"unreadable blocks": func(_ *storm, m *machine) { m.disk.SetFault(failReadsOf("/blocks")) },
	"unreadable index":  func(_ *storm, m *machine) { m.disk.SetFault(failReadsOf("/index")) },
	"unreadable log":    func(_ *storm, m *machine) { m.disk.SetFault(failReadsOf(".wal")) },
	"disk that comes and goes": func(_ *storm, m *machine) {
		m.disk.SetFault(func(crashdisk.Op, string) error {
			if time.Now().Unix()%12 < 4 {
				return syscall.EIO
			}
			return nil
		})
	},
}

func failReadsOf(suffix string) crashdisk.Fault {
	return func(op crashdisk.Op, path string) error {
		if op == crashdisk.Read && strings.HasSuffix(path, suffix) {
			return syscall.EIO
		}
		return nil
	}
}

// runLastingStorm ruins f machines that have copies, under load. The service must answer, and be redundant without them.
func runLastingStorm(t *testing.T, seed uint64) {
	s := &storm{rng: rand.New(rand.NewPCG(seed, 0))}
	f := 1 + s.rng.IntN(4)/3
	s.cluster, s.spec = newCluster(t, seed, 3*f+1+s.rng.IntN(2)), awakeSpec(fmt.Sprintf("f: %d\n", f))
	testkit.Check(t, (&strike{cluster: s.cluster}).create(fmt.Sprintf("f: %d\n", f)))
	var victims []*machine
	for _, m := range s.awaitRedundantAt(s.machines[0]).Members {
		if m.Role != status.RoleWitness {
			victims = append(victims, s.machines[m.Node[0]-'a'])
		}
	}
	s.rng.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	victims = victims[:f]
	sound := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(victims, m) })

	config := load.Config{
		Host: serviceName, Path: filepath.Join(t.TempDir(), "record"), Seed: seed, Patience: time.Minute, Dial: port{s.net, "", t.Context()}.Dial,
		Demand: func(string, time.Duration) float64 { return 1 },
	}
	for _, m := range sound {
		config.Gateways = append(config.Gateways, load.Gateway{Site: string(m.Site), URL: "http://" + m.Gateway})
	}
	run := testkit.Must(load.Start(t.Context(), config))
	finish := sync.OnceValue(run.Finish)
	defer func() { _ = finish() }()

	names := slices.Sorted(maps.Keys(lastingFaults))
	for i, victim := range victims {
		s.pause(10 * time.Second)
		name := names[(seed+uint64(i))%uint64(len(names))]
		s.note(victim.Name, "FAULT", name)
		lastingFaults[name](s, victim)
		if name == "unreadable index" { // Only a restart reads it.
			victim.stop()
			<-victim.stopped
			s.boot(victim)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	testkit.Check(t, run.AwaitWrites(ctx, 5))
	testkit.Polling{Every: time.Second, For: 10 * time.Minute}.Await(t, "full redundancy on sound machines", func() bool {
		service, _ := sound[0].operator.Status(t.Context(), serviceName)
		copies := 0
		for _, m := range service.Members {
			if m.Up && m.Voter && slices.Contains(sound, s.machines[m.Node[0]-'a']) && (m.Role == status.RolePrimary || m.Role == status.RoleBackup) {
				copies++
			}
		}
		return service.Redundant && copies > f
	})
	ctx, cancel = context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	testkit.Check(t, run.AwaitWrites(ctx, 100))
	testkit.Check(t, finish())
	testkit.Check(t, testkit.Must(check.File(t.Context(), config.Path, check.Options{})).Err())
}

// Any run of as many seeds as there are faults meets each of them.
func TestAServiceOutlivesFaultsThatAreNeverMended(t *testing.T) {
	if *alone {
		testkit.Bubble(t, func(t *testing.T) { runLastingStorm(t, *firstSeed) })
		return
	}
	first, name := max(*firstSeed, 1), t.Name()
	for seed := first; seed < first+max(*seeds, uint64(len(lastingFaults))); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			args := []string{"-test.run", name, "-test.timeout", hangTimeout, "-alone", "-seed", fmt.Sprint(seed)}
			output, err := exec.Command(os.Args[0], args...).CombinedOutput()
			if err != nil {
				t.Errorf("%v\n%s", err, output)
			}
		})
	}
}
