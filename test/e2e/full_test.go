package e2e_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

// On a full disk an app can replace its pid file, since the old one frees what the new one needs.
// A state goes past its quota by whatever was cached, so there the app can make no file, and never starts again.
func TestKioskPastItsQuotaWakesAndTakesADelete(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := kioskPastQuota(c, rig.Spec{"sleep": "3s"})
	c.Eventually("sleep", func() error {
		for _, e := range c.Events(s.Name) {
			if e.Kind == "asleep" {
				return nil
			}
		}
		return fmt.Errorf("it is awake")
	})
	if answer := s.Send("london-1", "DELETE /files/report", ""); answer.Outcome() != "200" {
		t.Fatalf("the DELETE that would make room got %s: %s\n%s", answer.Outcome(), answer.Body, c.Run("status", s.Name))
	}
	s.Expect("200", "london-1", "GET /files/note", "")
}

// On a full disk of its own, this app would be told ENOSPC at each start, and would go on serving.
func TestAFullServiceSurvivesRestarts(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	spec := stateFiler().With(rig.Spec{"resources": map[string]any{"disk": "64MiB"}})
	s := c.Deploy(spec, "--primary", "london")
	s.Expect("200", "paris-1", "PUT /files/a", "saved")
	spec = spec.WithEnv("FILL", "yes")
	c.Deploy(spec)
	for move := range 40 {
		time.Sleep(500 * time.Millisecond)
		var reported status.Service
		c.Must(c.TryJSON(&reported, "status", s.Name))
		answer := s.Send("paris-1", "GET /files/a", "")
		t.Logf("after %d moves the state has %d MiB, and a read gets %s", move, reported.StateBytes>>20, answer.Outcome())
		if answer.Status != 200 {
			t.Error("the service no longer answers")
			break
		}
		if _, err := c.Try("move", s.Name, "--primary", stateSiteOf(nodeWithRole(s, status.RoleBackup))); err != nil {
			t.Log(err)
		}
	}
	if t.Failed() {
		events := c.Events(s.Name)
		for _, e := range events[len(events)-6:] {
			t.Log(e.Node, e.Kind, e.Message)
		}
		roomy := c.WriteSpec(stateFiler().With(rig.Spec{"resources": map[string]any{"disk": "1GiB"}})) // and with no job
		for _, command := range [][]string{{"backup", s.Name, filepath.Join(t.TempDir(), "backup")}, {"deploy", roomy}, {"deploy", roomy, "--skip-rehearsal", "--force"}} {
			_, err := c.Try(command...)
			t.Log(command[0], ": ", err)
		}
	}
}

// The ledger forgets only in a cut that records a write, and a full disk lets no write in.
func TestWritesResumeOnceTheSavedAnswersThatFilledTheDisksHaveExpired(t *testing.T) {
	t.Parallel()
	topology := threeSites()
	for i := range topology.Sites {
		topology.Sites[i].Disk = "600MiB"
	}
	c := rig.Up(t, topology)
	spec := tillSpec().With(rig.Spec{"idempotency": rig.Spec{"answers": "30s"}})
	delete(spec, "reads") // "Whatever matches nothing is a write, which is always safe."
	s := c.Deploy(spec, "--primary", "london")
	// The first answers expire after 38 s. Until then, any room that a checkpoint gives back is filled again.
	began, served, pictures := time.Now(), time.Now(), 0
	for time.Since(served) < 70*time.Second {
		if s.Send("london-1", "GET /picture", "").Status != http.StatusOK {
			time.Sleep(100 * time.Millisecond)
		} else if served, pictures = time.Now(), pictures+1; served.Sub(began) > 38*time.Second {
			return
		}
	}
	t.Errorf("%d pictures were fetched. The state is empty and their answers have expired, but a write still gets %s%s",
		pictures, s.Send("london-1", "POST /order?name=a", "").Body, c.Run("status", s.Name))
}

func TestKioskPastItsQuotaCanBeDeployed(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	withDisk := func(s *rig.Service, size string) rig.Spec {
		return s.Spec.With(rig.Spec{"resources": rig.Spec{"disk": size}})
	}
	s := c.Deploy(kioskPastQuota(c, nil).Spec.WithEnv("BUILD", "2"))
	s.Expect("503 full", "london-1", "PUT /files/other", "refused")
	expectFailure(c, deployArgs(c, withDisk(s, "32MiB")), "more than resources.disk would allow")
	s = c.Deploy(withDisk(s, "1GiB"))
	s.Expect("200", "london-1", "PUT /files/other", "saved")
}

// The state fits the lower quota when the release is accepted, and no longer when it would commit.
func TestAQuotaIsNotLoweredBelowAStateThatHasGrownMeanwhile(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("journal"), "--primary", "london")
	next := s.Spec.With(rig.Spec{"resources": rig.Spec{"disk": "2MiB"}}).WithEnv(apps.EnvSchema, "2", apps.EnvMigrationBytes, "3000000")
	expectFailure(c, deployArgs(c, next, "--skip-rehearsal"), "release 1 goes on")
	s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)
}

func TestKioskPastItsQuotaSavesWhatItWritesAsItStops(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := kioskPastQuota(c, rig.Spec{"stop_grace": "20s"})
	c.Run("move", s.Name, "--primary", "paris")
	s.Expect("200", "london-1", "GET /files/farewell", "")
}
