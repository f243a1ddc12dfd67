package admin

// The last part of a restore in place: the service is stopped, and goes on from the volume that has been built.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
)

// replace stops the service, and has it go on from the volume. The old group commits a tombstone first, so its ledger
// then has every key that it will ever acknowledge. No step erases anything, and the command can be repeated after any.
func (x *restoration) replace(ctx context.Context) (Deployed, error) {
	old := x.moment.Record
	if err := x.checkReplacing(ctx); err != nil {
		return Deployed{}, fmt.Errorf("nothing was changed: %w", err)
	}

	// Half a restore would leave the service stopped, so the rest goes on if the client does not.
	x.progress(operator.Progress{Phase: "stopping the service"})
	steady := context.WithoutCancel(ctx)
	if err := x.stopOld(steady, old.ID); err != nil {
		return Deployed{}, err
	}
	if !x.moment.IsStranded { // Otherwise it stopped at the first try.
		x.stoppedAt = time.Now()
	}
	history, err := x.nextHistory()
	if err = cmp.Or(err, x.ledger.ForgetExpired(), x.ledger.ExpireStamps()); err == nil {
		err = x.staged.Finish(history)
	}
	var record catalog.Service
	if err == nil {
		err = x.Restorer.Replace(ctx, old.ID, x.staged, func(replaced catalog.Service) {
			record = replaced
			x.Events.Record(old.ID.Name, "restored", fmt.Sprintf("%s restored the service to version %d, of %s",
				callerOf(ctx), x.moment.Version, archive.FormatTime(x.moment.Time)))
			x.announce(steady, record)
		}, x.progress)
	}
	if err != nil && record.ID.Incarnation == 0 {
		return Deployed{}, errStopped(old.ID.Name, err)
	} else if err != nil {
		return Deployed{}, fmt.Errorf("%s is restored, but see `driftwell status %[1]s`: %w", old.ID.Name, err)
	}
	record, err = x.tellNodes(steady, record, history)
	if err != nil && !x.unarchived && !x.stoppedAt.IsZero() {
		err = fmt.Errorf("%w. `driftwell restore %s --at %s` undoes the restore",
			err, old.ID.Name, archive.FormatTime(x.stoppedAt))
	}
	return Deployed{Summary: x.summarize(record)}, err
}

// checkReplacing is the last look before the service is stopped. Building the volume may have taken hours.
func (x *restoration) checkReplacing(ctx context.Context) (err error) {
	old := x.moment.Record.ID
	if x.declared, _, err = x.admit(ctx, x.Deployment); err != nil {
		return err
	}
	if _, err := x.nextHistory(); err != nil {
		return err
	}
	if err := cmp.Or(x.chargeCatalog(ctx, x.declared), x.reserveDisk(ctx, x.owner, old, x.declared)); err != nil {
		return err
	}
	if err := settle(ctx, errTooFewUp, func() error { return x.checkDisks(ctx) }); err != nil {
		return err
	}
	now, err := x.Catalog.FetchOnceOpen(ctx, old.Name)
	if err == nil && (!now.Runs(old) || x.moment.Answers() && now.Release > x.moment.Serving.Number) {
		return errReplaced(old.Name)
	}
	return err
}

// tellNodes ends a restore as [Server.roll] ends a deploy. It returns the record with the restored release.
func (x *restoration) tellNodes(
	ctx context.Context, record catalog.Service, history release.History,
) (catalog.Service, error) {
	name, number := record.ID.Name, history.Current().Number
	if published, err := x.Catalog.Fetch(ctx, name); err == nil && published.ID == record.ID {
		record = published
	}
	if id.IsInstance(name) { // Gateways go by its service's spec.
		x.announce(ctx, record)
		return record, nil
	}
	record, unaware := x.spread(ctx, record, number)
	for _, host := range x.declared.Claims() {
		if record.Release != 0 && !slices.Contains(record.Spec.Claims(), host) {
			x.warn("It is not served at %s, which has passed to another service.", host)
		}
	}
	if history.MayBeUndercut(number) {
		if len(unaware) > 0 {
			return record, errorf(Unavailable, "%s is restored, but these nodes have not heard of it: %v. One that is cut "+
				"off may answer requests by the replaced spec, and from the replaced state, until it has. Deploy the "+
				"restored spec to see whether all have heard", name, unaware)
		}
		if err := x.Host.MarkHeard(ctx, name, number); err != nil {
			x.Logger.Info("the next deploy will wait for all nodes too", "service", record.ID, "error", err)
		}
	}
	return record, x.confirmHosts(ctx, record, record.Spec.Claims(), unaware)
}

func errStopped(name string, why error) error {
	if errors.Is(why, catalog.ErrConflict) { // Another command has overtaken this one.
		return errReplaced(name)
	}
	return fmt.Errorf("%s has stopped, and has lost nothing, but is not restored yet, so restore it again: %w", name, why)
}

// nextHistory returns the moment's release history, with one more release if the spec or the secrets are to differ.
func (x *restoration) nextHistory() (release.History, error) {
	request := release.Request{Reason: x.reason(), Code: x.Deployment.code(x.declared)}
	request, err := x.seal(x.declared.Name, x.Deployment.Rollout, request)
	if err != nil {
		return nil, err
	}
	// A pending release may be the very deploy that is being undone.
	history := x.history.Abandon("the service was restored to a time before it served")
	history, next, err := history.Begin(request, time.Now())
	if err != nil {
		return nil, err
	}
	return history.Promote(next.Number).Replacing(x.moment.History, x.moment.Record.Spec), nil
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
		x.warn("The old members did not confirm that they have stopped. " +
			"A retry of a write that they took, and that never reached the archive, may run again.")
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
