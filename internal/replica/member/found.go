package member

// A group begins from a volume that is prepared before its first member starts.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/deployjobs"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/replica/founding"
	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/replica/statecheck"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// startSlack is how long a founder may take to start its app, beyond the app's own limit.
const startSlack = time.Minute

// smallFoundingBytes is the state with which a tenant's service may begin though the disk has no room for imports.
const smallFoundingBytes = 1 << 20

// CreateVolume prepares the volume of a new service. After an error it leaves no files.
func (m *Member) CreateVolume(ctx context.Context, with founding.Material) error {
	if err := m.files.Make(); err != nil {
		return err
	}
	if err := m.files.MarkNeverServed(); err != nil {
		return errors.Join(err, m.node.Disk.RemoveAll(m.files.Dir))
	}
	if with.Staged != nil {
		err := with.CheckKey(with.Staged.Head)
		if err == nil {
			err = with.Staged.Finish(release.Found(with.First, m.node.WallClock.Now()))
		}
		if err == nil {
			err = m.Adopt(with.Staged)
		}
		if err != nil {
			return errors.Join(err, m.node.Disk.RemoveAll(m.files.Dir))
		}
		return nil
	}
	options := m.volumeOptions()
	othersBytes, end := m.node.BeginUpload(m.Sandbox.Tenant)
	defer end()
	options.MaySpill = func() bool { return m.hasRoomForFiles(othersBytes) }
	load := m.node.names.BeginImport()
	defer load.End(0)
	options.AdmitNames = load.Admit
	v, err := volume.Create(m.node.Disk, m.files.VolumeDir(), options)
	if err == nil {
		err = errors.Join(m.fill(ctx, v, with, othersBytes), v.Close())
	}
	if err != nil {
		return errors.Join(err, m.node.Disk.RemoveAll(m.files.Dir))
	}
	return nil
}

func (m *Member) fill(ctx context.Context, v *volume.Volume, with founding.Material, othersBytes int64) error {
	img, err := m.Sandbox.Image(ctx, with.First.Code.ImageDigest)
	if err != nil {
		return err
	}
	head, err := v.Head()
	if err != nil {
		return err
	}
	contents := layout.Contents{Spec: *m.Spec(), Image: img, Stream: with.State, Restored: with.Restored}
	contents.MayCover = with.Marks != nil || with.First.Forced
	if err := layout.Populate(ctx, head, contents); err != nil {
		return fmt.Errorf("prepare the state directory: %w", err)
	}
	if err := deployjobs.In(head, *m.Spec(), img).Finish(with.SkippedJobs...); err != nil {
		return err
	}
	if with.Restored {
		if err := founding.RestoreLedger(ctx, head, with.State, cmp.Or(with.LedgerBytes, math.MaxInt64)); err != nil {
			return err
		}
		if err := cmp.Or(with.CheckKey(head), restoreMarks(head, with.Marks)); err != nil {
			return err
		}
	}
	if with.FillLedger != nil {
		if err := with.FillLedger(head); err != nil {
			return err
		}
	}
	if err := release.Found(with.First, m.node.WallClock.Now()).Store(head); err != nil {
		return err
	}
	cut, err := head.Seal()
	if err != nil {
		return err
	}
	if cut != nil {
		cut.Release()
	}
	// What fits in memory has taken no disk yet, so nobody has asked whether there is room.
	if stats := v.Stats(); m.Sandbox.Tenant != "" && stats.DiskBytes > smallFoundingBytes {
		m.node.founding.Lock()
		defer m.node.founding.Unlock()
		// If it becomes the node's largest service, others' files will have to leave its headroom too.
		addedHeadroomBytes := diskspace.HeadroomBytes(stats.DiskBytes) - cmp.Or(m.node.headrooms.Load(), &headrooms{}).ofState
		if !m.hasRoomForFiles(stats.MemoryBytes + othersBytes + max(0, addedHeadroomBytes)) {
			return fmt.Errorf("prepare the state directory: %w", diskspace.ErrDiskFull)
		}
	}
	// A restore goes ahead all the same, since its primary can hand over, and there may be no other way to its data.
	if stats := v.Stats(); !with.Restored && !m.hasRoomForFirstWrite(stats) {
		return fmt.Errorf("%s could take no write with this state, so make room or deploy at another site: %w",
			m.node.Self, diskspace.ErrDiskFull)
	}
	return follow.Found(v, driver.FoundingMark())
}

// restoreMarks follows [founding.RestoreLedger].
func restoreMarks(head *volume.View, marks *operator.Marks) error {
	if marks != nil {
		return errors.Join(systemfile.LeftWrites.Remove(head), statecheck.RestoreLeftovers(head, marks.Leftovers))
	}
	if _, err := systemfile.LeftWrites.Stat(head); err == nil {
		return errors.New("the backup has writes of a later release than its own, and this driftwell command is too " +
			"old to keep the app from running on them; restore it with the cluster's version")
	}
	return nil
}

func (m *Member) hasRoomForFirstWrite(stats volume.Stats) bool {
	first := diskspace.Demand{Class: diskspace.Write, StateBytes: stats.StateBytes}
	if !first.Fits(m.node.FreeBytes() - stats.MemoryBytes) {
		m.node.SweepRetained(m.node.WantedFreeBytes() + stats.MemoryBytes)
	}
	return first.Fits(m.node.FreeBytes() - stats.MemoryBytes)
}

// AwaitHealthy gives the app of a member that has just founded its group one chance to start. If the member hands over
// meanwhile, as it does when its disk fills, it is the new primary's app that counts.
func (m *Member) AwaitHealthy(ctx context.Context) error {
	defer m.Engage()()
	for deadline := time.Now().Add(m.Spec().Limits.StartTimeout + startSlack); time.Now().Before(deadline); {
		if failure := m.failure.Load(); failure != nil {
			return *failure
		}
		if p := m.view.Load().primary(); p != nil {
			if stats := p.Stats(); stats.AppError != nil {
				return m.AppError(stats.AppError)
			} else if stats.Healthy || m.isStartedEnough() {
				return nil
			}
		} else if m.servesElsewhere(ctx) {
			return nil
		}
		if !notify.Sleep(ctx, operator.ProgressPoll/10) {
			return context.Cause(ctx)
		}
	}
	return m.AppError(errors.New("the app could not be started"))
}

// AwaitVoters returns once this member knows its group to have all its voters, or after a timeout.
func (m *Member) AwaitVoters(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = m.changed.Until(ctx, func() bool { // the caller looks either way
		r := m.view.Load().run
		return r != nil && r.driver.Status().Voters() >= m.Spec().Voters()
	})
}

func (m *Member) servesElsewhere(ctx context.Context) bool {
	hasLeft := notify.Closed(m.done) // as it does if its node is drained
	if leader := m.Report().Group.Leader; !hasLeft && (leader == "" || leader == m.node.Self) {
		return false
	}
	reports, err := m.Collect(ctx)
	return err == nil && reports.Record.ID == m.ID && reports.Reports[reports.Best].Serving
}

// AppError adds the last that the app printed to an error.
func (m *Member) AppError(err error) error {
	return &operator.AppError{Err: err, Output: m.Sandbox.Output.Tail(sandbox.ErrorLines)}
}
