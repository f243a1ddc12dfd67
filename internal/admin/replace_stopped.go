package admin

// A restore in place in mid-upgrade, when some nodes would not run a successor beside the group that serves.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
)

// stopAndReplace has the old group commit a tombstone first, so its ledger then has every key that it will ever
// acknowledge. No step erases anything, and the command can be repeated after any.
func (x *restoration) stopAndReplace(ctx context.Context) (record catalog.Service, _ release.History, _ error) {
	old := x.moment.Record
	// Half a restore would leave the service stopped, so the rest goes on if the client does not.
	x.progress(operator.Progress{Phase: "stopping the service"})
	steady := context.WithoutCancel(ctx)
	if err := x.stopOld(steady, old.ID); err != nil {
		return catalog.Service{}, nil, err
	}
	if !x.moment.IsStranded { // Otherwise it stopped at the first try.
		x.stoppedAt = time.Now()
	}
	history, err := x.nextHistory()
	if err = cmp.Or(err, x.ledger.ForgetExpired(), x.ledger.ExpireStamps()); err == nil {
		err = x.staged.Finish(history)
	}
	if err == nil {
		err = x.Restorer.Replace(ctx, old.ID, x.staged, func(replaced catalog.Service) {
			record = replaced
			x.announce(steady, record)
		}, x.progress)
	}
	if err != nil && record.ID.Incarnation == 0 {
		err = errStopped(old.ID.Name, err)
	}
	return record, history, err
}

func errStopped(name string, why error) error {
	if errors.Is(why, catalog.ErrConflict) { // Another command has overtaken this one.
		return errReplaced(name)
	}
	return fmt.Errorf("%s has stopped, and has lost nothing, but is not restored yet, so restore it again: %w", name, why)
}

// takeLastRelease gives the deployment the secrets and safeguards of a release that took over just before the stop.
func (x *restoration) takeLastRelease(ctx context.Context) error {
	m, shown := x.moment, x.moment.Spec
	err := m.Refresh(ctx)
	if err != nil {
		return err
	}
	if x.Deployment.Secrets = restore.Overlay(m.Secrets(), x.givenSecrets); m.Spec == shown {
		return nil
	}
	if x.Deployment.Spec, err = m.WithSafeguards(x.Deployment.Spec); err == nil {
		x.declared, _, err = x.admit(ctx, x.Deployment)
	}
	return err
}

// isStranded reports whether a service is what an interrupted restore has left: a group that has taken no write and
// never will, after one whose every write is in the archive. It then has nothing to confirm, and no keys to give.
func (a archives) isStranded(ctx context.Context, m *restore.Moment) bool {
	if m.Silence == nil || m.Plan == nil {
		return false
	}
	return status.IsStranded(ctx, a.Peers, m.Record, catalog.Names(a.Catalog.Nodes())) && m.HasPredecessorsEnd(ctx)
}

// stopOld stops the group, and carries over the last of its keys.
func (x *restoration) stopOld(ctx context.Context, old id.Service) error {
	const keysTimeout = 10 * time.Minute
	x.moment.IsStranded = x.moment.IsStranded && x.isStranded(ctx, x.moment)
	if x.moment.IsStranded {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, keysTimeout)
	defer cancel()
	retiring, cancel := context.WithTimeout(ctx, retireTimeout)
	defer cancel()
	if _, err := x.Host.Retire(retiring, old); err != nil && !x.Force {
		return errNotStopped(old.Name, err)
	} else if err != nil {
		x.unarchived = true
		x.warn(unconfirmedStop)
		return nil
	}
	err := x.moment.CarryLiveKeys(ctx, x.ledger)
	if err == nil {
		err = x.carryJobs(ctx, old)
	}
	if err == nil {
		err = x.takeLastRelease(ctx)
	}
	if err != nil {
		if now, _ := x.Catalog.Service(old.Name); !now.Runs(old) {
			return errReplaced(old.Name)
		}
		return errStopped(old.Name, err)
	}
	// With its last cuts in the archive, the restore itself can be undone. The copies have them in any case.
	flushing, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	flushed := x.moment.Flush(flushing)
	x.unarchived = flushed.Timeline == "" || flushed.Problem != ""
	return nil
}
