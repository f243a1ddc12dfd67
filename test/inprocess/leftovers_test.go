package inprocess

import (
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/control/operator"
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
