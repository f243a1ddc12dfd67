// Package standby lets a new primary start with a warm page cache.
//
// A miss in a mount's cache costs the app a round trip to the node. A cold database misses
// several times in each write, which halves its rate just when it has a backlog to clear.
// So the leader of a busy service asks its likely [Successors] to stand by. Each has a
// [Keeper], which keeps a [capture.Standby] filled, and a container waiting on it, until
// the request lapses or they are needed. If its spec asks, a slow app is also run in that container,
// at any rate of requests, until it first looks at its state (see [capture.Visit]).
//
// Whatever fails here, the next primary only starts cold.
//
// A Keeper has one goroutine while it has a mount and up to two for an app that is started early,
// and Successors one for each request that is on its way. An idle service has neither.
package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/state/blockset"
	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// lease is how long a Keeper stands by after it was last asked to. It outlasts a renewal that fails.
	lease = 2*renewal + renewal/2
	// maxRemakes bounds the mounts that one request may cost, if the layer keeps changing.
	maxRemakes = 3
	// fillStep bounds how long a promotion waits for the mount to be free.
	fillStep = 3 * time.Millisecond

	// All of a node's standbys share its memory divided by memoryShare, and none has more than maxBytes.
	memoryShare, maxBytes = 8, 2 << 30
)

var (
	errGone   = errors.New("the standby was promoted or closed")
	errLapsed = errors.New("nobody has asked for it lately")
)

// Memory divides a part of a node's memory evenly among its standbys. It is safe for concurrent use.
type Memory struct {
	MachineBytes int64
	users        atomic.Int64
}

func (m *Memory) shareBytes() int64 {
	return min(maxBytes, m.MachineBytes/memoryShare/max(1, m.users.Load()))
}

// Config is what a Keeper works with.
type Config struct {
	Volume *volume.Volume
	// Dir is where the Keeper may make directories to mount on.
	Dir    string
	Memory *Memory
	// Mount is [capture.NewStandby].
	Mount func(dir string, v *volume.Volume, options capture.Options) (*capture.Standby, error)
	// IsOver reports whether a release is known to have failed or been superseded. It must not wait.
	IsOver func(id.Release) bool
	Logger *slog.Logger
}

// Keeper looks after the standby mount of one copy. It is safe for concurrent use.
type Keeper struct {
	// Reads holds the blocks that the app has lately been seen to read, by this copy's readers or at the primary.
	Reads blockset.Recent

	cfg         Config
	goroutines  sync.WaitGroup
	cachedBytes atomic.Int64
	// early is that of the mount's container, for those who must not wait for the lock.
	early atomic.Pointer[earlyRun]
	// progress is broadcast when a mount has been filled, or is gone.
	progress notify.Signal

	mu      sync.Mutex
	current *mount
	order   *order // nil once it has been promoted or told to stand down
	closed  bool
	// slot alternates between two directories, since the last standby may be the running primary's mount.
	slot int
}

// mount is a standby with the Keeper's notes on it. The Keeper's lock guards it.
type mount struct {
	*capture.Standby
	waiting waitingApp
	options capture.Options
	expires time.Time
	filled  bool
	stop    context.CancelFunc
	// earlyExits counts the apps of one release that have exited while they waited.
	earlyExits int
}

// suits compares the options that come from a release's spec.
func (m *mount) suits(options capture.Options) bool {
	return m.options.Locks == options.Locks && m.options.LayersDir == options.LayersDir &&
		m.options.Litter == options.Litter && slices.Equal(m.options.Disposable, options.Disposable) &&
		slices.Equal(m.options.StateDirs, options.StateDirs) &&
		m.options.FlushesDisposable == options.FlushesDisposable
}

// NewKeeper returns a Keeper that is not standing by. It must be closed before the volume is.
func NewKeeper(cfg Config) *Keeper { return &Keeper{cfg: cfg} }

// Need says what a standby is for.
type Need struct {
	// Quiet says that the service has too few requests to need a warm cache.
	Quiet bool `json:",omitempty"`
	// Early has the app started beforehand.
	Early bool `json:",omitempty"`
}

// Prepare starts or renews standing by for a primary whose mount has the given options.
// It returns once the mount holds what the app has lately written and read, and goes on filling
// it if ctx ends first. With a launcher, it also creates that primary's container, and may start the app.
func (k *Keeper) Prepare(ctx context.Context, options capture.Options, launcher *app.Launcher, need Need) error {
	asked := &order{options: options, launcher: launcher, need: need, expires: time.Now().Add(lease)}
	k.mu.Lock()
	k.order = asked
	k.mu.Unlock()
	return k.carryOut(ctx, asked)
}

// order is what a Keeper was last asked for.
type order struct {
	options  capture.Options
	launcher *app.Launcher
	need     Need
	expires  time.Time
	remakes  atomic.Int32
}

// remake replaces a mount whose layer has changed beneath its container, as at each start of the primary's app.
// The next request might not come for a minute.
func (k *Keeper) remake() {
	k.mu.Lock()
	asked := k.order
	k.mu.Unlock()
	if asked == nil || asked.remakes.Add(1) > maxRemakes {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	cancel()                   // The mount goes on filling, and nobody waits for that.
	_ = k.carryOut(ctx, asked) // The next primary only starts cold.
}

func (k *Keeper) carryOut(ctx context.Context, asked *order) error {
	launcher, need := asked.launcher, asked.need
	if launcher != nil && asked.remakes.Load() > 0 && k.cfg.IsOver(launcher.Release) {
		launcher = nil
	}
	m, err := k.renew(asked)
	if err != nil {
		return err
	}
	wanted, limitBytes := k.choose(need)
	if err := k.use(m, func() error {
		m.filled = false
		return cmp.Or(m.CatchUp(), m.Want(wanted, limitBytes)) // some of the blocks may be new
	}); errors.Is(err, capture.ErrLayerChanged) && asked.remakes.Add(1) <= maxRemakes {
		return k.carryOut(ctx, asked)
	} else if err != nil {
		return err
	}
	if launcher != nil {
		k.createContainer(m, *launcher)
		if need.Early && CanStartEarly(launcher.Spec) {
			k.runEarly(ctx, m, *launcher)
		}
	}
	filled := false
	waitErr := k.progress.Until(ctx, func() bool {
		err = k.use(m, func() error { filled = m.filled; return nil })
		return filled || err != nil
	})
	return errors.Join(err, waitErr)
}

// renew returns a mount for an order, with its lease.
func (k *Keeper) renew(asked *order) (*mount, error) {
	options := asked.options
	k.mu.Lock()
	defer k.mu.Unlock()
	isWithdrawn := k.order != asked && asked.remakes.Load() > 0
	if k.closed || isWithdrawn {
		return nil, errGone
	}
	if k.current != nil && !k.current.suits(options) {
		k.drop()
	}
	if k.current == nil {
		standby, err := k.cfg.Mount(filepath.Join(k.cfg.Dir, fmt.Sprint("standby-", k.slot)), k.cfg.Volume, options)
		if err != nil {
			return nil, err
		}
		ctx, stop := context.WithCancel(context.Background())
		m := &mount{Standby: standby, options: options, stop: stop}
		k.current = m
		k.cfg.Memory.users.Add(1)
		k.goroutines.Go(func() { k.follow(ctx, m) })
	}
	k.current.expires = asked.expires
	return k.current, nil
}

// choose returns the blocks to cache, most important first, and how much may be cached.
func (k *Keeper) choose(need Need) (wanted []volume.Extent, limitBytes int64) {
	if need.Quiet {
		return nil, 0
	}
	v := k.cfg.Volume
	limitBytes = k.cfg.Memory.shareBytes()
	half := int(limitBytes / 2 / volume.BlockSize)
	if v.Stats().StateBytes <= limitBytes/2 {
		return v.Blocks(half), limitBytes
	}
	return append(v.Recent(half), k.Reads.Extents()...), limitBytes
}

// follow keeps a mount up to date and fills it, until it is gone.
func (k *Keeper) follow(ctx context.Context, m *mount) {
	for pace := new(catchUpPace); ; {
		filled := false
		err := k.use(m, func() (err error) {
			if time.Now().After(m.expires) {
				return errLapsed
			}
			if err := k.dropOutdatedContainer(m); err != nil {
				return err
			}
			committed, _, _ := k.cfg.Volume.Committed()
			if pace.isDue(time.Now(), m.expires.Add(-lease), committed) {
				if err := m.CatchUp(); err != nil {
					return err
				}
			}
			m.filled, err = m.Fill(fillStep)
			filled = m.filled
			k.cachedBytes.Store(m.CachedBytes())
			return err
		})
		if errors.Is(err, capture.ErrLayerChanged) {
			k.remake()
		}
		if err != nil {
			return
		}
		if filled {
			k.progress.Broadcast()
			notify.Sleep(ctx, catchUpInterval)
		}
	}
}

// use calls f if m is still the Keeper's mount, and drops the mount if f fails.
func (k *Keeper) use(m *mount, f func() error) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.current != m {
		return errGone
	}
	err := f()
	if err != nil {
		k.cfg.Logger.Info("giving up the standby mount", "reason", err)
		k.drop()
	}
	return err
}

// detach returns the mount, if there is one, and is rid of it. The caller holds mu.
func (k *Keeper) detach() *mount {
	m := k.current
	if m != nil {
		k.current = nil
		m.stop()
		k.cfg.Memory.users.Add(-1)
		k.cachedBytes.Store(0)
		k.early.Store(nil)
		k.progress.Broadcast()
	}
	return m
}

// drop closes the mount, if there is one. The caller holds mu.
func (k *Keeper) drop() {
	if m := k.detach(); m != nil {
		if err := errors.Join(m.waiting.close(), m.Close()); err != nil {
			k.cfg.Logger.Warn("closing the standby mount", "error", err)
		}
	}
}

// Promote returns the standby as the mount of the volume's head, which it opens. It returns
// nil if there is none that was prepared with the same Locks and Disposable, and the caller
// must then make a cold one. Either way the Keeper no longer stands by.
func (k *Keeper) Promote(options capture.Options) (*Promoted, *volume.View) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.order = nil
	if k.current == nil || !k.current.suits(options) {
		k.drop()
		return nil, nil
	}
	m := k.detach()
	promoted, head, err := m.Promote()
	if err != nil {
		k.cfg.Logger.Warn("the primary starts with a cold mount", "error", errors.Join(err, m.waiting.close()))
		return nil, nil
	}
	k.slot = 1 - k.slot
	return &Promoted{Mount: promoted, waiting: m.waiting}, head
}

// StandDown unmounts the standby, if there is one.
func (k *Keeper) StandDown() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.order = nil
	k.drop()
}

// CachedBytes returns how much the standby has in the page cache. It never waits.
func (k *Keeper) CachedBytes() int64 { return k.cachedBytes.Load() }

// Close unmounts the standby, and returns when the Keeper's goroutine has ended.
func (k *Keeper) Close() {
	k.mu.Lock()
	k.closed = true
	k.drop()
	k.mu.Unlock()
	k.goroutines.Wait()
}
