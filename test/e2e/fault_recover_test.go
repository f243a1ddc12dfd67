package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// trio deploys Quaystall with its primary at london-1, a backup at paris-1 and a witness at rome-1.
func trio(t *testing.T) (*rig.Cluster, *rig.Service) {
	topology := rig.Sites(20*time.Millisecond, "london", "paris", "rome")
	topology.RTTMillis["london"]["paris"] = 2
	c := rig.UpWith(t, devcluster.Options{Topology: topology, Extra: devcluster.Extra{Flags: []string{"--request-deadline", "3s"}}})
	s := c.Deploy(rig.Quaystall(), "--primary", "london")
	// On a busy machine the first round trips may be measured too long for paris to seem nearer.
	if s.AwaitRedundant().Member("paris-1").Role != status.RoleBackup {
		c.Run("copy", "add", s.Name, "--site", "paris")
		c.Run("copy", "remove", s.Name, "--site", "rome")
	}
	s.Await("a backup at paris", func(reported status.Service) bool {
		return slices.ContainsFunc(reported.Members, func(m status.MemberStatus) bool { return m.Site == "paris" && m.Role == status.RoleBackup })
	})
	return c, s
}

// book makes a booking with its key, through whatever refusals there are.
func book(s *rig.Service, node string, stall int, key string) (answer rig.Answer) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually("a booking", func() error {
		if answer = s.Send(node, fmt.Sprintf("POST /stalls/%d/bookings", stall), aBooking, "Idempotency-Key", key); answer.Status != 201 {
			return fmt.Errorf("%s: %s", answer.Outcome(), answer.Body)
		}
		return nil
	})
	return answer
}

// awaitStuck demands that the service refuses, says why, and is not recovered without a yes.
func awaitStuck(s *rig.Service, at string, why ...string) (plan operator.Recovery) {
	c := s.Cluster
	c.T.Helper()
	s.Await("the reason", func(status status.Service) bool {
		return !status.Redundant && strings.Contains(status.Problem, "driftwell recover") &&
			!slices.ContainsFunc(why, func(word string) bool { return !strings.Contains(status.Problem, word) })
	})
	s.Expect("503 unavailable", at, "POST /stalls/9/bookings", aBooking)
	s.Expect("503 unavailable", at, "GET /stalls/1", "")
	c.Eventually("a plan", func() error { return c.TryJSON(&plan, "recover", s.Name, "--dry-run") })
	if _, err := c.Try("recover", s.Name); err == nil || !strings.Contains(err.Error(), "lost for good") || !strings.Contains(err.Error(), "--yes") {
		c.T.Fatalf("recover without a yes: %v", err)
	}
	s.Expect("503 unavailable", at, "GET /stalls/1", "")
	return plan
}

func expectBookings(s *rig.Service, want map[int]int) {
	s.Cluster.T.Helper()
	for _, node := range s.Cluster.Nodes() {
		book(s, node.Name, 20, "through "+node.Name)
		for stall, count := range want {
			if got := countBookings(s, node.Name, stall); got != count {
				s.Cluster.T.Errorf("%s shows %d bookings of stall %d, want %d", node.Name, got, stall, count)
			}
		}
	}
}

func TestRecoveryAfterTwoOfThreeDisksAreLost(t *testing.T) {
	t.Parallel()
	c, s := trio(t)
	first := book(s, "rome-1", 1, "first")
	s.Verify() // so paris has it
	if _, err := c.Try("recover", s.Name, "--yes"); err == nil || !strings.Contains(err.Error(), "needs no recovery") {
		t.Fatalf("recovering a sound service: %v", err)
	}
	for _, node := range []string{"london-1", "rome-1"} {
		c.Must(c.Wipe(t.Context(), node))
	}
	for _, node := range []string{"london-1", "rome-1"} {
		c.Must(c.Start(t.Context(), node))
	}
	plan := awaitStuck(s, "paris-1", "london-1", "rome-1")
	if plan.From != "paris-1" || fmt.Sprint(plan.Lost) != "[london-1 rome-1]" {
		t.Fatalf("the plan is %+v", plan)
	}

	c.Run("recover", s.Name, "--yes")
	if again := book(s, "london-1", 1, "first"); again.Body != first.Body || again.Header.Get("Idempotent-Replayed") != "true" {
		t.Errorf("%+v was replayed as %+v", first, again)
	}
	s.Verify()
	expectBookings(s, map[int]int{1: 1, 9: 0})

	clients := s.Load(load.Config{Rate: 300, MaxInFlight: maxInFlight})
	clients.Writes(50)
	c.Must(c.PowerOff(t.Context(), "paris-1"))
	clients.Writes(100)
	c.Must(c.Start(t.Context(), "paris-1"))
	clients.Check(check.Options{})
	s.Verify()
}

// The two that return are a quorum of the old group, and hold a write that the recovery gave up.
func TestMembersThatReturnDoNotReviveTheOldHistory(t *testing.T) {
	t.Parallel()
	c, s := trio(t)
	book(s, "london-1", 1, "kept")
	s.Verify()
	c.Must(c.Kill(t.Context(), "paris-1"))
	lost := book(s, "london-1", 2, "lost")
	for _, node := range []string{"london-1", "rome-1"} {
		c.Must(c.Pause(t.Context(), node))
	}
	c.Must(c.Start(t.Context(), "paris-1"))
	if plan := awaitStuck(s, "paris-1", "london-1", "rome-1"); plan.From != "paris-1" {
		t.Fatalf("the plan is %+v", plan)
	}
	c.Run("recover", s.Name, "--yes")
	book(s, "paris-1", 3, "new")

	for _, node := range []string{"london-1", "rome-1"} {
		c.Must(c.Resume(t.Context(), node))
	}
	s.Verify()
	expectBookings(s, map[int]int{1: 1, 2: 0, 3: 1, 9: 0})
	// A token of the old history must not make a session wait for a version that will never come.
	s.Expect("200", "rome-1", "GET /stalls/2", "", "Driftwell-Session", lost.Header.Get("Driftwell-Session"))
}

// Nothing is lost for good here, so nobody needs to accept a loss.
func TestAServiceWaitsForMoreThanFMembersToReturn(t *testing.T) {
	t.Parallel()
	c, s := trio(t)
	clients := s.Load(load.Config{Rate: 300, MaxInFlight: maxInFlight})
	clients.Writes(100)
	for _, node := range []string{"london-1", "rome-1"} {
		c.Must(c.PowerOff(t.Context(), node))
	}
	awaitStuck(s, "paris-1", "london-1", "rome-1")
	for _, node := range []string{"london-1", "rome-1"} {
		c.Must(c.Start(t.Context(), node))
	}
	clients.Writes(100)
	clients.Check(check.Options{})
	s.Verify()
}

// Until others have joined it, nobody can vouch for the disk of the one member of a recovered service.
func TestARecoveryThatIsCutShortCanBeRepeated(t *testing.T) {
	t.Parallel()
	c, s := trio(t)
	book(s, "london-1", 1, "before")
	s.Verify()
	for _, node := range []string{"london-1", "rome-1"} {
		c.Must(c.Wipe(t.Context(), node))
	}
	awaitStuck(s, "paris-1")
	c.Run("recover", s.Name, "--yes")
	book(s, "paris-1", 2, "between")
	c.Must(c.PowerOff(t.Context(), "paris-1"))
	for _, node := range []string{"paris-1", "london-1", "rome-1"} {
		c.Must(c.Start(t.Context(), node))
	}
	awaitStuck(s, "paris-1", "vouch")
	c.Run("recover", s.Name, "--yes")
	s.Verify()
	expectBookings(s, map[int]int{1: 1, 2: 1, 9: 0})
}

// With f = 0 a lost log is already more than f.
func TestALoneCopyIsRecoveredWithoutItsLog(t *testing.T) {
	t.Parallel()
	c := rig.UpWith(t, devcluster.Options{Topology: rig.Sites(0, "london"), Extra: devcluster.Extra{Flags: []string{"--request-deadline", "3s"}}})
	s := c.Deploy(rig.Quaystall().With(rig.Spec{"f": 0}))
	book(s, "london-1", 1, "kept")
	c.Must(c.Stop(t.Context(), "london-1"))
	c.Must(os.RemoveAll(filepath.Join(c.Nodes()[0].Dir, "log")))
	c.Must(c.Start(t.Context(), "london-1"))
	awaitStuck(s, "london-1")
	c.Run("recover", s.Name, "--yes")
	expectBookings(s, map[int]int{1: 1, 9: 0})
}
