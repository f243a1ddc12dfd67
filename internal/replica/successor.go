package replica

// A restore in place, as a [catalog.Successor] makes it. The command's node founds the new group and decides for it.
// All the rest is done by that group's members, so it needs neither the command nor its node.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/replica/member"
)

const (
	// methodLearn gives a node a record whose successor has changed. No node follows an instance's.
	methodLearn = "replica.learn"
	// methodPreparing asks a successor's founder whether its command still runs.
	methodPreparing = "replica.preparing"
	// takeOverPatience is how long a command waits for a restore that it has decided. That goes on without it.
	takeOverPatience = 2 * time.Minute
)

func (h *Host) handleSuccessors() {
	handle(h, methodLearn, func(_ context.Context, record catalog.Service) (nothing, error) {
		return nothing{}, h.Catalog.Learn(record)
	})
	handle(h, methodPreparing, func(_ context.Context, name string) (bool, error) {
		_, isPreparing := h.preparing.Load(name)
		return isPreparing, nil
	})
	handle(h, operator.MethodRetireAt, func(ctx context.Context, r operator.RetireRequest) (*catalog.Retired, error) {
		return asLeader(h, r.Service, func(l *member.Lead) (*catalog.Retired, error) {
			return l.Rollout.RetireAt(ctx, r)
		})
	})
}

// Succeed has a service go on from a staged volume. The old group serves until the new one has full redundancy, or
// has spread as far as the sites that are up allow, and its app has had a rehearsal. Succeed returns the new record
// once that has the name, with any failure of its app. Without a record, nothing has changed and nothing will, unless
// the error is [founding.ErrUnfinished].
func (h *Host) Succeed(
	ctx context.Context, s founding.Succession, progress func(operator.Progress),
) (catalog.Service, error) {
	name := s.Old.Name
	if _, isBusy := h.preparing.LoadOrStore(name, true); isBusy {
		return catalog.Service{}, fmt.Errorf("%w: %s is already being restored", catalog.ErrConflict, name)
	}
	defer h.preparing.Delete(name)
	if err := s.Staged.Finish(s.History.Awaiting(true)); err != nil {
		return catalog.Service{}, err
	}
	code := s.History.Current()
	record, err := h.editSuccessor(ctx, name, catalog.Nominate(s.Old, catalog.Successor{
		Founder: h.Self, Needs: catalog.NeedsOf(code.Spec, code.ImageDigest), Replaces: s.Replaces, Forced: s.Force,
	}))
	if err != nil {
		return catalog.Service{}, err // If it was recorded all the same, its members will drop it.
	}
	next := record.Next()
	m, founded, err := h.prepareSuccessor(ctx, record, s, progress)
	if err != nil {
		if _, failure := h.editSuccessor(ctx, name, catalog.Drop(next, false)); failure != nil {
			h.Logger.Warn("a failed restore will be cleared up later", "service", next, "error", failure)
		}
		return catalog.Service{}, err
	}
	progress(operator.Progress{Phase: "stopping the service"})
	if _, err := h.editSuccessor(ctx, name, catalog.Decide(next, founded)); err != nil {
		// It may have been stored. Of that and this, only one takes effect.
		now, failure := h.editSuccessor(ctx, name, catalog.Drop(next, false))
		if failure != nil {
			return catalog.Service{}, fmt.Errorf("%w: %w", founding.ErrUnfinished, err)
		} else if now.Of(next).ID != next {
			return catalog.Service{}, err
		}
	}
	m.Record("restore-decided", "the restored state has spread, so the service will now be stopped for it")
	if record, err = h.awaitTakeOver(ctx, next); err != nil {
		return catalog.Service{}, err
	}
	defer m.Engage()()
	progress(operator.Progress{Phase: "starting the app", Node: h.Self})
	return record, m.AwaitHealthy(ctx)
}

// editSuccessor changes a record, and tells every node that is up.
func (h *Host) editSuccessor(ctx context.Context, name string, edit catalog.Edit) (catalog.Service, error) {
	// If a change to the catalog were cut short, its outcome would be unknown.
	ctx = context.WithoutCancel(ctx)
	record, err := h.Catalog.EditSuccessor(ctx, name, edit)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, status.Timeout)
		defer cancel()
		peer.CallAll[nothing](ctx, h.Peers, catalog.Names(h.Catalog.Nodes()), methodLearn, record)
	}
	return record, err
}

// prepareSuccessor founds the group, and returns no error once the old one may be stopped for it.
func (h *Host) prepareSuccessor(
	ctx context.Context, record catalog.Service, s founding.Succession, progress func(operator.Progress),
) (*member.Member, catalog.Group, error) {
	next := record.Next()
	m, err := h.found(next.Name, func() (*member.Member, error) {
		m := member.New(h.Node, record.Of(next))
		return m, m.Adopt(s.Staged)
	})
	if err != nil {
		return nil, catalog.Group{}, err
	}
	defer m.Engage()()
	m.Record("restore-begun", "a restored state is being copied to other sites, while the service goes on")
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		h.untilRecord(ctx, next.Name, func(now catalog.Service) bool { return !now.Awaits(next) })
		cancel(founding.ErrOvertaken)
	}()

	work, working := errgroup.WithContext(ctx)
	if code := s.History.Current(); !s.Unrehearsed && !code.Spec.Stopped && !code.Spec.OnlyListsInstances(next.Name) {
		progress(operator.Progress{Phase: "rehearsing on a private copy of the state", Node: h.Self})
		work.Go(func() error { return rehearse(working, m) })
	}
	work.Go(func() error {
		err := h.awaitRedundant(working, m, orSitesDown, progress)
		if err != nil && s.Force && working.Err() == nil {
			return m.WithLead(func(l *member.Lead) error { return l.CheckSpread() })
		}
		return err
	})
	if err = work.Wait(); err == nil {
		err = s.Confirm(ctx)
	}
	if err == nil { // A leader's report does not show that it has just lost its quorum.
		client := operator.Client{Self: h.Self, Peers: h.Peers, Catalog: h.Catalog}
		now, _ := h.Catalog.Service(next.Name)
		if _, err = client.For(now.Of(next)).CommittedVersion(ctx, next); err != nil {
			err = errors.New("a site was lost while the restored state was being copied; give the command again")
		}
	}
	return m, h.groupOf(m), cmp.Or(context.Cause(ctx), err)
}

func rehearse(ctx context.Context, m *member.Member) error {
	for began := time.Now(); notify.Sleep(ctx, operator.ProgressPoll/10); {
		err := m.WithLead(func(l *member.Lead) error { return l.Rollout.RehearseRestored(ctx) })
		if !errors.Is(err, leader.ErrNotPrimary) {
			return err
		} else if time.Since(began) > stallTimeout {
			return fmt.Errorf("the restored app could not be tried: %s", cmp.Or(m.Report().Problem, err.Error()))
		}
	}
	return context.Cause(ctx)
}

func (h *Host) awaitTakeOver(ctx context.Context, next id.Service) (catalog.Service, error) {
	ctx, cancel := context.WithTimeout(ctx, takeOverPatience)
	defer cancel()
	record := h.untilRecord(ctx, next.Name, func(now catalog.Service) bool { return !now.Awaits(next) })
	switch {
	case record.Awaits(next):
		return record, founding.ErrUnfinished
	case !record.Runs(next):
		return record, founding.ErrOvertaken
	}
	return record, nil
}

// untilRecord returns the mirror's record of a name once it is as wanted, or ctx has ended.
func (h *Host) untilRecord(ctx context.Context, name string, wanted func(catalog.Service) bool) catalog.Service {
	for {
		changed := h.Catalog.Changed()
		if record, _ := h.Catalog.Service(name); wanted(record) || !notify.Await(ctx, changed) {
			return record
		}
	}
}
