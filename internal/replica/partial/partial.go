// Package partial lets a member answer reads while its full copy is still on the way, or as a cache if none would fit.
//
// The source pins one version, sends its tree, and then passes on each entry that it applies, with the blocks that
// decoding it needs. The member runs an ordinary store and reader on that volume, and fetches the blocks that reads
// are likely to need. It throws all of this away when the full copy takes over.
//
// It keeps these invariants:
//
//   - A block comes from the pinned version itself, or is decoded from an entry. No checksum decides which it is (I5).
//   - The group knows nothing of a partial copy. It takes no checkpoint, is never a source, cannot lead,
//     and does not survive a crash (I4, I7).
//   - It answers only once it has caught up with the leader (I8, I10), and stops while it knows that it is behind.
//   - No client waits for a block. While the app waits for one, every read is refused, and so goes elsewhere.
//     A cache always lacks some, so it refuses only the reads that are late or unsuccessful meanwhile.
//
// A Copy owns its goroutines. Its containers, streams and file are gone when Close returns.
package partial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/sandbox"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/state/transfer"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// A copy has caught up if it reaches the leader's version within maxLag of being told it.
	maxLag = time.Second
	// askAgainAfter is the pause after the leader has not named its version.
	askAgainAfter = 250 * time.Millisecond
	// checkEvery is how often a copy that is being read compares itself with the leader.
	checkEvery = time.Second
)

// ErrNotReady makes gateways try again soon.
var ErrNotReady = &exchange.Refused{
	Code: exchange.Starting, Reason: "this member's copy is still arriving, and lacks what reads need",
}

// errMissed leaves gateways sending the cache other reads.
var errMissed = &exchange.Refused{Code: exchange.Missed, Reason: "this member's cache lacks what the read needs"}

// Config is what a Copy works with.
type Config struct {
	Sandbox *sandbox.Sandbox
	// Disk gets a file at Path, whose name is removed at once.
	Disk   disk.FS
	Path   string
	Volume volume.Options
	// Feed leads to the source's [Send], and Blocks to its [transfer.Send]. Pace is that of the full copy.
	Feed, Blocks transfer.Dial
	Pace         transfer.Pace
	// AskCommitted asks the leader for its committed version.
	AskCommitted func(context.Context) (id.Version, error)
	// AwaitImage returns once the member's own fetch of the app's image has ended.
	AwaitImage func()
	// RoomBytes is set for a cache, and says how much more of the disk it could take. That may be negative.
	RoomBytes func() int64
}

// Copy is one partial copy, from one source. It is safe for concurrent use.
type Copy struct {
	cfg    Config
	ctx    context.Context
	cancel context.CancelCauseFunc
	done   chan struct{}

	volume atomic.Pointer[volume.Partial]
	// store is set once the copy may answer.
	store atomic.Pointer[store.Store]
	// behind is set from when the copy fails to reach the leader's version until it does. Each read wakes wasRead.
	behind  atomic.Bool
	wasRead chan struct{}
}

// Start begins a partial copy, which lasts until it fails or is closed.
func Start(cfg Config) *Copy {
	c := &Copy{cfg: cfg, done: make(chan struct{}), wasRead: make(chan struct{}, 1)}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	go func() {
		defer close(c.done)
		c.cancel(c.run())
		c.store.Store(nil)
		c.volume.Store(nil)
		if err := context.Cause(c.ctx); !errors.Is(err, store.ErrClosed) {
			cfg.Sandbox.Logger.Warn("a partial copy has ended, so its reads go elsewhere", "error", err)
		}
	}()
	return c
}

// Close stops the reader, and gives back the disk and the memory.
func (c *Copy) Close() {
	c.cancel(store.ErrClosed)
	<-c.done
}

// CloseAfter ends the copy when wait returns. wait runs in the background, and must return when its context ends.
func (c *Copy) CloseAfter(wait func(context.Context)) {
	go func() {
		wait(c.ctx)
		c.cancel(store.ErrClosed)
	}()
}

// Fail ends the copy, and does not wait for that.
func (c *Copy) Fail(cause error) { c.cancel(cause) }

// Ended reports whether the copy has failed or been closed.
func (c *Copy) Ended() bool { return c.ctx.Err() != nil }

// IsGone reports whether [Copy.Close] would return at once.
func (c *Copy) IsGone() bool { return notify.Closed(c.done) }

// Releases returns those of the copy's version, or nil if it may not answer.
func (c *Copy) Releases() *store.Releases {
	if s := c.store.Load(); s != nil {
		return s.Releases()
	}
	return nil
}

// Volume returns the blocks, for the full copy to reuse, or nil if there are none or the copy has ended.
func (c *Copy) Volume() *volume.Partial {
	if c.Ended() {
		return nil
	}
	return c.volume.Load()
}

func (c *Copy) run() (err error) {
	began := time.Now()
	feed, err := transfer.OpenPartial(c.ctx, c.cfg.Disk, c.cfg.Path, c.cfg.Volume, c.cfg.Feed)
	if err != nil {
		return err
	}
	c.volume.Store(feed.Volume)
	if c.isCache() {
		feed.MaxHintedBytes = max(1, CacheBytes(0, c.cfg.RoomBytes())*3/4)
	}
	var receiving sync.WaitGroup
	receiving.Go(func() { c.cancel(feed.Run(c.ctx, c.cfg.Blocks, c.cfg.Pace)) })
	defer receiving.Wait()

	c.cfg.AwaitImage()
	s, err := store.New(c.ctx, store.Config{
		Sandbox: c.cfg.Sandbox, Fail: c.cancel, OnReleases: func(*store.Releases) {}, OnPrepared: func(error) {},
	}, feed.Volume.Volume)
	if err != nil {
		c.cancel(err)
		return err
	}
	group, ctx := errgroup.WithContext(c.ctx)
	group.Go(func() error { return follow(ctx, feed, s) })
	group.Go(func() error { return c.open(ctx, feed, s, began) })
	group.Go(func() error { c.keepUp(ctx, s); return nil })
	if c.isCache() {
		group.Go(func() error { return c.keepWithinBound(ctx, feed.Volume) })
	}
	c.cancel(group.Wait())
	return s.Close(false)
}

func follow(ctx context.Context, feed *transfer.Partial, s *store.Store) error {
	for !s.Retired() {
		data, err := feed.Next(ctx)
		if err != nil {
			return err
		}
		e, err := decodeEntry(data)
		if err != nil {
			return err
		}
		if _, err := s.Apply(e); err != nil {
			return fmt.Errorf("apply entry %d: %w", e.Index, err)
		}
	}
	return store.ErrClosed
}

// open lets reads in, once the likely blocks have arrived and the copy has caught up.
func (c *Copy) open(ctx context.Context, feed *transfer.Partial, s *store.Store, began time.Time) (err error) {
	if !notify.Await(ctx, feed.Warm()) {
		return context.Cause(ctx)
	}
	prepared := make(chan error, 1)
	go func() { prepared <- s.Reader.Prepare(ctx) }()
	defer func() { err = cmp.Or(err, <-prepared) }()
	c.catchUp(ctx, s)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	c.store.Store(s)
	kind, purpose := "partial-copy", "until its full copy arrives"
	if c.isCache() {
		kind, purpose = "cache-opened", "from a cache"
	}
	c.cfg.Sandbox.Record(kind, fmt.Sprintf("answers reads %s: %d bytes received in %v",
		purpose, feed.WireBytes(), time.Since(began).Round(time.Millisecond)))
	return s.Reader.Prepare(ctx) // in case the copy had no version for readers before
}

// follower is what a Copy needs of its store to tell whether it keeps up.
type follower interface {
	Version() id.Version
	Await(ctx context.Context, reached func() bool) error
}

// catchUp returns once s has reached a version of the leader's in time, or ctx has ended.
// A leader that does not answer changes nothing, since a site that is cut off goes on serving reads.
func (c *Copy) catchUp(ctx context.Context, s follower) {
	for ; ctx.Err() == nil; notify.Sleep(ctx, askAgainAfter) {
		goal, err := c.cfg.AskCommitted(ctx)
		if err != nil {
			continue
		}
		inTime, cancel := context.WithTimeout(ctx, maxLag)
		err = s.Await(inTime, func() bool { return s.Version() >= goal })
		cancel()
		c.behind.Store(err != nil)
		if err == nil {
			return
		}
	}
}

// keepUp notices a source that has lost touch with the leader, whose feed looks like that of an idle service.
func (c *Copy) keepUp(ctx context.Context, s follower) {
	for notify.Sleep(ctx, checkEvery) && notify.Await(ctx, c.wasRead) {
		c.catchUp(ctx, s)
	}
}

// Ready reports whether a read has a chance just now.
func (c *Copy) Ready() bool {
	v := c.Volume()
	return v != nil && c.store.Load() != nil && !c.behind.Load() && (c.isCache() || !notify.Closed(v.Stalled()))
}

// Version returns the committed version, or zero if the copy may not answer.
func (c *Copy) Version() id.Version {
	if s := c.store.Load(); s != nil {
		return s.Version()
	}
	return 0
}

// Serve is like [reader.Reader.Serve], but refuses rather than wait for a block.
func (c *Copy) Serve(ctx context.Context, req *exchange.Request, atLeast id.Version) (*exchange.Answer, error) {
	s, v := c.store.Load(), c.volume.Load()
	if s == nil || v == nil {
		return nil, ErrNotReady
	}
	rule := stallRule{stalled: v.Stalled(), refusal: ErrNotReady}
	if c.isCache() {
		rule.refusal, rule.patience, rule.isAbandoned = errMissed, min(req.MaxWait/4, maxPatience), v.IsAbandoned
	}
	// A read goes on in the app after it has been refused here, and by then its caller has closed any body.
	if req.Body.Len() > 0 {
		return nil, rule.refusal
	}
	notify.Wake(c.wasRead)
	own := *req
	own.Header, own.Body = req.Header.Clone(), nil
	return rule.run(func() (*exchange.Answer, error) { return s.Reader.Serve(ctx, &own, atLeast) })
}
