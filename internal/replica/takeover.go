package replica

// What each member of a [catalog.Successor] does until that has taken over or been dropped. Every step can be
// repeated, by this member or by a later leader.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/retire"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/replica/member"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	tendInterval = time.Second
	// founderPatience is how long the founder of an undecided successor may be silent.
	founderPatience = 15 * time.Second
	// decisionLife keeps a successor that was stuck from undoing, days later, a service that has gone on meanwhile.
	decisionLife = 10 * time.Minute
	// lastFlushTimeout is short, since the service is down meanwhile, and its copies are kept in any case.
	lastFlushTimeout = 5 * time.Second
)

// followSuccessor starts the member that this node may have of a record's successor, or tells it of the change.
// A founder leaves that to its command.
func (h *Host) followSuccessor(record catalog.Service) {
	next := record.Next()
	_, isPreparing := h.preparing.Load(next.Name)
	switch isOwn := record.Awaits(next) && record.Successor.Founder == h.Self && h.peek(next) == nil; {
	case !record.Awaits(next), isOwn && isPreparing:
	case isOwn: // It may have lost its files, and still has to drop it.
		h.join(next, false)
	default:
		h.followRecord(record.Of(next))
	}
}

// tend returns once the member is no successor's, or has ended.
func (h *Host) tend(m *member.Member) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() { notify.Await(ctx, m.Done()); cancel() }()
	defer m.Engage()()
	t := tending{Host: h, m: m, founderHeard: time.Now()}
	for wasDecided := false; ; {
		pause, endPause := context.WithTimeout(ctx, tendInterval)
		record := h.untilRecord(pause, m.ID.Name, func(now catalog.Service) bool {
			return !now.Awaits(m.ID) || now.Successor.Decided != wasDecided
		})
		endPause()
		if ctx.Err() != nil || !record.Awaits(m.ID) {
			return
		}
		wasDecided = record.Successor.Decided
		if err := t.step(ctx); err != nil && !errors.Is(err, leader.ErrNotPrimary) && ctx.Err() == nil {
			h.Logger.Warn("a restore cannot go on yet", "service", m.ID, "error", err)
		}
	}
}

type tending struct {
	*Host
	m            *member.Member
	founderHeard time.Time
}

func (t *tending) step(ctx context.Context) error {
	// No group is stopped on a mirror's word, or while the catalog could not record what follows.
	record, err := t.Catalog.FetchStored(ctx, t.m.ID.Name)
	switch {
	case err != nil || !record.Awaits(t.m.ID):
		return err
	case record.Successor.Decided:
		return t.m.WithLead(func(l *member.Lead) error { return t.takeOver(ctx, l, record) })
	case t.isAbandoned(ctx, record.Successor.Founder):
		return t.drop(ctx, false, fmt.Sprintf("%s stopped before it had prepared it", record.Successor.Founder))
	}
	return nil
}

func (t *tending) isAbandoned(ctx context.Context, founder id.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, status.Timeout)
	defer cancel()
	isPreparing, err := peer.CallJSON[bool](ctx, t.Peers, founder, methodPreparing, t.m.ID.Name)
	if err != nil {
		return time.Since(t.founderHeard) > founderPatience
	}
	t.founderHeard = time.Now()
	return !isPreparing
}

func (t *tending) drop(ctx context.Context, isRefused bool, why string) error {
	record, err := t.editSuccessor(ctx, t.m.ID.Name, catalog.Drop(t.m.ID, isRefused))
	if err == nil && record.Of(t.m.ID).ID != t.m.ID {
		t.m.Record("restore-abandoned", "a restore has changed nothing, since "+why)
	}
	return err
}

// takeOver stops the old group, commits its last request IDs and jobs, and takes its name.
func (t *tending) takeOver(ctx context.Context, l *member.Lead, old catalog.Service) error {
	if err := l.Confirm(ctx); err != nil {
		return err
	}
	client := (&operator.Client{Self: t.Self, Peers: t.Peers, Catalog: t.Catalog}).For(old)
	needsNothing := old.Successor.Forced || !l.AwaitsInheritance()
	stopped, err := retire.Stop(ctx, replaced{client}, retire.Request{
		Service: old, Archived: true, SetsAside: true, Force: needsNothing,
	})
	if errors.Is(err, retire.ErrRefused) {
		return t.drop(ctx, true, "the service has gone on to another release, or for too long")
	} else if err != nil {
		return err
	}
	if err := t.inherit(ctx, l, client, old.ID, stopped.Reported != nil); err != nil {
		return fmt.Errorf("take over the request IDs of %s: %w", old.ID, err)
	}
	t.m.ExpectName()
	stop := catalog.Stop{Reported: stopped.Reported, Archived: stopped.Unarchived == nil, Now: t.WallClock.Now}
	record, err := t.editSuccessor(ctx, old.ID.Name, catalog.TakeOver(t.m.ID, stop))
	if ending := record.EndingOf(old.ID); err == nil && ending.Archived {
		t.m.Record("restore-finished", fmt.Sprintf("a restore has taken over; `driftwell restore %s --at %s` undoes it",
			old.ID.Name, archive.FormatTime(ending.StoppedBy())))
	} else if err == nil {
		t.m.Record("restore-finished", "a restore has taken over; the archive may lack the end of the replaced state")
	}
	return err
}

// inherit commits the keys that the stopped group has acknowledged, and the times that its jobs have claimed.
// The keys go to a file first, since no entry is applied while they are being added.
func (t *tending) inherit(
	ctx context.Context, l *member.Lead, from *operator.Client, old id.Service, hasStopped bool,
) error {
	if !l.AwaitsInheritance() {
		return nil
	}
	path := filepath.Join(t.Files(t.m.ID).Dir, "inherited-keys")
	file, err := t.Disk.Create(path)
	if err != nil {
		return err
	}
	defer func() { _, _ = file.Close(), t.Disk.Remove(path) }() // It goes with the directory in any case.
	var size int64
	var claimed jobs.Report
	if hasStopped {
		if size, err = fetchKeys(ctx, from, old, io.NewOffsetWriter(file, 0)); err != nil {
			return err
		}
		if claimed, err = from.Jobs(ctx, old); err != nil {
			return err
		}
	}
	return l.Inherit(ctx, func(head *volume.View) error {
		keys, err := founding.OpenLedger(head, *t.m.Spec())
		if err == nil && hasStopped {
			err = archive.Decompress(io.NewSectionReader(file, 0, size), keys.RollBack)
		}
		if err == nil && len(claimed.Book.Records) > 0 {
			err = claimed.Book.Store(head)
		}
		if err != nil {
			return err
		}
		return errors.Join(keys.ForgetExpired(), keys.ExpireStamps())
	})
}

func fetchKeys(ctx context.Context, from *operator.Client, old id.Service, to io.Writer) (size int64, _ error) {
	ctx, cancel := notify.WithStallTimeout(ctx, stallTimeout)
	defer cancel()
	advance := notify.Progress(ctx)
	meter := &operator.Meter{Report: func(operator.Progress) { advance() }}
	err := from.ReadFromPrimary(ctx, old.Name, operator.MethodKeys, old.String(), func(r io.Reader) (err error) {
		size, err = io.Copy(io.MultiWriter(to, meter), r)
		return err
	})
	return size, err
}

// replaced is the [retire.Groups] of a service that has a successor.
type replaced struct{ client *operator.Client }

func (r replaced) Retire(ctx context.Context, old catalog.Service) (catalog.Retired, error) {
	retired, err := r.client.RetireAt(ctx, operator.RetireRequest{
		Service: old.ID, Release: old.Successor.Replaces, IsLate: time.Since(old.Successor.DecidedAt) > decisionLife,
	})
	if err != nil {
		return catalog.Retired{}, err
	} else if retired == nil {
		return catalog.Retired{}, retire.ErrRefused
	}
	return *retired, nil
}

func (r replaced) Flush(ctx context.Context, old catalog.Service) error {
	ctx, cancel := context.WithTimeout(ctx, lastFlushTimeout)
	defer cancel()
	flushed, err := r.client.FlushArchive(ctx, old.ID, false)
	if err == nil && (flushed.Timeline == "" || flushed.Problem != "") {
		return fmt.Errorf("the archive is not up to date: %s", flushed.Problem)
	}
	return err
}

// Instances returns none, since they go on when their directory is restored.
func (replaced) Instances(context.Context, catalog.Service) ([]catalog.Service, error) {
	return nil, nil
}
