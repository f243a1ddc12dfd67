package founding

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Succession asks that a running service go on from a staged volume.
type Succession struct {
	Old id.Service
	// Staged has the request IDs that have run so far, and lacks only History.
	Staged  *Staged
	History release.History
	// Replaces is the release that Old must still run, or zero for any.
	Replaces id.Release
	// Force goes on if Old does not confirm that it has stopped, or the new group can serve but is not redundant.
	Force       bool
	Unrehearsed bool
	// Confirm has the last word before Old is stopped.
	Confirm func(context.Context) error
}

var (
	// ErrUnfinished means that a succession may have been decided. If so, the new group's leader will finish it.
	ErrUnfinished = errors.New("the restore has not finished")
	// ErrOvertaken means that a succession has given way to another command.
	ErrOvertaken = errors.New("the service was deployed, restored, recovered or deleted meanwhile")
)

// OpenLedger opens the ledger of a volume that has no primary.
func OpenLedger(head *volume.View, declared spec.Spec) (*ledger.Ledger, error) {
	return ledger.Open(head, ledger.Options{
		KeepKeys: declared.Idempotency.Keys, KeepAnswers: declared.Idempotency.Answers,
		QueueLifetime: declared.QueueLifetime(),
		BudgetBytes:   declared.Limits.LedgerBytes, Random: rand.Reader,
	})
}
