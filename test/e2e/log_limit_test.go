package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// shortLog is full at 144 MiB.
var shortLog = rig.Spec{"limits": rig.Spec{"log": "16MiB"}}

func hasEvent(s *rig.Service, kind string) bool {
	return slices.ContainsFunc(s.Cluster.Events(s.Name), func(e event.Event) bool { return e.Kind == kind })
}

// loseTheBackup does so when the state is so large that status warns of the witness's disk.
func loseTheBackup(t *testing.T, stateMiB int) *bounded {
	b := deployBounded(t, "4GiB", shortLog)
	if warnings := b.AwaitRedundant().Warnings; len(warnings) > 0 {
		t.Errorf("a small service is warned: %q", warnings)
	}
	for i := range stateMiB / 50 {
		b.succeed(b.write(writerNode, "POST /blobs/%d?bytes=%d", i, 50*mebibyte))
	}
	b.Await("a warning", func(s status.Service) bool {
		return strings.Contains(strings.Join(s.Warnings, ""), "room for a full copy")
	})
	b.Cluster.Eventually("the log to be truncated", func() error {
		if logBytes := b.Cluster.Metrics(witnessNode).Sum("driftwell_log_bytes"); logBytes > 24*mebibyte {
			return fmt.Errorf("it has %.0f bytes", logBytes)
		}
		return nil
	})

	b.Cluster.Must(b.Cluster.Kill(t.Context(), standbyNode))
	return b
}

func TestAWitnessTakesACopyThatBarelyFitsIfNoOtherNodeCan(t *testing.T) {
	t.Parallel()
	b := loseTheBackup(t, 350)
	// This is more than the witness's log could hold, and the first of it comes slowly enough to leave room for the copy.
	for i, pace := 0, time.Tick(250*time.Millisecond); i < 200; i++ {
		if i < 100 {
			<-pace
			b.succeed(b.write(writerNode, "POST /blobs/same?bytes=%d", mebibyte))
		} else {
			b.succeed(b.write(writerNode, "POST /blobs/same?bytes=%d", 4*mebibyte))
		}
	}
	b.Await("a copy at the witness", func(s status.Service) bool { return memberAt(s, witnessNode).Role == status.RoleBackup })
	b.Cluster.Must(b.Cluster.Start(t.Context(), standbyNode))
	b.Cluster.Eventually("identical copies", func() error { _, err := b.Compare(); return err })
	b.expectNoEvents(time.Time{}, "member-failed", "primary-restarted")
}

// The witness has no room for a copy, so only its log can keep what the backup misses (I7).
func TestTheLogOutgrowsItsLimitWhileALostCopyCannotBeReplaced(t *testing.T) {
	t.Parallel()
	b := loseTheBackup(t, 450)
	var last rig.Answer
	for range 90 {
		last = b.succeed(b.write(writerNode, "POST /blobs/same?bytes=%d", 4*mebibyte))
	}
	if !hasEvent(b.Service, "copy-irreplaceable") {
		t.Error("no event says that the copy cannot be replaced")
	}
	// Writes are refused before the witness's disk is full, so reads go on.
	b.floodUntilFull(func(int64) string { return "flood" }, mebibyte, "log is full")
	b.Expect("200", writerNode, "GET /blobs/same/sum", "")
	b.expectNoEvents(time.Time{}, "member-failed", "primary-restarted")

	b.Cluster.Must(b.Cluster.Start(t.Context(), standbyNode))
	b.succeed(b.write(writerNode, "POST /blobs/again?bytes=1000"))
	b.Verify()
	b.Cluster.Must(b.Cluster.Wipe(t.Context(), writerNode))
	if got := b.succeed(b.write(standbyNode, "GET /blobs/same/sum")); got.Body != last.Body {
		t.Errorf("the backup has %s, and %s was saved", got.Body, last.Body)
	}
}

func TestAMigrationMayBeLargerThanTheLog(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(rig.Hostile("cached").With(shortLog).WithEnv(apps.EnvSchema, "1"))
	clients := s.Load(load.Config{Rate: 100, Patience: rig.Patience, MaxInFlight: maxInFlight})
	clients.Writes(20)
	c.Deploy(s.Spec.WithEnv(apps.EnvSchema, "2", apps.EnvMigrationBytes, fmt.Sprint(300*mebibyte)))
	expectSchema(s, "2")
	clients.Writes(100)
	clients.Check(check.Options{})
	s.Verify()
}

func TestAMigrationThatADiskCannotTakeFailsItsRehearsal(t *testing.T) {
	t.Parallel()
	b := deployBounded(t, "4GiB", shortLog)
	huge := b.Spec.WithEnv(apps.EnvSchema, "2", apps.EnvMigrationBytes, fmt.Sprint(600*mebibyte))
	expectFailure(b.Cluster, deployArgs(b.Cluster, huge), "rehearsal", witnessNode+" needs", "free disk")
	b.succeed(b.write(writerNode, "POST /blobs/after?bytes=1000"))
	b.expectNoEvents(time.Time{}, "release-switching", "member-failed")
}

func TestAMigrationThatADiskCannotTakeFailsWithoutARehearsalToo(t *testing.T) {
	t.Parallel()
	b := deployBounded(t, "4GiB", shortLog)
	huge := b.Spec.WithEnv(apps.EnvSchema, "2", apps.EnvMigrationBytes, fmt.Sprint(600*mebibyte))
	expectFailure(b.Cluster, deployArgs(b.Cluster, huge, "--skip-rehearsal"), witnessNode+" needs", "free disk", "release 1 goes on")
	b.succeed(b.write(writerNode, "POST /blobs/after?bytes=1000"))
	b.expectNoEvents(time.Time{}, "member-failed")
}
