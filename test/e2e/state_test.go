package e2e_test

import (
	"bufio"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/browser"
	"github.com/driftwell/driftwell/test/rig"
)

var wrongState = rig.Spec{"state": "/dta"}

// expectRefusal runs a command that must fail, and say all of some things.
func expectRefusal(c *rig.Cluster, args []string, says ...string) {
	c.T.Helper()
	_, err := c.Try(args...)
	for _, text := range says {
		if err == nil || !strings.Contains(err.Error(), text) {
			c.T.Errorf("%v: got %v, want an error that says %q", args, err, text)
		}
	}
}

// awaitSleepOfOthers returns once a service that is deployed now has fallen asleep twice. By
// then any other with the same `sleep` has had its chance.
func awaitSleepOfOthers(c *rig.Cluster) {
	c.T.Helper()
	other := c.Deploy(rig.Quaystall().With(drowsy).With(rig.Spec{"name": "other"}))
	for range 2 {
		other.Expect("201", "london-1", "POST /stalls/1/bookings", aBooking)
		other.Await("sleep", func(s status.Service) bool { return s.Asleep })
	}
}

func TestAWrongStateIsNoticedAndItsDataIsNotMovedAway(t *testing.T) {
	t.Parallel()
	for _, spec := range []rig.Spec{rig.Quaystall(), rig.Hostile("mmap"), rig.Hostile("renames")} {
		t.Run(spec["name"].(string), func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome", "dublin"))
			s := c.Deploy(spec.With(wrongState).With(drowsy), "--primary", "london")
			s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)

			expectRefusal(c, []string{"move", s.Name, "--primary", "paris"}, "/data/", "`state: /dta`", "--force")
			seen := s.Await("a status", func(status.Service) bool { return true })
			if seen.Redundant || seen.Problem == "" || len(seen.Warnings) != 1 || len(seen.UnreplicatedFiles) == 0 {
				t.Errorf("the status is %+v", seen)
			}
			if text := string(c.Run("status", s.Name)); !strings.Contains(text, "nothing under `state: /dta`") {
				t.Errorf("the status reads:\n%s", text)
			}
			awaitSleepOfOthers(c)
			expectRefusal(c, []string{"node", "drain", "london-1"}, s.Name+" stays", "--force")
			if events := c.Events(s.Name); countEvents(events, statecheck.EventOutside) != 1 || countBookings(s, "paris-1", 1) != 1 {
				t.Errorf("the booking is gone, or the tenant was not told once: %v", events)
			}

			c.Run("move", s.Name, "--primary", "paris", "--force")
			if primary := s.Primary(); primary != "paris-1" {
				t.Errorf("after a forced move the primary is %s", primary)
			}
			// The correction needs no force, since the state holds nothing to ignore.
			s = c.Deploy(spec)
			s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)
			s.AwaitRedundant()
			c.Run("move", s.Name, "--primary", "rome")
			if count := countBookings(s, "rome-1", 1); count != 1 {
				t.Errorf("with the right `state`, a move left %d bookings", count)
			}
		})
	}
}

func TestThePlannerAndTheDashboardHeedAWrongState(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, eastAndWest())
	f := deployFollowed(c, wrongState)
	f.clients.Writes(10)
	f.crowd.Store("west1")
	f.awaitWaiting(placement.AddCopy, "nothing under `state: /dta`")

	tab := browser.Open(t, strings.Replace(dashboardLink(t, c), "#/", "#/"+f.Name, 1))
	tab.Await("#heading .pill", "outside `state`")
	tab.Await("#heading .warning", "not replicated")
	tab.Await("#events .bad b", statecheck.EventOutside)
	tab.Keep("wrong-state")
	if primary := f.Primary(); primary != "east1-1" {
		t.Errorf("the primary has moved to %s", primary)
	}
	c.Must(f.clients.Finish())
}

func TestFilesThatAnAppMayLoseRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	litter := []string{"/tmp/upload", "/run/app.sock.info", "/var/log/app/access", "/app/access.log", "/app/app.pid", "/app/var/cache/page", "/root/.cache/x"}
	s := c.Deploy(rig.Hostile("journal").WithEnv(apps.EnvLitter, strings.Join(litter, ":")), "--primary", "london")
	s.Expect("200", "rome-1", "POST /echo", "")
	c.Run("move", s.Name, "--primary", "paris")

	// No other file holds up an operator's move, in an app whose writes reach its state.
	s = c.Deploy(s.Spec.WithEnv(apps.EnvLitter, "/app/thumbnails/1"))
	s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)
	c.Run("move", s.Name, "--primary", "london")
	if events := c.Events(s.Name); countEvents(events, statecheck.EventOutside) > 0 {
		t.Errorf("there was a false alarm: %v", events)
	}

	// If its first writes do not, the alarm lasts only until one does.
	s.Expect("200", "rome-1", "POST /echo", "")
	c.Eventually("an alarm", func() error {
		if s.Expect("200", "rome-1", "POST /echo", ""); countEvents(c.Events(s.Name), statecheck.EventOutside) == 0 {
			return fmt.Errorf("there is no event %s", statecheck.EventOutside)
		}
		return nil
	})
	s.Await("the alarm to end", func(seen status.Service) bool {
		s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)
		// Nothing tells such a file from data, so there is still a word about it.
		return seen.Redundant && len(seen.UnreplicatedFiles) == 0 && len(seen.Warnings) == 1 && strings.Contains(seen.Warnings[0], "the app has changed /app/thumbnails/1,")
	})
}

func TestAReleaseThatIgnoresTheStateIsRefusedUnlessForced(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	s := c.Deploy(rig.Hostile("journal").With(rig.Spec{"scratch": []string{"var/cache"}}))
	s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)

	elsewhere := rig.Spec{"command": []string{"/hostile", "journal", "--data", "/dta"}}
	for _, mistake := range []rig.Spec{wrongState, elsewhere} {
		for _, flags := range [][]string{nil, {"--skip-rehearsal"}} {
			expectRefusal(c, slices.Concat([]string{"deploy", c.WriteSpec(s.Spec.With(mistake))}, flags), "existing data", "release 1 goes on", "--force")
			if count := countBookings(s, "rome-1", 1); count != 1 {
				t.Fatalf("after a refused deploy there are %d bookings", count)
			}
		}
	}
	// The data may appear at another path, if the app follows it.
	c.Deploy(s.Spec.With(wrongState).With(elsewhere))
	if count := countBookings(s, "rome-1", 1); count != 1 {
		t.Errorf("at the new path there are %d bookings", count)
	}
	c.Deploy(s.Spec.With(elsewhere), "--force")
	if count := countBookings(s, "rome-1", 1); count != 0 {
		t.Errorf("the forced release shows %d bookings", count)
	}
}

func TestADeploySaysWhatItCannotCheckAndRefusesWhatItCan(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(4*time.Millisecond, "london", "paris", "rome"))
	wrongPort := c.WriteSpec(rig.Quaystall().With(rig.Spec{"port": 8000}))
	expectRefusal(c, []string{"deploy", wrongPort}, "speaks HTTP on port 8080")

	silent := rig.Quaystall()
	delete(silent, "readers")
	for _, tc := range []struct {
		spec  rig.Spec
		flags []string
		says  string
	}{
		{silent, []string{"--primary", "london"}, "under /data is replicated; `driftwell check"},
		{silent.With(rig.Spec{"consistency": "session"}), nil, "With `readers: none` the primary answers every read"},
		{rig.Quaystall(), []string{"--primary", "paris"}, "`driftwell move quaystall --primary paris`"},
	} {
		out, err := c.Command(t.Context(), slices.Concat([]string{"deploy", c.WriteSpec(tc.spec)}, tc.flags)...).CombinedOutput()
		if err != nil || !strings.Contains(string(out), tc.says) {
			t.Errorf("deploying %v: %v, and it does not say %q:\n%s", tc.spec, err, tc.says, out)
		}
	}
	expectRefusal(c, []string{"deploy", wrongPort}, "speaks HTTP on port 8080", "goes on serving")
	expectRefusal(c, []string{"deploy", c.WriteSpec(silent), "--primary", "atlantis"}, `no site named "atlantis"`)
}

// The owner widens `state` to cover a second directory. The files then lie one level above where the
// app expects them, so it finds none of them and begins afresh. Only names that do not exist are looked up.
func TestKioskIsNotReleasedOnAnEmptyStoreWhenStateIsWidened(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	spec := kioskSpec("kiosk").With(rig.Spec{"state": "/srv/db"}).WithEnv("KIOSK_DIR", "/srv/db")
	s := c.Deploy(spec, "--primary", "london")
	s.Expect("200", "london-1", "PUT /files/note", "saved")
	if _, err := c.Try("deploy", c.WriteSpec(spec.With(rig.Spec{"state": "/elsewhere"}))); err == nil {
		t.Fatal("the control: a release that never looks at its state was accepted")
	}
	_, err := c.Try("deploy", c.WriteSpec(spec.With(rig.Spec{"state": "/srv"})))
	if answer := s.Send("london-1", "GET /files/note", ""); answer.Outcome() != "200" {
		t.Errorf("a saved write now gets %s, after a deploy without --force whose error was %v", answer.Outcome(), err)
	}
}

// Sleep, which comes by default after five idle minutes, erases acknowledged writes while `status` says that all is well.
func TestDataOutsideTheStateIsNoticed(t *testing.T) {
	t.Parallel()
	for name, env := range map[string][]string{
		"control":                         {"NOTES", "/srv/notes"},
		"in a directory named tmp":        {"NOTES", "/tmp/notes"},
		"beside one file under the state": {"NOTES", "/srv/notes", "AUDIT", "/data/last-write"},
		"in tmp and beside such a file":   {"NOTES", "/tmp/notes", "AUDIT", "/data/last-write"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := opsUp(t)
			s := c.Deploy(opsSpec(rig.Spec{"sleep": "3s"}).WithEnv(env...), "--primary", "london")
			for i := range 3 {
				time.Sleep(time.Second)
				opsNote(s, "london-1", fmt.Sprint("note-", i))
			}
			reported := s.Await("sleep or a warning", func(r status.Service) bool { return r.Asleep || len(r.Warnings) > 0 })
			if notes := opsNotes(s, "london-1"); len(notes) != 3 {
				t.Errorf("%d of 3 acknowledged writes are left after sleep, with redundant = %v and the warnings %q", len(notes), reported.Redundant, reported.Warnings)
			}
		})
	}
}

// The app looks for its files, finds none, and begins afresh.
func TestKioskIsNotReleasedOnAnEmptyStoreWhenItLooksInTheWrongPlace(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk"), "--primary", "london")
	s.Expect("200", "london-1", "PUT /files/note", "saved")
	moved := s.Spec.With(rig.Spec{"state": "/srv"})
	expectRefusal(c, deployArgs(c, moved.WithEnv("KIOSK_DIR", "/srv/data")), "without looking at the existing data")
	s = c.Deploy(moved.WithEnv("KIOSK_DIR", "/srv"))
	expectRefusal(c, deployArgs(c, moved.WithEnv("KIOSK_DIR", "/srv/new")), "without looking at the existing data")
	s.Expect("200", "london-1", "GET /files/note", "")
}

func TestAnAppThatLittersSleepsOnceItsSpecSaysSo(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("journal").With(drowsy).WithEnv(apps.EnvLitter, "/tmp/upload:/var/log/app/access"), "--primary", "london")
	s.Expect("201", "london-1", "POST /stalls/1/bookings", aBooking)
	s.Await("a warning", func(seen status.Service) bool {
		return len(seen.Warnings) == 1 && strings.Contains(seen.Warnings[0], "/tmp/upload")
	})

	s = c.Deploy(s.Spec.With(rig.Spec{"state": []string{"/data", "/tmp", "/var/log"}, "scratch": []string{"/var/log/app"}}))
	s.Expect("201", "london-1", "POST /stalls/1/bookings", aBooking)
	s.Await("sleep", func(seen status.Service) bool { return seen.Asleep && len(seen.Warnings) == 0 })
	if count := countBookings(s, "london-1", 1); count != 2 {
		t.Errorf("there are %d bookings", count)
	}
}

func TestACommandSaysThatItErasesFilesOutsideTheState(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("journal").WithEnv(apps.EnvLitter, "/srv/notes"), "--primary", "london")
	expectWarning := func(args ...string) {
		s.Expect("201", "london-1", "POST /stalls/1/bookings", aBooking)
		s.Await("a warning", func(seen status.Service) bool { return strings.Contains(fmt.Sprint(seen.Warnings), "/srv/notes") })
		// A drain cannot finish, with no node to spare, and need only begin.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		cmd := c.Command(ctx, args...)
		lines := bufio.NewScanner(testkit.Must(cmd.StderrPipe()))
		c.Must(cmd.Start())
		warned := false
		for lines.Scan() {
			warned = warned || strings.Contains(lines.Text(), "/srv/notes") && strings.Contains(lines.Text(), "erases")
			if args[0] == "node" {
				cancel()
			}
		}
		if err := cmd.Wait(); !warned || err != nil && ctx.Err() == nil {
			t.Errorf("%s: warned = %v, and ended with %v", args[0], warned, err)
		}
	}
	expectWarning(deployArgs(c, s.Spec.WithEnv("NUMBER", "2"))...)
	expectWarning("rollback", s.Name)
	expectWarning("move", s.Name, "--primary", "paris")
	expectWarning("node", "drain", "paris-1")
}

func TestFilesOutsideTheStateAreNoticedThoughAllWritesComeByWebSocket(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("journal").With(drowsy).WithEnv(apps.EnvLitter, "/srv/notes"), "--primary", "london")
	socket, _, err := websocket.Dial(t.Context(), c.Gateway("london-1")+"/live/socket", &websocket.DialOptions{Host: s.Name})
	c.Must(err)
	c.Must(socket.CloseNow())
	if seen := s.Await("sleep or a warning", func(seen status.Service) bool { return seen.Asleep || len(seen.Warnings) > 0 }); seen.Asleep {
		t.Error("it fell asleep, which erased the file")
	}
}
