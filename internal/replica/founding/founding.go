// Package founding has what a deploy or a restore prepares for the first member of a new group.
// It starts no goroutines.
package founding

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/replica/deployjobs"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/tarball"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Material is what a new service begins with.
type Material struct {
	// First asks for its first release.
	First release.Request
	// Staged, if set, is its volume, which lacks only the release.
	Staged *Staged
	// State, if set, is a tar archive of its files.
	State io.Reader
	// SkippedJobs names the sidecars with `at_deploy` that count as having run on that state.
	SkippedJobs []string
	// Restored says that State goes on with the ledger of a snapshot.
	Restored bool
	// Marks are the snapshot's. They are nil if the command is too old to pass them on, or to compare the specs.
	Marks *operator.Marks
	// LedgerBytes, if set, is the most that the service's limits.ledger can have been. Its present
	// one is no bound, since IDs are kept when that is lowered.
	LedgerBytes int64
	// FillLedger, if set, gives a new volume the request IDs that must not run in it.
	FillLedger func(head *volume.View) error
}

// Staged is a volume that a restore or a fork fills before any group has it. All that it holds can be had again,
// so a node that restarts erases it.
type Staged struct {
	Volume *volume.Volume
	// Head is for whoever fills the volume to open, once it is at the version that it should have.
	Head *volume.View
	// Discard must be called in the end. It erases the volume, unless a member has adopted it.
	Discard func()

	// Dir holds the volume's files.
	Dir string
	// Closed, if set, is told when the volume no longer takes memory.
	Closed func()
}

// Finish gives the volume its release history, and makes it the start of a new log, durably.
func (s *Staged) Finish(history release.History) error {
	if err := history.Store(s.Head); err != nil {
		return err
	}
	cut, err := s.Head.Seal()
	if err != nil {
		return err
	}
	cut.Release()
	if err := follow.Found(s.Volume, driver.FoundingMark()); err != nil {
		return err
	}
	if s.Closed != nil {
		defer s.Closed()
	}
	return s.Volume.Close()
}

// RestoreLedger gives a new incarnation the request IDs of the snapshot that it
// begins from, so that a retry of a write in that snapshot does not run again.
func RestoreLedger(ctx context.Context, head *volume.View, tar io.Reader, budgetBytes int64) error {
	const slackBytes = 256 << 10  // a ledger is a little over its budget when it is full
	kept := systemfile.LeftWrites // for the founder to see
	err := tarball.ImportSystem(ctx, head, tar, 2*min(budgetBytes, math.MaxInt64/4)+slackBytes)
	if err == nil {
		err = errors.Join(systemfile.RemoveAll(head, kept), ledger.Rebase(head, kept.Name(), systemfile.DeployJobs.Name()))
	}
	if err != nil {
		return fmt.Errorf("restore the request IDs, which must fit the disk, and any tenant's terms: %w", err)
	}
	return deployjobs.Check(head)
}
