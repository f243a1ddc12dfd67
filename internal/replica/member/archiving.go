package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/archiver"
	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/replica/tail"
	"github.com/driftwell/driftwell/internal/state/volume"
)

func (r *run) newArchiver() *archiver.Archiver {
	n := r.node
	return archiver.New(archiver.Config{
		Service: r.ID, Tenant: r.Sandbox.Tenant, Stores: n.Archives, Slots: &n.archiveSlots, Vault: n.Vault,
		Hold: r.holdVolume, WriteImage: r.writeImage, Event: r.Record, Clock: n.Clock, Now: n.WallClock.Now,
		Record: func() catalog.Service { record, _ := n.Catalog.Service(r.ID.Name); return record },
		Entries: func(from, through id.Index) ([]group.Entry, error) {
			return group.ReadEntries(r.space.Log, from, through)
		},
		Restarts: func() (lineage.Restarts, []group.RestartPlace, bool) {
			if d := r.group(); d != nil {
				if committed := d.Status().Configuration; committed != nil {
					return committed.Restarts, committed.RestartsAt, true
				}
			}
			return lineage.Restarts{}, nil, false
		},
	})
}

func (r *run) holdVolume(open bool) (_ *volume.Volume, letGo func()) {
	if !open && !r.awake() {
		return nil, func() {}
	}
	letGo = func() { r.release(lifecycle.Background) }
	if v := r.hold(lifecycle.Background); v.store != nil {
		return v.store.Volume, letGo
	}
	return nil, letGo
}

func (m *Member) writeImage(ctx context.Context, digest string, w io.Writer) error {
	m.Sandbox.CheckImage(ctx, digest) // otherwise only a restore would show that it is damaged
	if _, err := m.Sandbox.Image(ctx, digest); err != nil {
		return fmt.Errorf("%w: %w", archiver.ErrNoImage, err)
	}
	pack, err := m.node.Images.Open(digest)
	if err != nil {
		return err
	}
	_, err = io.Copy(w, pack)
	return errors.Join(err, pack.Close())
}

// applyAndDate applies an entry, and tells the archiver. A cut is dated before any of its responses can leave, so
// a write that was acknowledged by some time is in the state of that time.
func (r *run) applyAndDate(s *store.Store, committed driver.Entry) (entry.Kind, error) {
	now, point := r.arrivals.date(committed.Position(), time.Now()), archive.Point{Index: committed.Index}
	kind, err := s.Apply(committed)
	if err != nil {
		return kind, err
	} else if kind == entry.Tombstone {
		r.archiver.Retired(committed.Index)
		r.noteTombstone(committed.Position())
		return kind, nil
	}
	if quiet, midCut := s.Moment(); !midCut {
		point.Version, point.Release, point.Quiet = s.Version(), s.Releases().Current.Number, quiet
		if kind == entry.Part || kind == entry.Report {
			point.Time = now
		}
	}
	r.archiver.Applied(point)
	return kind, nil
}

// noteTombstone lets the log be archived from a quarantined copy, if a restore is replacing the group.
func (r *run) noteTombstone(at group.Position) {
	if record := r.record(); record.Successor == nil && record.ID == r.ID {
		return
	}
	if err := tail.NoteTombstone(r.node.Disk, r.files.VolumeDir(), r.ID.Incarnation, at); err != nil {
		r.logger.Warn("noting the group's end", "error", err)
	}
}

// FlushArchive has a leader store every write that was acknowledged before the call.
func (m *Member) FlushArchive(ctx context.Context, asked operator.FlushRequest) (flushed operator.Flushed, _ error) {
	if err := m.WithLead(func(l *Lead) error { _, err := l.CommittedVersion(ctx); return err }); err != nil {
		return flushed, err
	}
	r := m.view.Load().run
	if r == nil {
		return flushed, leader.ErrNotPrimary
	}
	var err error
	flushed.Timeline, flushed.Through, err = r.archiver.Flush(ctx, asked.NewBase)
	if err == nil && asked.Check {
		err = r.archiver.Secure(ctx)
	}
	if errors.Is(err, archiver.ErrNotLeading) {
		return flushed, leader.ErrNotPrimary
	} else if err != nil {
		flushed.Problem, flushed.Pending = err.Error(), errors.Is(err, archiver.ErrPending)
	}
	return flushed, nil
}
