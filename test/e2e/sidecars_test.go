package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// recordsSidecar keeps its data at the same path as the app does.
func recordsSidecar(changes rig.Spec) rig.Spec {
	return rig.Spec{"sidecars": map[string]rig.Spec{apps.SplitRecords: rig.Spec{
		"image": images.Hostile, "state": "/data", "port": apps.RecordsPort,
		"command": []string{"/hostile", apps.SplitRecords, "--listen", fmt.Sprint(":", apps.RecordsPort)},
	}.With(changes)}}
}

func splitApp() rig.Spec {
	return rig.Hostile(apps.Split).With(rig.Spec{"state": []string{"/data", apps.SplitHeads}}).With(recordsSidecar(nil))
}

func exported(s *rig.Service) string {
	dir := filepath.Join(s.Cluster.T.TempDir(), "export")
	s.Cluster.Run("export", s.Name, dir)
	return dir
}

func TestOneCutCoversTwoDirectoriesAndASidecar(t *testing.T) {
	t.Parallel()
	for _, readers := range []string{"snapshot", "live"} {
		t.Run(readers, func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, threeSites())
			s := c.Deploy(splitApp().With(rig.Spec{"readers": readers, "consistency": "session"}), "--primary", "london")
			clients := s.Load(load.Config{Rate: 200, MaxInFlight: maxInFlight})
			clients.Writes(100)
			s.Await("a reader that answers", func(reported status.Service) bool {
				return reported.Member("paris-1").ReadsAnswered+reported.Member("rome-1").ReadsAnswered > 0
			})
			c.Must(c.PowerOff(t.Context(), "london-1"))
			clients.Writes(100)
			c.Must(c.Start(t.Context(), "london-1"))
			s.AwaitRedundant()
			c.Run("move", s.Name, "--primary", "london")
			clients.Writes(100)
			t.Log(clients.Check(check.Options{}).Summary)
			s.Expect("200", "rome-1", "GET /audit", "")
			s.Verify()
		})
	}
}

func TestASidecarIsCoveredByRestartsLogsAndBackups(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	expectFailure(c, deployArgs(c, splitApp().With(recordsSidecar(rig.Spec{"command": []string{"/hostile", apps.CrashesAtStart}}))),
		"the sidecar records exited with status", "[records] ")
	expectFailure(c, deployArgs(c, splitApp().With(rig.Spec{"port": 9999})), "speaks HTTP on port 8080")
	expectFailure(c, []string{"check", c.WriteSpec(splitApp())}, "has not passed all") // Nothing fails, without samples.
	s := c.Deploy(splitApp(), "--primary", "london")
	s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)

	s.Send("rome-1", "POST /faults/crash-sidecar", "")
	s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)
	if logs := string(c.Run("logs", s.Name)); strings.Count(logs, "primary   | [records] ") < 2 {
		t.Errorf("the logs do not show the sidecar's two starts:\n%s", logs)
	}
	if events := string(c.Run("events", s.Name)); !strings.Contains(events, "the sidecar records exited with status 1") {
		t.Errorf("the events do not name the sidecar:\n%s", events)
	}

	file := filepath.Join(t.TempDir(), "split.backup")
	c.Run("backup", s.Name, file)
	expectFailure(c, []string{"restore", file, "--name", "twin", "--spec", c.WriteSpec(rig.Hostile("cached"))}, "records:/data")
	c.Run("restore", file, "--name", "twin", "--public")
	imported := c.Deploy(splitApp().With(rig.Spec{"name": "imported"}), "--import", exported(s))
	for _, copied := range []*rig.Service{{Cluster: c, Name: "twin"}, imported} {
		copied.Expect("200", "paris-1", "GET /audit", "")
		if count := countBookings(copied, "paris-1", 1); count != 2 {
			t.Errorf("%s has %d bookings", copied.Name, count)
		}
	}
}

func TestReleasesAddDirectoriesAndGiveThemUpOnlyByForce(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	single := rig.Hostile("renames")
	s := c.Deploy(single)
	clients := s.Load(load.Config{Rate: 200, MaxInFlight: maxInFlight})
	clients.Writes(50)

	broken := single.With(recordsSidecar(rig.Spec{"command": []string{"/hostile", apps.CrashesAtStart}}))
	expectFailure(c, deployArgs(c, broken, "--skip-rehearsal"), "the sidecar records exited")
	clients.Writes(50)
	c.Deploy(single.With(recordsSidecar(nil)))
	clients.Writes(50)
	expectFailure(c, []string{"rollback", s.Name}, "records:/data", "--force")
	renamed := single.With(recordsSidecar(rig.Spec{"state": "/other"}))
	expectFailure(c, deployArgs(c, renamed), "records:/data", "--force")
	c.Deploy(renamed, "--force")
	c.Run("rollback", s.Name, "--force")
	clients.Writes(50)
	c.Run("rollback", s.Name, "--to", "1", "--force")
	clients.Writes(50)
	t.Log(clients.Check(check.Options{}).Summary)
	s.Verify()
	dir := exported(s)
	for _, name := range []string{"app/data/counters/0", "sidecars/records/data/records", "sidecars/records/other"} {
		if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
			t.Error(err)
		}
	}
}

func TestWhatContainersWriteAsTheyStopIsSaved(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	graceful := splitApp() // with the default grace
	s := c.Deploy(graceful, "--primary", "london")
	expectFarewells := func(after string, want int) {
		t.Helper()
		dir := exported(s)
		for _, state := range []string{"app/data", "sidecars/records/data"} {
			text, err := os.ReadFile(filepath.Join(dir, state, apps.Farewells))
			if got := strings.Count(string(text), "\n"); got < want {
				t.Errorf("after %s, %s has %d farewells and not %d (%v)", after, state, got, want, err)
			}
		}
	}
	clients := s.Load(load.Config{Rate: 200, MaxInFlight: maxInFlight})
	clients.Writes(50)
	c.Run("move", s.Name, "--primary", "paris")
	clients.Writes(50)
	expectFarewells("a move", 1)
	c.Deploy(graceful.WithEnv("A", "b"))
	clients.Writes(50)
	expectFarewells("a deploy", 2)
	t.Log(clients.Check(check.Options{}).Summary)

	c.Deploy(graceful.With(drowsy))
	s.Await("sleep", func(status.Service) bool { return countEvents(c.Events(s.Name), "asleep") > 0 })
	expectFarewells("another deploy and sleep", 4)
	s.Expect("200", "rome-1", "GET /audit", "")
	if events := c.Events(s.Name); countEvents(events, "app-failed") > 0 {
		t.Errorf("a planned stop counted as a failure: %v", events)
	}
}

// The service deploys and serves. Only after a kill does its database need a recovery, which each restart of all begins again.
func TestSidecarsStartAfterAFailover(t *testing.T) {
	t.Parallel()
	for name, recovery := range map[string]string{"control": "0s", "the database recovers for 2s": "2s"} {
		t.Run(name, func(t *testing.T) {
			c := opsUp(t)
			s := c.Deploy(opsSpec(rig.Spec{"sidecars": map[string]rig.Spec{
				"db":   {"image": opsImage, "command": []string{"/notes", "db"}, "state": "/data", "port": 7001, "env": map[string]string{"RECOVERY": recovery}},
				"pool": {"image": opsImage, "command": []string{"/notes", "pool"}, "port": 7002},
			}}), "--primary", "london")
			primary, backup, _ := opsRoles(s)
			opsNote(s, primary, "before")
			c.Must(c.Kill(t.Context(), primary))
			c.Must(c.Start(t.Context(), primary))
			if !opsWithin(70*time.Second, func() bool { return s.Send(backup, "GET /notes", "").Status == 200 }) {
				t.Errorf("the service is still down after 70 s:\n%s", c.Run("status", s.Name))
			}
		})
	}
}

// Nothing waits for a worker, so the app is healthy before the worker exits.
func TestADatabaseRecoversThoughAWorkerExitsOnceTheAppIsHealthy(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := c.Deploy(opsSpec(rig.Spec{"sidecars": map[string]rig.Spec{
		"db":     {"image": opsImage, "command": []string{"/notes", "db"}, "state": "/data", "port": 7001, "env": map[string]string{"RECOVERY": "4s"}},
		"worker": {"image": opsImage, "command": []string{"/notes", "worker"}},
	}}), "--primary", "london")
	works := func() error {
		if logs, err := c.Try("logs", s.Name); err != nil || !strings.Contains(string(logs), "the db serves") {
			return fmt.Errorf("the logs are (%w):\n%s", err, logs)
		}
		return nil
	}
	c.Eventually("the worker to work", works)
	primary, backup, _ := opsRoles(s)
	opsNote(s, primary, "before")
	c.Must(c.Kill(t.Context(), primary))
	c.Eventually("the worker to work after the failover", works)
	if notes := opsNotes(s, backup); len(notes) != 1 {
		t.Errorf("the notes are %q", notes)
	}
}

func TestAReleaseHidesNoDataUnderADirectoryThatIsALink(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	spec := c.Extended(stateFiler(), map[string]string{"alias -> /data": ""})
	s := c.Deploy(spec, "--primary", "london")
	s.Expect("200", "paris-1", "PUT /files/a", "saved")
	_, err := c.Try("deploy", c.WriteSpec(spec.With(rig.Spec{"state": []string{"/data", "/alias"}})))
	stateExpectFile(t, s, "after the deploy", "a", "saved")
	if err == nil || !strings.Contains(err.Error(), "/data and /alias overlap") {
		t.Errorf("the deploy returned %v", err)
	}
}
