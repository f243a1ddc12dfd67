package e2e_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/backup/backuptest"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func TestABackupUnderLoadIsRestoredAsANewIncarnation(t *testing.T) {
	t.Parallel()
	const password = "correct-horse-battery"
	c := rig.Up(t, threeSites())
	c.Env = backuptest.Store(t)
	first := rig.Hostile("journal").With(rig.Spec{"hosts": []string{"shop.example"}}).WithEnv(apps.EnvSchema, "1")
	s := c.Deploy(first, "--import", faults.ColdState(t, 40<<20))
	withStdin(c, "PASSWORD="+password, deployArgs(c, c.Rebuilt(first, "second").WithEnv(apps.EnvSchema, "2"), "--secrets", "-")...)
	running, original := runningRelease(s, "rome-1"), s.AwaitRedundant().Incarnation
	booked := s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "k")

	clients := s.Load(load.Config{Rate: 300, MaxInFlight: maxInFlight})
	clients.Writes(100)
	before, file := countBookings(s, "rome-1", 1), filepath.Join(t.TempDir(), "shop.backup")
	var saved struct{ Location string }
	c.Must(c.TryJSON(&saved, "backup", s.Name, backuptest.Bucket+"/daily/"))
	c.Run("backup", s.Name, file)
	clients.Writes(100)
	t.Log(clients.Check(check.Options{}).Summary)
	c.Run("restore", saved.Location, "--check")
	late := s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "late")

	expectFailure(c, []string{"restore", file}, "--secrets", "PASSWORD")
	secrets := filepath.Join(t.TempDir(), "secrets")
	c.Must(os.WriteFile(secrets, []byte("PASSWORD="+password), 0o600))
	expectFailure(c, []string{"restore", file, "--secrets", secrets}, "delete it first")
	c.Run("restore", file, "--secrets", secrets, "--name", "twin", "--public")
	(&rig.Service{Cluster: c, Name: "twin"}).Expect("200", "paris-1", "GET /audit", "")
	c.Run("delete", "twin", "--yes")
	c.Run("delete", s.Name, "--yes")
	awaitNoTrace(c)

	whole, err := os.ReadFile(file)
	c.Must(err)
	flipped := bytes.Clone(whole)
	flipped[len(whole)*9/10] ^= 1
	for _, damaged := range [][]byte{flipped, whole[:len(whole)-100]} {
		c.Must(os.WriteFile(file, damaged, 0o600))
		expectFailure(c, []string{"restore", file, "--check"}, "damaged")
		expectFailure(c, []string{"restore", file, "--secrets", secrets}, "damaged")
		awaitNoTrace(c)
	}

	var restored admin.Deployed
	c.Must(c.TryJSON(&restored, "restore", saved.Location, "--secrets", secrets))
	if after := countBookings(s, "paris-1", 1); after < before || restored.Incarnation <= original || runningRelease(s, "paris-1") != running {
		t.Errorf("%d of %d bookings were restored, as %+v", after, before, restored)
	}
	// The session is from after the backup, so it must count as absent and not as ahead.
	session := late.Header.Get("Driftwell-Session")
	if again := s.Expect("201", "paris-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "k", "Driftwell-Session", session); again.Body != booked.Body {
		t.Error("a write that is in the backup ran again")
	}
	if again := s.Expect("201", "paris-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "late"); again.Body == late.Body {
		t.Error("a write that is not in the backup was replayed")
	}
	clients = s.Load(load.Config{Rate: 300, MaxInFlight: maxInFlight})
	clients.Writes(200)
	clients.Check(check.Options{})
	s.Expect("200", "paris-1", "GET /audit", "")
	s.Verify()
}

func TestABackupWaitsForARunningWrite(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s, file := c.Deploy(rig.Hostile("renames")), filepath.Join(t.TempDir(), "backup")
	book := func() rig.Answer {
		return s.Send("paris-1", "POST /stalls/1/bookings", aBooking, "Idempotency-Key", "k", "X-Fault", "dawdle")
	}
	booked := make(chan rig.Answer, 1)
	go func() { booked <- book() }()
	c.Eventually("the booking to be committed", func() error {
		if countBookings(s, "paris-1", 1) == 0 {
			return errors.New("there is none")
		}
		return nil
	})
	c.Run("backup", s.Name, file)
	first := <-booked
	c.Run("delete", s.Name, "--yes")
	c.Run("restore", file)
	if again := book(); again.Outcome() != "201" || again.Body != first.Body {
		t.Errorf("the retry got %s: %s", again.Outcome(), again.Body)
	}
}

// Each booking takes a second, and begins before the last has ended.
func TestABackupHoldsNoPartOfWritesThatOverlap(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s, file := c.Deploy(rig.Hostile("renames").With(rig.Spec{"readers": "none"})), filepath.Join(t.TempDir(), "backup")
	s.AwaitRedundant()
	book := func(key int, headers ...string) rig.Answer {
		return s.Send("paris-1", fmt.Sprintf("POST /stalls/%d/bookings", 1+key%2), aBooking, append(headers, "Idempotency-Key", fmt.Sprint("k", key))...)
	}
	var booking sync.WaitGroup
	saved, keys := make(chan error, 1), 0
	for ticks := time.Tick(250 * time.Millisecond); len(saved) == 0; <-ticks {
		key := keys
		booking.Go(func() { book(key, "X-Fault", "dawdle") })
		keys++
		if keys == 3 {
			go func() { _, err := c.Try("backup", s.Name, file); saved <- err }()
		}
	}
	booking.Wait()
	c.Must(<-saved)
	c.Run("delete", s.Name, "--yes")
	c.Run("restore", file)
	for key := range keys {
		if again := book(key); strings.Contains(again.Outcome(), "in-doubt") {
			t.Errorf("the retry of write %d of %d got %s", key, keys, again.Outcome())
		}
	}
}

func TestABackupThatLosesItsSourceLeavesNothing(t *testing.T) {
	t.Parallel()
	topology := threeSites()
	topology.LinkMbit = 100
	c := rig.Up(t, topology)
	// The command goes through the first node, which then has to fetch the snapshot from another.
	s, dir := c.Deploy(rig.Hostile("cached"), "--import", faults.ColdState(t, ballastBytes), "--primary", "london"), t.TempDir()
	var source status.MemberStatus
	for _, m := range s.AwaitRedundant().Members {
		if m.Role == status.RoleBackup {
			source = m
		}
	}
	args, ended := []string{"backup", s.Name, dir + "/"}, make(chan error, 1)
	go func() { _, err := c.Try(args...); ended <- err }()
	c.Eventually("part of a backup", func() error {
		drafts, _ := os.ReadDir(dir)
		for _, draft := range drafts {
			if info, err := draft.Info(); err == nil && info.Size() > 0 {
				return nil
			}
		}
		return fmt.Errorf("the directory has %v", drafts)
	})
	c.Must(c.Kill(t.Context(), string(source.Node)))
	err := <-ended
	if left, _ := os.ReadDir(dir); err == nil || len(left) > 0 {
		t.Fatalf("the backup returned %v, and left %v", err, left)
	}
	var saved struct{ Location string }
	c.Must(c.TryJSON(&saved, args...))
	c.Run("restore", saved.Location, "--check")
}

// Some services are never quiet, so to refuse them would leave them with no backup at all.
func TestAServiceThatIsNeverQuietIsBackedUpAndExportedAndBothSaySo(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	var commands sync.WaitGroup
	for _, command := range []string{"backup", "export"} {
		s := c.Deploy(rig.Hostile("journal").With(rig.Spec{"name": command}))
		openShell(c, s.Name).expect("write /data/half done", "written")
		commands.Go(func() {
			out, err := c.Command(t.Context(), command, s.Name, filepath.Join(t.TempDir(), command)).CombinedOutput()
			if err != nil || !bytes.Contains(out, []byte("may hold part of one")) {
				t.Errorf("%s: %v: %s", command, err, out)
			}
		})
	}
	commands.Wait()
}
