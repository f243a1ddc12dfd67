package primary

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/primary/admit"
	"github.com/driftwell/driftwell/internal/replica/primary/commit"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// CutMount is as much of a [Mount] as it takes to cut it.
type CutMount interface {
	Cut(ctx context.Context, freezer capture.Freezer, seal func() error) error
	CutPromptly(ctx context.Context, freezer capture.Freezer, seal func() error) error
	CanCutPromptly() bool
	WriteBackEarly()
	Pace(allowanceBytes int64)
	Hold() (release func())
	Activity() <-chan struct{}
}

// committer does what package commit says. This file joins the pipeline to goroutines and timers, cut.go takes the
// cuts, ship.go proposes them, and hold.go has streams wait for them.
type committer struct {
	*lifetime
	head    *volume.View
	mount   CutMount
	ledger  *ledger.Ledger
	group   Group
	app     *supervisor
	viewer  *viewer
	flood   *floodWatch
	shipper *shipper

	// mu guards the pipeline and the holds. See [committer.update]. It is taken before admission's lock.
	mu       sync.Mutex
	pipeline *commit.Pipeline
	holds
	// The first alarm calls the pipeline's Tick, and the second sends on taskDue.
	tick, task *alarm
	taskDue    chan struct{}
	// progress is broadcast when a cut has been sealed, proposed or committed.
	progress notify.Signal

	// appMaySave is false for an app with no stop_grace. Its starts have nothing to consume, and are cut as they go.
	appMaySave bool
	launches   *Launches
	// awaitsLaunch is set while the next start is held back.
	awaitsLaunch atomic.Bool
	// roomForStart is [Config.RoomForStart], which is next asked once a start has written roomCheckBytes.
	roomForStart   func(ctx context.Context, cutBytes int64) error
	roomCheckBytes atomic.Int64

	// mustAge has the next cut let the ledger forget, even if it records no write.
	mustAge atomic.Bool
	// inGrace is set while the app is using its stop_grace.
	inGrace atomic.Bool
	// uncommittedSaves counts the planned stops whose last cut has not committed.
	uncommittedSaves atomic.Int32
	// entries counts those that have committed.
	entries                   atomic.Uint64
	cuts, unquietCuts, writes atomic.Uint64
}

// newCommitter returns one that lacks only its app and its viewer, which need it in turn.
func newCommitter(life *lifetime, cfg *Config, keys *ledger.Ledger, admission *admit.Controller) *committer {
	c := &committer{
		lifetime: life, head: cfg.Head, mount: cfg.Mount, ledger: keys, group: cfg.Group,
		taskDue: make(chan struct{}, 1), roomForStart: cfg.RoomForStart, appMaySave: cfg.Spec.Grace() > 0,
		launches: cmp.Or(cfg.Launches, new(Launches)),
		pipeline: commit.New(commit.Config{
			Admission: admission, Committed: cfg.Head.Version(), HasReaders: cfg.Spec.ReaderKind() != spec.ReadersNone,
			HasLiveReaders: cfg.Spec.ReaderKind() == spec.ReadersLive,
			LongRoom:       keys.RoomBesideLongWrites(cfg.Spec.Resources.DiskBytes),
		}),
	}
	c.shipper = newShipper(c, cfg)
	c.tick = newAlarm(func() { c.update(c.pipeline.Tick) })
	c.task = newAlarm(func() { c.update(func(time.Duration) {}) })
	c.mustAge.Store(keys.NeedsMilestone())
	c.pipeline.SetResponseRoom(0, keys.RoomForAnswers())
	return c
}

// update gives the pipeline an input, and sets the alarms for what it wants next.
func (c *committer) update(input func(now time.Duration)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	input(now)
	if c.ctx.Err() != nil {
		return
	}
	c.tick.setBy(now, c.pipeline.TickAt(now))
	if at := c.pipeline.TaskAt(); at <= now {
		notify.Wake(c.taskDue)
	} else {
		c.task.setBy(now, at)
	}
}

// is evaluates a condition of the pipeline.
func (c *committer) is(condition func() bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return condition()
}

// await returns nil once ready is true of the pipeline, unless ctx or the Primary ends first.
func (c *committer) await(ctx context.Context, ready func() bool) error {
	if !c.is(ready) {
		ctx, cancel := notify.Either(ctx, c.ctx)
		defer cancel()
		if err := c.progress.Until(ctx, func() bool { return c.is(ready) }); err != nil {
			return err
		}
	}
	return c.Err()
}

func (c *committer) status() commit.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pipeline.Status(c.now())
}

// awaitCommits returns nil once no cut is waiting to commit.
func (c *committer) awaitCommits(ctx context.Context) error {
	return c.await(ctx, func() bool { return !c.pipeline.Status(c.now()).Committing })
}

// cutAgain has a drained pipeline take one more cut, and returns nil once that is proposed.
func (c *committer) cutAgain(ctx context.Context) error {
	c.update(c.pipeline.CutAgain)
	return c.await(ctx, c.pipeline.Drained)
}

func (c *committer) wantCut(within time.Duration) {
	c.update(func(now time.Duration) { c.pipeline.WantCut(now + within) })
}

func (c *committer) committed(entryBytes int, version id.Version) {
	c.entries.Add(1)
	c.update(func(now time.Duration) { c.pipeline.Committed(now, entryBytes, version) })
	c.progress.Broadcast()
}

func (c *committer) revealed(committed id.Version) id.Version {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pipeline.Revealed(committed)
}
