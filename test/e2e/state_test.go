package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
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

func TestAWrongStateLosesNothingAndItsCorrectionMovesTheData(t *testing.T) {
	t.Parallel()
	for _, spec := range []rig.Spec{rig.Quaystall(), rig.Hostile("mmap"), rig.Hostile("renames")} {
		t.Run(spec["name"].(string), func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, threeSites())
			s := c.Deploy(spec.With(wrongState), "--primary", "london")
			s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)
			c.Run("move", s.Name, "--primary", "paris")
			if count := countBookings(s, "rome-1", 1); count != 1 {
				t.Errorf("a move left %d bookings", count)
			}
			expectRefusal(c, deployArgs(c, c.Rebuilt(s.Spec, "2")), "/data/", "--force")
			s = c.Deploy(c.Rebuilt(spec, "2"))
			s.Expect("201", "rome-1", "POST /stalls/1/bookings", aBooking)
			if count := countBookings(s, "rome-1", 1); count != 2 {
				t.Errorf("with the right `state` there are %d bookings", count)
			}
		})
	}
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
		{silent, []string{"--primary", "london"}, "only what is under `state`; `driftwell check"},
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

func TestDataOutsideTheStateOutlastsSleep(t *testing.T) {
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
			reported := s.Await("sleep", func(r status.Service) bool { return r.Asleep })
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

func TestASidecarThatIgnoresItsDataIsRefusedThoughTheAppFindsItsOwn(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	dbImage := c.Rebuilt(drawerSpec(), "db")["image"]
	storingIn := func(name string) rig.Spec {
		db := rig.Spec{
			"image": dbImage, "state": "/db", "port": 9000,
			"env": map[string]string{"SETTINGS": name, "ADDRESS": ":9000"},
		}
		return drawerSpec().With(rig.Spec{"state": "/data", "sidecars": rig.Spec{"db": db}}).WithEnv("SETTINGS", "/data/key")
	}
	c.Deploy(storingIn("/db/table"), "--primary", "london")
	expectRefusal(c, deployArgs(c, storingIn("/db18/table")), "without looking at the existing data", "db:/db")
	c.Deploy(storingIn("/db/table").WithEnv("VERSION", "2"))
}
