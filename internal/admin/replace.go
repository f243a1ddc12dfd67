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
	"github.com/driftwell/driftwell/internal/replica/founding"
)

// replace has the service go on from the volume.
func (x *restoration) replace(ctx context.Context) (Deployed, error) {
	old := x.moment.Record
	err := x.checkReplacing(ctx)
	if err == nil {
		err = settle(ctx, errTooFewUp, func() error { return x.checkDisks(ctx) })
	}
	if err != nil {
		return Deployed{}, fmt.Errorf("nothing was changed: %w", err)
	}
	record, history, err := x.succeed(ctx)
	if record.ID.Incarnation == 0 {
		return Deployed{}, err
	}
	x.Events.Record(old.ID.Name, "restored", fmt.Sprintf("%s restored the service to version %d, of %s",
		callerOf(ctx), x.moment.Version, archive.FormatTime(x.moment.Time)))
	if err != nil {
		err = fmt.Errorf("%s is restored, but see `driftwell status %[1]s`: %w", old.ID.Name, err)
	} else {
		record, err = x.tellNodes(context.WithoutCancel(ctx), record, history)
	}
	if err == nil {
		err = x.awaitInstances(ctx, history.Current())
	}
	if err != nil && !x.unarchived && !x.stoppedAt.IsZero() {
		err = fmt.Errorf("%w. `driftwell restore %s --at %s` undoes the restore",
			err, old.ID.Name, archive.FormatTime(x.stoppedAt))
	}
	return Deployed{Summary: x.summarize(record)}, err
}

// succeed returns a record if the service has been replaced, even with an error.
func (x *restoration) succeed(ctx context.Context) (catalog.Service, release.History, error) {
	old, isForced := x.moment.Record.ID, x.Force || x.moment.IsStranded
	history, warnings, err := x.nextHistory()
	if err != nil {
		return catalog.Service{}, nil, err
	}
	x.warnings = append(x.warnings, warnings...)
	isUnrehearsed := x.history.Current().Unrehearsed && !id.IsInstance(old.Name) || history.HasUnacceptedWrites()
	record, err := x.Restorer.Succeed(ctx, founding.Succession{
		Old: old, Staged: x.staged, History: history, Replaces: x.moment.Serving.Number, Force: isForced,
		Unrehearsed: x.Deployment.Unrehearsed || isUnrehearsed,
		Confirm: func(ctx context.Context) error {
			if err := x.checkReplacing(ctx); err != nil || x.Force {
				return err
			}
			return x.checkStoppable(ctx)
		},
	}, x.progress)
	switch ending := record.EndingOf(old); {
	case record.ID.Incarnation != 0:
		if !x.moment.IsStranded { // Otherwise it stopped at the first try.
			x.stoppedAt, x.unarchived = ending.StoppedBy(), !ending.Archived
		}
		if !ending.Confirmed && !x.moment.IsStranded {
			x.warn(unconfirmedStop)
		}
	case errors.Is(err, founding.ErrOvertaken):
		err = errReplaced(old.Name)
	case errors.Is(err, founding.ErrUnfinished):
		err = errorf(Unavailable, "%v, and nothing is lost. It may yet finish by itself, if the catalog and the members "+
			"of %s answer within ten minutes; `driftwell events %[2]s` says when", err, old.Name)
	default:
		err = fmt.Errorf("nothing was changed: %w", err)
	}
	return record, history, err
}

const unconfirmedStop = "The old members did not confirm that they have stopped. " +
	"A retry of a write that they took, and that never reached the archive, may run again."

// checkStoppable spares a group that cannot stop now a restore that would take effect whenever it could.
func (x *restoration) checkStoppable(ctx context.Context) error {
	m := x.moment
	if m.IsStranded && x.isStranded(ctx, m) {
		return nil
	}
	if _, err := x.Host.Releases(ctx, m.Name); err != nil {
		return errorf(Unavailable, "%s has no primary that could confirm that it has stopped (%v); "+
			"bring its members back, or use --force if they are gone for good", m.Name, err)
	}
	return x.checkArchived(ctx)
}

// isStranded reports whether a service is what an interrupted restore has left: a group that has taken no write and
// never will, after one whose every write is in the archive. It then has nothing to confirm, and no keys to give.
func (a archives) isStranded(ctx context.Context, m *restore.Moment) bool {
	if m.Silence == nil || m.Plan == nil {
		return false
	}
	return status.IsStranded(ctx, a.Peers, m.Record, catalog.Names(a.Catalog.Nodes())) && m.HasPredecessorsEnd(ctx)
}

// checkArchived lets the archive catch up while the service still runs. Once it has stopped, that gets only seconds.
func (x *restoration) checkArchived(ctx context.Context) error {
	if old := x.moment.Record; !x.Force && !x.moment.IsStranded && x.fateOf(ctx, old).Store != "" {
		return awaitFlush(ctx, old.ID, x.Restorer.Operator.FlushArchive)
	}
	return nil
}

func awaitFlush(
	ctx context.Context, service id.Service, flush func(context.Context, id.Service, bool) (operator.Flushed, error),
) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	flushed, err := flush(ctx, service, false)
	if err != nil {
		flushed.Problem = err.Error()
	} else if flushed.Problem == "" {
		return nil
	}
	return errorf(Unavailable, "the archive may lack the last writes of %s, and so could not undo this restore (%s); "+
		"try again, or use --force to go on without them", service.Name, flushed.Problem)
}

// checkReplacing is the last look before the service is stopped. Building the volume may have taken hours.
func (x *restoration) checkReplacing(ctx context.Context) (err error) {
	old := x.moment.Record.ID
	x.declared, _, err = x.admit(ctx, x.Deployment)
	if err != nil {
		return err
	}
	if _, _, err := x.nextHistory(); err != nil {
		return err
	}
	if err := cmp.Or(x.chargeCatalog(ctx, x.declared), x.reserveDisk(ctx, x.owner, old, x.declared)); err != nil {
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
			x.warnPassed(host)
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

// changesInstances reports whether a restored release is another than the one that the service's instances were given.
func (x *restoration) changesInstances(restored release.Release) bool {
	return hasInstances(x.moment.Record) && restored.Origin() != x.moment.Record.Origin
}

// awaitInstances returns nil once they all run the restored release.
func (x *restoration) awaitInstances(ctx context.Context, restored release.Release) error {
	if !x.changesInstances(restored) {
		return nil
	}
	name := x.moment.Record.ID.Name
	warnings, err := instancesAPI{x.Server}.awaitSweep(ctx, name, restored, status.Command{}, x.progress)
	if err != nil {
		return fmt.Errorf("%s is restored, but %w", name, err)
	}
	x.warnings = append(x.warnings, warnings...)
	return nil
}

// nextHistory returns the moment's release history, with one more release if the spec or the secrets are to differ.
func (x *restoration) nextHistory() (_ release.History, warnings []string, err error) {
	request := release.Request{Reason: x.reason(), Code: x.Deployment.code(x.declared)}
	request.Confined = x.history.Current().ConfinedWith(x.moment.LatestConfined())
	if hasInstances(x.moment.Record) {
		request.Code = new(request.Code.WithRoomOf(x.moment.Record.Spec))
	}
	request.Incomplete = x.changesInstances(x.history.Current()) // No instance goes back to a release that it has left.
	warnings, err = x.heed(&request)
	if err != nil {
		return nil, nil, err
	}
	request, err = x.seal(x.declared.Name, x.Deployment.Rollout, request)
	if err != nil {
		return nil, nil, err
	}
	// A pending release may be the very deploy that is being undone.
	history := x.history.Abandon("the service was restored to a time before it served")
	history = history.WithOnlyImages(x.moment.Record.Brief().Images) // The nodes have pruned all others.
	history, next, err := history.Begin(request, x.Restorer.Now())
	if err != nil {
		return nil, nil, err
	}
	return history.Promote(next.Number).Replacing(x.moment.History, x.moment.Record.Spec), warnings, nil
}
