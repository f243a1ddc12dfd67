package inprocess

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	listing "github.com/driftwell/driftwell/internal/replica/directory"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestARestoredVolumeStillKnowsTheFilesOfAFailedTrialStart(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		u := newUndoing(t, 3)
		for _, isOnTrial := range []bool{true, false} {
			testkit.Check(t, statecheck.LoadLeftovers(u.Staged.Head).Mark(u.Staged.Head, isOnTrial))
		}
		testkit.Check(t, <-u.begin(t.Context()))
		at := u.awaitRedundant()
		restorer := &restore.Restorer{Operator: at.operator, Vault: at.host.Vault, Directory: listing.Restore}
		staged := testkit.Must(at.host.Stage(""))
		defer staged.Discard()
		moment := testkit.Must(testkit.Must(restorer.Find(t.Context(), u.record())).Present())
		testkit.Must(moment.Fill(t.Context(), staged, func(operator.Progress) {}))
		if marks := statecheck.LoadLeftovers(staged.Head).Marks; len(marks) != 2 || !slices.IsSorted(marks) {
			t.Errorf("the marks are %v, want the beginning and the end of one start", marks)
		}
	})
}

func TestAnImportStartsNoOldCodeOnALaterReleasesWrites(t *testing.T) {
	if testkit.KnownBug(t, "the old code runs on the later release's writes") {
		return
	}
	inBubble(t, func(t *testing.T) {
		c, failing := newCluster(t, 1, 3), callerWith("never", "")
		c.create(awakeSpec(""))
		client := c.awaitRedundant().operator
		failing.Env = map[string]string{startEnv: "30s", migrateEnv: "y", callEnv: "y", hangEnv: "y"}
		request := release.Request{ID: "later", Code: &release.Code{Spec: failing, ImageDigest: "sha256:0"}}
		request.Unrehearsed = true
		_, err := client.Deploy(t.Context(), serviceName, request, func(operator.Progress) {})
		time.Sleep(time.Minute)
		if !testkit.Must(client.Releases(t.Context(), serviceName)).HasUnacceptedWrites() {
			t.Fatalf("the release has left no writes, and gave %v", err)
		}
		var exported bytes.Buffer
		testkit.Check(t, client.ExportOneTar(t.Context(), serviceName, &exported))
		other := newCluster(t, 1, 3)
		other.firstState = &exported
		if other.tryToCreate(awakeSpec("")) == nil && other.machines[0].platform.starts.Load() > 0 {
			t.Error("the old code runs on the later release's writes")
		}
	})
}
