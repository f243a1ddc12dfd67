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
	"github.com/driftwell/driftwell/internal/control/purge"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/testkit"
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
	s.Expect("503 unavailable", "paris-1", "POST /stalls/9/bookings", aBooking)

	for _, node := range []string{"london-1", "rome-1"} {
		c.Must(c.Resume(t.Context(), node))
	}
	book(s, "paris-1", 3, "new")
	s.Verify()
	expectBookings(s, map[int]int{1: 1, 2: 0, 3: 1, 9: 0})
	// A token of the old history must not make a session wait for a version that will never come.
	s.Expect("200", "rome-1", "GET /stalls/2", "", "Driftwell-Session", lost.Header.Get("Driftwell-Session"))
	awaitSetAside(s, "london-1")
}

func TestAWriteThatFollowsAForcedDeletionCanBeSalvaged(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "tokyo")
	at := func(site string) rig.Spec { return opsSpec(rig.Spec{"f": 0, "sites": []string{site}}) }
	s := c.Deploy(at("tokyo"))
	opsNote(s, "tokyo-1", "old")
	c.Must(c.Isolate(t.Context(), "tokyo", false))
	c.Eventually("london to notice", func() error {
		if up := c.Metrics("london-1").Sum("driftwell_peer_up"); up != 2 {
			return fmt.Errorf("it has %v peers", up)
		}
		return nil
	})
	c.At("london-1").Run("delete", s.Name, "--yes", "--force")
	c.At("london-1").Run(deployArgs(c, at("london"))...)
	opsNote(s, "tokyo-1", "late")
	c.Must(c.Heal(t.Context()))
	awaitSetAside(s, "tokyo-1")
	copies := testkit.Must(filepath.Glob(filepath.Join(testkit.Must(c.Status(t.Context())).Node("tokyo-1").Dir, "set-aside", "*", "*")))
	salvaged := filepath.Join(t.TempDir(), "salvaged")
	c.Run("salvage", copies[0], salvaged)
	again := c.Deploy(at("london").With(rig.Spec{"name": "again"}), "--import", salvaged)
	if notes := opsNotes(again, "london-1"); !slices.Equal(notes, []string{"old", "late"}) {
		t.Errorf("the copy has %q", notes)
	}

	opsNote(s, "london-1", "new")
	var erased purge.Report
	c.Must(c.TryJSON(&erased, "purge", s.Name))
	if len(erased.Items) != 1 || erased.Items[0].Path != copies[0] || disk.Exists(copies[0]) {
		t.Errorf("a purge of %s reports %+v", copies[0], erased)
	}
	if notes := opsNotes(s, "tokyo-1"); !slices.Equal(notes, []string{"new"}) {
		t.Errorf("after the purge, the next service of the name has %q", notes)
	}
}

// Europe hears the command. The quorum is in Asia, which is cut off.
func TestAForcedDeletionLeavesDataOnlyWhereItWasNotHeard(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "tokyo", "seoul")
	s := c.Deploy(opsSpec(rig.Spec{"sites": []string{"london", "tokyo", "seoul"}}), "--primary", "tokyo")
	opsNote(s, "tokyo-1", "old")
	opsCutOff(s, "tokyo", "seoul")
	c.At("london-1").Run("delete", s.Name, "--yes", "--force")
	dirs := func(node, kind string) []string {
		dir := testkit.Must(c.Status(t.Context())).Node(node).Dir
		return testkit.Must(filepath.Glob(filepath.Join(dir, kind, "*")))
	}
	if left := slices.Concat(dirs("london-1", "services"), dirs("london-1", "set-aside")); len(left) > 0 {
		t.Errorf("a node that heard the command has %q", left)
	}
	if _, err := c.At("london-1").Try("purge", s.Name); err == nil {
		t.Error("a purge succeeds, though it cannot reach all nodes")
	}
	c.Must(c.Heal(t.Context()))
	c.Eventually("both to set their data aside", func() error {
		if kept := slices.Concat(dirs("tokyo-1", "set-aside"), dirs("seoul-1", "set-aside")); len(kept) != 2 {
			return fmt.Errorf("they keep %q", kept)
		}
		return nil
	})
	c.Eventually("a purge", func() error { _, err := c.Try("purge", s.Name); return err })
	for _, node := range []string{"tokyo-1", "seoul-1"} {
		if left := slices.Concat(dirs(node, "services"), dirs(node, "set-aside")); len(left) > 0 {
			t.Errorf("%s still has %q", node, left)
		}
	}
}

func TestAQueuedWriteThatFollowsAForcedDeletionIsKeptUntilItIsPurged(t *testing.T) {
	t.Parallel()
	c := opsUp(t, "tokyo")
	s := c.Deploy(opsSpec(opsQueued).With(rig.Spec{"f": 0}), "--primary", "rome")
	opsCutOff(s, "tokyo")
	c.Must(c.Kill(t.Context(), "rome-1"))
	c.At("london-1").Run("delete", s.Name, "--yes", "--force")
	opsAwait(s, "202", "tokyo-1", "POST /queued", "late", "Idempotency-Key", "late")
	c.Must(c.Heal(t.Context()))
	opsAwait(s, "404 unknown-service", "tokyo-1", "GET /notes", "")
	c.Must(c.Start(t.Context(), "rome-1"))
	c.Eventually("a copy that is set aside, and the write", func() error {
		var found purge.Report
		err := c.TryJSON(&found, "purge")
		if err != nil || len(found.Items) != 2 || !strings.Contains(found.Items[0].Path, "set-aside") ||
			found.Items[1].Writes != 1 {
			return fmt.Errorf("it lists %+v, %w", found, err)
		}
		return nil
	})
	c.Run("purge", s.Name)
	var left purge.Report
	c.Must(c.TryJSON(&left, "purge"))
	if len(left.Items) > 0 {
		t.Errorf("the purge has left %+v", left.Items)
	}
}

// The only member is paused through a forced deletion and a new deploy, and returns while the catalog is down.
func TestAMemberThatMissedItsEndStopsWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	c, ctx := opsUp(t), t.Context()
	at := func(site string) rig.Spec { return opsSpec(rig.Spec{"f": 0, "sites": []string{site}}) }
	s := c.Deploy(at("rome"))
	opsNote(s, "rome-1", "old")
	c.Must(c.Pause(ctx, "rome-1"))
	c.At("london-1").Run("delete", s.Name, "--yes", "--force")
	c.At("london-1").Run(deployArgs(c, at("london"))...)
	opsNote(s, "london-1", "new")
	c.Must(c.Kill(ctx, devcluster.Catalog))
	c.Must(c.Resume(ctx, "rome-1"))
	c.Eventually("the new service at rome-1", func() error {
		if notes := opsNotes(s, "rome-1"); !slices.Equal(notes, []string{"new"}) {
			return fmt.Errorf("it shows %q", notes)
		}
		return nil
	})
	c.Must(c.Start(ctx, devcluster.Catalog))
}

// awaitSetAside waits until the status says that a node keeps a copy for an operator.
func awaitSetAside(s *rig.Service, node string) {
	s.Cluster.T.Helper()
	s.Await("a copy set aside at "+node, func(reported status.Service) bool {
		return slices.ContainsFunc(reported.Warnings, func(warning string) bool { return strings.Contains(warning, node+" keeps it in") })
	})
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
	s.Expect("503 unavailable", "paris-1", "POST /stalls/9/bookings", aBooking, "Idempotency-Key", "between")
	s.Expect("200", "paris-1", "GET /stalls/1", "")
	c.Must(c.PowerOff(t.Context(), "paris-1"))
	for _, node := range []string{"paris-1", "london-1", "rome-1"} {
		c.Must(c.Start(t.Context(), node))
	}
	awaitStuck(s, "paris-1", "nobody can check its disk")
	c.Run("recover", s.Name, "--yes")
	s.Verify()
	expectBookings(s, map[int]int{1: 1, 9: 0})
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

func opsRecover(s *rig.Service) (plan operator.Recovery) {
	c := s.Cluster
	c.T.Helper()
	c.Eventually("a plan", func() error { return c.TryJSON(&plan, "recover", s.Name, "--dry-run") })
	c.Run("recover", s.Name, "--yes")
	return plan
}

// Only one disk is lost, and every acknowledged write is in the witness's log. If the lost machine returns empty, the group
// goes on by itself with all of them. If it never returns, `recover` is the only way on, and that throws the witness's log away.
func TestRecoverKeepsWhatASurvivingWitnessHas(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"control": true, "the machine never returns": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const writes = 20
			c := opsUp(t)
			s := c.Deploy(opsSpec(nil), "--primary", "london")
			primary, backup, witness := opsRoles(s)
			c.Must(c.PowerOff(t.Context(), backup))
			for i := range writes {
				opsNote(s, primary, fmt.Sprint("note-", i))
			}
			c.Must(c.Wipe(t.Context(), primary))
			c.Must(c.Start(t.Context(), backup))
			var plan operator.Recovery
			if returns {
				c.Must(c.Start(t.Context(), primary))
			} else {
				plan = opsRecover(s)
			}
			if kept := len(opsNotes(s, witness)); kept != writes {
				t.Errorf("%d of %d acknowledged writes are left, though %s never stopped and had them all. The plan said: %s", kept, writes, witness, plan.Warning)
			}
		})
	}
}

func TestARecoveredServiceAcknowledgesNothingOnOneDisk(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	primary, backup, witness := opsRoles(s)
	c.Must(c.Wipe(t.Context(), primary))
	c.Must(c.Wipe(t.Context(), witness))
	opsRecover(s)
	if a := s.Send(backup, "POST /notes", "alone", "Idempotency-Key", "alone"); a.Status == 200 {
		t.Errorf("a write to a service with f: 1 was acknowledged while %s was the only node that was up", backup)
	}
}

// `delete` goes on at its node for ten seconds, even if it is interrupted, and looks its service up by name all that time.
func TestADeleteThatIsRefusedStopsNoService(t *testing.T) {
	t.Parallel()
	c := opsUp(t)
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	primary, backup, witness := opsRoles(s)
	opsNote(s, primary, "kept")
	s.Verify()
	for _, node := range []string{primary, witness} {
		c.Must(c.Wipe(t.Context(), node))
	}
	for _, node := range []string{primary, witness} {
		c.Must(c.Start(t.Context(), node))
	}
	c.Eventually("a plan", func() error { _, err := c.Try("recover", s.Name, "--dry-run"); return err })
	deleted := make(chan error, 1)
	go func() { _, err := c.Try("delete", s.Name, "--yes"); deleted <- err }()
	time.Sleep(time.Second)
	_, recoverErr := c.Try("recover", s.Name, "--yes")
	deleteErr := <-deleted
	if deleteErr == nil {
		return // the service is gone, as one of the two asked
	}
	var last rig.Answer
	if !opsWithin(20*time.Second, func() bool { last = s.Send(backup, "GET /notes", ""); return last.Status == 200 }) {
		reported, _ := c.Try("status", s.Name)
		_, backupErr := c.Try("backup", s.Name, filepath.Join(t.TempDir(), "backup"))
		t.Errorf("the service is listed, and answers %s.\ndelete: %v\nrecover: %v\nbackup: %v\n%s", last.Outcome(), deleteErr, recoverErr, backupErr, reported)
	}
}
