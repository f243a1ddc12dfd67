package e2e_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var drowsy = rig.Spec{"sleep": "1s"}

// heldOpen lists what a node's process still has of a service: mounts and open files.
func heldOpen(node devcluster.Machine, service string) (held []string) {
	mounts, _ := os.ReadFile(fmt.Sprintf("/proc/%d/mounts", node.Pid)) // a node that is down has none
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.Pid))
	paths := strings.Fields(string(mounts))
	for _, file := range files {
		target, _ := os.Readlink(file) // it may have been closed meanwhile
		paths = append(paths, target)
	}
	for _, path := range paths {
		if strings.Contains(path, "/services/"+service) || strings.Contains(path, "/mounts/"+service) {
			held = append(held, path)
		}
	}
	return held
}

// awaitShelved waits until no node has a mount or a file of any service whose name begins so.
func awaitShelved(c *rig.Cluster, name string) {
	c.T.Helper()
	c.Eventually(name+" to be given up on every node", func() error {
		for _, node := range c.Nodes() {
			if held := heldOpen(node, name); len(held) > 0 {
				return fmt.Errorf("%s holds %v", node.Name, held)
			}
		}
		return nil
	})
}

func countEvents(events []event.Event, kind string) int {
	return len(slices.DeleteFunc(slices.Clone(events), func(e event.Event) bool { return e.Kind != kind }))
}

func TestAnIdleServiceSleepsAndWakes(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "dublin"))
	service := c.Deploy(rig.Quaystall().With(drowsy), "--primary", "london")
	first := service.Expect("201", "paris-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "one")
	awaitShelved(c, service.Name)
	for _, node := range c.Nodes() {
		if len(node.ContainerPids) > 0 {
			t.Errorf("%s still runs the processes %v", node.Name, node.ContainerPids)
		}
	}
	if status := service.AwaitRedundant(); !status.Asleep || status.Version == 0 || status.StateBytes == 0 {
		t.Errorf("the status of a sleeping service is %+v", status)
	}

	// An operator's commands work on it, and do not start its app.
	service.Verify()
	c.Run("export", service.Name, filepath.Join(t.TempDir(), "state"))
	c.Run("move", service.Name, "--primary", "dublin")
	if starts := countEvents(c.Events(service.Name), "primary-started"); starts > 2 {
		t.Errorf("the app was started %d times, and only a deploy and one request needed it", starts)
	}
	awaitShelved(c, service.Name)

	again := service.Expect("201", "london-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "one")
	if again.Body != first.Body || again.Header.Get("Idempotent-Replayed") != "true" {
		t.Errorf("a retry after the sleep got %q, and the first answer was %q", again.Body, first.Body)
	}
	if stall := service.Expect("200", "paris-1", "GET /stalls/1", ""); !strings.Contains(stall.Body, "Ada") {
		t.Errorf("the booking is not in %s", stall.Body)
	}
	awaitShelved(c, service.Name)
	c.Run("delete", service.Name, "--yes")
}

func TestAnAppWithBackgroundWorkStaysAwake(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "dublin"))
	services := c.DeployMany("london",
		rig.Quaystall().With(rig.Spec{"name": "watchful", "sleep": "never"}),
		rig.Hostile("slow").With(drowsy), // which writes in the background
		rig.Quaystall().With(drowsy))
	awaitShelved(c, "quaystall")
	c.Must(c.Kill(t.Context(), "london"))
	for _, service := range services[:2] {
		c.Eventually("the app to run at the next primary, with no request", func() error {
			status := service.Await("a primary", func(s status.Service) bool { return s.Primary.Node != "" && s.Primary.Site != "london" })
			for _, node := range c.Nodes() {
				if node.Name == string(status.Primary.Node) && slices.ContainsFunc(heldOpen(node, service.Name), isMount) {
					return nil
				}
			}
			return errors.New("it has no mount")
		})
	}
	services[2].Await("a primary that sleeps", func(s status.Service) bool { return s.Asleep && s.Primary.Site != "london" })
}

func TestSleepWaitsForAJobThatChangesNoFile(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "dublin"))
	patient := errandSpec().With(rig.Spec{"sleep": "2s"})
	services := c.DeployMany("london", patient.With(rig.Spec{"name": "compute"}), patient.With(rig.Spec{"name": "wait"}))
	for _, s := range services {
		s.Expect("200", "london-1", "POST /jobs/"+s.Name, "")
	}
	for _, s := range services {
		awaitShelved(c, s.Name)
		if _, err := os.Stat(filepath.Join(exported(s), "done")); err != nil {
			t.Errorf("the job %q did not reach its end: %v", s.Name, err)
		}
	}
}

func isMount(path string) bool { return strings.Contains(path, "/mounts/") }

func TestRotInASleepingCopyIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "dublin"))
	service := c.Deploy(rig.Quaystall().With(drowsy), "--primary", "london")
	service.Expect("201", "paris-1", "POST /stalls/1/bookings", aBooking)
	awaitShelved(c, service.Name)

	paths, err := filepath.Glob(filepath.Join(c.Nodes()[0].Dir, "services", "*", "volume", "blocks"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the primary's node holds %v: %v", paths, err)
	}
	var bits []int64
	for block := range int64(1000) {
		bits = append(bits, block*4096*8)
	}
	c.Must(faults.FlipBits(paths[0], bits...))
	c.Eventually("the damage to be found, with no request", func() error {
		if countEvents(c.Events(service.Name), "copy-damaged") == 0 {
			return errors.New("no event says so")
		}
		return nil
	})
	service.Verify()
	if stall := service.Expect("200", "london-1", "GET /stalls/1", ""); !strings.Contains(stall.Body, "Ada") {
		t.Errorf("the booking is not in %s", stall.Body)
	}
}

// The services get a request every second or two, so each is for ever falling
// asleep or waking when the next comes, and when a node is struck.
func TestSleepingAndWakingKeepEveryPromise(t *testing.T) {
	t.Parallel()
	const trickle, rush = 0.25, 60.0 // requests a second at each site
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))

	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "dublin"))
	live, session := rig.Spec{"readers": "live"}, rig.Spec{"consistency": "session"}
	specs := []rig.Spec{
		rig.Quaystall().With(live), rig.Hostile("mmap").With(live).With(session), rig.Hostile("cached").With(session),
		rig.Hostile("journal"), rig.Hostile("renames"), rig.Hostile("bolt"),
	}
	for i := range specs {
		specs[i] = specs[i].With(rig.Spec{"sleep": "1ms"})
	}
	services := c.DeployMany("london", specs...)
	var rushing atomic.Bool
	var loads []*rig.Load
	for _, service := range services {
		loads = append(loads, service.Load(load.Config{Seed: random.Uint64(), MaxInFlight: maxInFlight, Demand: func(string, time.Duration) float64 {
			if rushing.Load() {
				return rush
			}
			return trickle
		}}))
	}
	awaitSleeps := func(count int) {
		since := time.Now()
		c.Eventually("services to fall asleep", func() error {
			var events []event.Event
			c.Must(c.TryJSON(&events, "events", "--limit", "1000"))
			if n := countEvents(slices.DeleteFunc(events, func(e event.Event) bool { return e.Time.Before(since) }), "asleep"); n < count {
				return fmt.Errorf("only %d have", n)
			}
			return nil
		})
	}

	nemesis := faults.New(services[0], loads[0], seed)
	for _, fault := range []faults.Fault{faults.PowerLoss, faults.Pause, faults.Isolate, faults.Kill, faults.Restart} {
		awaitSleeps(6)
		blow := nemesis.Strike(fault, services[random.IntN(len(services))].Primary())
		awaitSleeps(4)
		blow.Mend()
		for _, service := range services {
			service.AwaitRedundant()
		}
	}
	rushing.Store(true)
	for _, clients := range loads {
		clients.Writes(120)
	}
	rushing.Store(false)
	for i, clients := range loads {
		clients.Check(check.Options{})
		services[i].Verify()
	}
}
