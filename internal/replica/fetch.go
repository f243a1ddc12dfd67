package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/state/transfer"
	"github.com/driftwell/driftwell/internal/state/transfer/pace"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// copyStallTimeout gives up on a source that is up but sends nothing.
const copyStallTimeout = 30 * time.Second

var errCopyStalled = errors.New("the source has stopped sending")

// Fetch implements [driver.Machine]. Whatever verifies is reused, of the old
// volume or of one that this node dropped.
func (m *machine) Fetch(ctx context.Context, from []id.Node) (mark []byte, err error) {
	m.replacing.Lock()
	defer m.replacing.Unlock()
	member := m.stay.member
	if err := m.drop(false); err != nil {
		member.logger.Warn("closing a copy that is to be replaced", "error", err)
	}
	defer member.host.turns.fetches.Enter(ctx, member.wakefulness.Busyness)()
	defer m.progress.Store(nil)
	// The image comes first, because an image must leave more of the disk free than a copy.
	if record, ok := member.host.Catalog.Service(member.id.Name); ok && record.ImageDigest != "" {
		_, _ = member.image(ctx, record.ImageDigest, from...) // opening the copy tries again, and reports a failure
	}
	err = errors.New("no member with a full copy is reachable")
	for _, source := range backupsFirst(from, m.stay.group().Status().Leader) {
		var v *volume.Volume
		if v, err = m.receive(ctx, source); err == nil {
			return m.adopt(ctx, v)
		}
		if ctx.Err() != nil || isFull(err) {
			break
		}
		member.logger.Warn("copy failed", "from", source, "error", err)
	}
	return nil, err
}

// backupsFirst spares the primary's disk and links, if another can send the copy.
func backupsFirst(sources []id.Node, primary id.Node) []id.Node {
	if i := slices.Index(sources, primary); i >= 0 {
		return slices.Concat(sources[:i], sources[i+1:], sources[i:i+1])
	}
	return sources
}

func isFull(err error) bool {
	return errors.Is(err, diskspace.ErrDiskFull) || errors.Is(err, transfer.ErrNoSpace) || errors.Is(err, syscall.ENOSPC)
}

func (m *machine) receive(ctx context.Context, source id.Node) (*volume.Volume, error) {
	member, h := m.stay.member, m.stay.member.host
	if err := h.spares.Take(member.id, member.volumeDir(), member.markUntrusted); err != nil {
		return nil, fmt.Errorf("reuse a dropped copy: %w", err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(copyStallTimeout, func() { cancel(errCopyStalled) })
	stalled.Stop() // until the old blocks have been read, and the source is asked
	defer stalled.Stop()

	voter := slices.ContainsFunc(m.stay.group().Status().Members, func(o driver.MemberStatus) bool { return o.Node == h.Self && o.Voter })
	began := time.Now()
	var last transfer.Progress
	v, err := transfer.Receive(ctx, disk.OS{}, member.volumeDir(),
		transfer.Options{Volume: member.volumeOptions(), Pace: h.paceFrom(source, voter)},
		func(ctx context.Context) (io.ReadWriteCloser, error) {
			stream, err := h.Peers.StreamAbout(ctx, source, methodCopy, member.id.String())
			return watchedStream{stream, stalled}, err
		},
		func(p transfer.Progress) { last = p; m.progress.Store(&p) })
	if isFull(err) {
		h.sweepSpares(math.MaxInt64)
		// A volume that the transfer has not begun on may be the last one left.
		if last.Round > 0 {
			err = errors.Join(err, os.RemoveAll(member.volumeDir()))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("copy from %s: %w", source, err)
	}
	if err := member.trust(); err != nil {
		return nil, errors.Join(err, v.Close())
	}
	version, _, _ := v.Committed()
	member.record("copied", fmt.Sprintf("built a full copy at version %d from %s in %v: %d bytes received, %d reused",
		version, source, time.Since(began).Round(time.Millisecond), last.WireBytes, last.ReusedBytes))
	return v, nil
}

// watchedStream puts off a timer each time that it is read.
type watchedStream struct {
	io.ReadWriteCloser
	stalled *time.Timer
}

func (s watchedStream) Read(p []byte) (int, error) {
	s.stalled.Reset(copyStallTimeout)
	return s.ReadWriteCloser.Read(p)
}

// paceFrom keeps a copy from filling either the link or the disk.
func (h *Host) paceFrom(source id.Node, voter bool) transfer.Pace {
	reserveBytes := int64(diskspace.CopyReserveBytes)
	if voter {
		reserveBytes = diskspace.VoterCopyReserveBytes
	}
	pacer := pace.New(func() time.Duration {
		h.Peers.Heed(source)
		return h.Peers.LatestRTT(source)
	})
	return func(ctx context.Context, bytes int) (arrived func(), err error) {
		if h.freeBytes() < reserveBytes {
			if h.sweepSpares(spareReserveBytes); h.freeBytes() < reserveBytes {
				return nil, diskspace.ErrDiskFull
			}
		}
		return pacer.Admit(ctx, bytes)
	}
}

func (h *Host) sendCopy(ctx context.Context, subject string, stream io.ReadWriteCloser) error {
	service, err := id.ParseService(subject)
	if err != nil {
		return err
	}
	defer h.hold(service)()
	s, err := h.store(service)
	if err != nil {
		return err
	}
	return transfer.Send(ctx, s.volume, stream)
}
