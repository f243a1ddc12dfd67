package e2e_test

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func TestAnIdleAppDozesAndItsNextRequestNeedsNoStart(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(10*time.Millisecond, "london", "paris", "dublin"))
	service := c.Deploy(rig.Quaystall().With(rig.Spec{"sleep": "10s", "readers": "none"}), "--primary", "london")
	processes := func() (pids []int) {
		for _, node := range c.Nodes() {
			pids = append(pids, node.ContainerPids...)
		}
		return pids
	}
	awaitDoze := func() []int {
		c.Eventually("the app to doze", func() error {
			if !service.AwaitRedundant().Dozing {
				return errors.New("it does not")
			}
			return nil
		})
		return processes()
	}
	dozing := awaitDoze()
	service.Verify()
	service.Expect("201", "paris-1", "POST /stalls/1/bookings", aBooking)
	if serving := processes(); len(dozing) == 0 || !slices.Equal(serving, dozing) {
		t.Errorf("the app dozed with the processes %v, and serves with %v", dozing, serving)
	}

	awaitDoze()
	c.Must(c.Stop(t.Context(), "london"))
	if stall := service.Expect("200", "paris-1", "GET /stalls/1", ""); !strings.Contains(stall.Body, "Ada") {
		t.Errorf("the booking is not in %s", stall.Body)
	}
	c.Must(c.Start(t.Context(), "london"))
	service.AwaitRedundant()
	service.Verify()
	c.Run("delete", service.Name, "--yes")
}

func TestATenantsAppDozesWithItsSidecarAndKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	declared := splitApp().With(rig.Spec{"sleep": "10s", "readers": "live", "outbound": true})
	s := c.Tenant("owner").Deploy(declared, "--primary", "london")
	asleep := s.Await("sleep", func(seen status.Service) bool { return seen.Asleep })
	dozing := s.Await("a doze", func(seen status.Service) bool { return seen.Dozing })
	if dozing.Version != asleep.Version {
		t.Errorf("it fell asleep at version %d, and dozes at %d", asleep.Version, dozing.Version)
	}
	clients := s.Load(load.Config{Rate: 100, MaxInFlight: maxInFlight})
	clients.Writes(60)
	c.Run("move", s.Name, "--primary", "paris")
	clients.Writes(60)
	t.Log(clients.Check(check.Options{}).Summary)
	if events := c.Events(s.Name); countEvents(events, "app-failed") > 0 || countEvents(events, "dozing") == 0 {
		t.Errorf("the events are %v", events)
	}
}

// The app adds a note as it starts and as it stops, so the count shows which starts have been kept.
func TestADozersStartCountsOnceIfItServesAndOtherwiseNever(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(2*time.Millisecond, "london", "paris", "dublin"))
	owner := c.Tenant("owner")
	s := owner.Deploy(jotterSpec("notes").With(rig.Spec{
		"ports": []rig.Spec{{"name": "lines", "port": 7000, "hold": "sync"}},
		"sleep": "10s", "stop_grace": "1m", "scratch": []string{"/cache"},
	}).WithEnv("SYNC", "fsync", "AT_START", "add", "AT_STOP", "add"), "--primary", "london")
	s.AwaitRedundant()
	address := owner.At("dublin-1").Proxy(s.Name, "lines")
	expectAfterDoze := func(what string, befall func()) {
		before := testkit.Must(strconv.Atoi(addNote(c, address, "add")))
		s.Await("a doze", func(seen status.Service) bool { return seen.Dozing })
		befall()
		if after := addNote(c, address, "count"); after != strconv.Itoa(before+2) {
			t.Errorf("there were %d notes, and after a doze and %s there are %s", before, what, after)
		}
	}
	expectAfterDoze("a request", func() {})
	expectAfterDoze("a crash", func() { c.Must(c.Kill(t.Context(), "london-1")) })
	s.Await("a doze", func(seen status.Service) bool { return seen.Dozing })
	owner.Run("delete", s.Name, "--yes")
	awaitShelved(c, s.Name)
}
