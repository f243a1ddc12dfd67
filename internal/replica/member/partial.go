package member

// This decides when a member has a partial copy. Package partial says what that is.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path/filepath"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/partial"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/state/transfer"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// If less than minPartialBytes is missing, the full copy is ready about as soon as a partial one would be.
	minPartialBytes = 256 << 20
	// takeOverTimeout is how long a partial copy may stand in for a full one that has arrived and is catching up.
	takeOverTimeout = 30 * time.Second
)

var errMayNotAnswer = errors.New("this member may not answer reads itself")

// FeedPartialCopy serves [partial.Method]. The partial copy shows only what this member could show.
func (m *Member) FeedPartialCopy(ctx context.Context, stream io.ReadWriteCloser) error {
	freeBytes := diskspace.Sampled(m.FreeBytes)
	fit := func() error {
		switch {
		case !m.view.Load().standing.mayAnswer:
			return errMayNotAnswer
		case diskspace.Room(diskspace.Stock, freeBytes(), 0) < 0:
			return diskspace.ErrDiskFull
		}
		return nil
	}
	return m.WithStore(func(s *store.Store) error { return partial.Send(ctx, s, fit, stream) })
}

// wantsPartialCopy reports whether one is worth starting at that point of a transfer.
func (r *run) wantsPartialCopy(p transfer.Progress) bool {
	missingBytes := p.TotalBytes - p.DoneBytes
	if r.partial.Load() != nil || missingBytes < minPartialBytes || !r.refusedRead.Swap(false) {
		return false
	}
	return r.FreeBytes() >= roomToFinish(p)+p.TotalBytes/4 && r.Spec().CanUsePartialCopies()
}

// wantsPartialCopyAtOnce reports whether it is clear from the primary's report that one will be wanted. It then need
// not wait for a refused read, the image and the full copy's manifest, which take ten round trips.
func (r *run) wantsPartialCopyAtOnce(ofPrimary status.Report) bool {
	isForDemand := ofPrimary.Plan.Reason != "" && !ofPrimary.Asleep
	lacksAll := !disk.HasDir(r.node.Disk, r.files.VolumeDir())
	if !isForDemand || !lacksAll || ofPrimary.StateBytes < minPartialBytes || !r.Spec().CanUsePartialCopies() {
		return false
	}
	return r.FreeBytes() >= r.node.WantedFreeBytes()+2*diskspace.ForCopy(ofPrimary.StateBytes) // The image must still fit.
}

// yieldDiskToFullCopy ends a partial copy once the rest of the full one would not fit beside it. Neither the blocks
// of its feed nor those that the full copy takes from it pass the pace, which is what keeps the disk's reserve.
func (r *run) yieldDiskToFullCopy(p transfer.Progress) {
	c := r.partial.Load()
	if c != nil && !c.Ended() && r.FreeBytes() < roomToFinish(p) {
		c.Fail(diskspace.ErrDiskFull)
	}
}

// roomToFinish returns the free disk that a partial copy must leave for a transfer. That is a little more than the
// leader wants to see, since it gives up on a copy that has no room, and does not count the partial one's as room.
func roomToFinish(p transfer.Progress) (bytes int64) {
	const marginBytes = 64 << 20
	return diskspace.ForCopy(p.TotalBytes) - p.DoneBytes + marginBytes
}

func (r *run) partialConfig(source id.Node) partial.Config {
	feed := func(ctx context.Context) (io.ReadWriteCloser, error) {
		return r.node.Peers.PromptStreamAbout(ctx, source, partial.Method, r.ID.String())
	}
	blocks := func(ctx context.Context) (io.ReadWriteCloser, error) {
		return r.node.Peers.StreamAbout(ctx, source, MethodCopy, r.ID.String())
	}
	return partial.Config{
		Sandbox: r.Sandbox, Disk: r.node.Disk, Volume: r.volumeOptions(),
		Feed: feed, Blocks: blocks, AskCommitted: r.askLeaderForVersion, AwaitImage: func() {},
	}
}

func (r *run) startPartialCopy(source id.Node, pace transfer.Pace, awaitImage func()) {
	config, freeBytes := r.partialConfig(source), diskspace.Sampled(r.FreeBytes)
	config.Path, config.Pace, config.AwaitImage = filepath.Join(r.files.Dir, "partial"), pace, awaitImage
	// It fails before it takes the disk that the full copy needs.
	config.Volume.MaySpill = func() bool {
		return freeBytes() >= roomToFinish(cmp.Or(r.copying.Load(), &fetchProgress{}).Progress)
	}
	r.partial.Store(partial.Start(config))
}

func (r *run) partialVolume() *volume.Partial {
	if c := r.partial.Load(); c != nil {
		return c.Volume()
	}
	return nil
}

func (r *run) dropPartialCopy() {
	if c := r.partial.Swap(nil); c != nil {
		c.Close()
	}
}

// replacePartialCopy closes any partial copy once the reader of s can take its reads.
func (r *run) replacePartialCopy(s *store.Store) {
	c := r.partial.Load()
	if c == nil {
		return
	}
	c.CloseAfter(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, takeOverTimeout)
		defer cancel()
		settled := func() bool {
			standing := r.view.Load().standing
			return standing.mayAnswer || standing.witness
		}
		// Whatever fails here, the partial copy has had its time.
		goal := c.Version()
		if r.changed.Until(ctx, settled) == nil && s.Await(ctx, func() bool { return s.Version() >= goal }) == nil {
			_ = s.Reader.Prepare(ctx)
		}
	})
}
