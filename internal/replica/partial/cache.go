package partial

// A cache is a partial copy beside which no full one is on its way. It stays within a bound by evicting blocks of its
// first version. Once later versions have written too many, it ends, and another begins from the present.

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// MethodKeep asks a witness to keep a cache of a service for another [KeepFor].
	MethodKeep = "replica.keep-cache"
	// KeepFor lets a cache outlast an election, and most partitions.
	KeepFor = 5 * time.Minute
	// MinCacheBytes is the least that a cache is worth.
	MinCacheBytes = 32 << 20

	evictEvery = 250 * time.Millisecond
	// A start has the source search its whole copy. So one that follows a short life waits, longer each time.
	firstPause, maxPause, longLife = time.Second, 5 * time.Minute, 10 * time.Minute
)

var errOutgrown = errors.New("the blocks that have been written since the cache began leave no room for others")

// CacheBytes returns the bound of a cache that takes heldBytes, on a disk that could spare roomBytes more. Each cache
// takes only a part of what the others leave, so that several share a disk, and all give way as it fills.
func CacheBytes(heldBytes, roomBytes int64) int64 { return max(0, heldBytes+roomBytes) * 3 / 4 }

func (c *Copy) isCache() bool { return c.cfg.RoomBytes != nil }

// DiskBytes returns what the copy's blocks take.
func (c *Copy) DiskBytes() int64 {
	if v := c.Volume(); v != nil {
		usage := v.Usage()
		return usage.BaseBytes + usage.WrittenBytes
	}
	return 0
}

func (c *Copy) keepWithinBound(ctx context.Context, v *volume.Partial) error {
	for notify.Sleep(ctx, evictEvery) {
		usage := v.Usage()
		bound := CacheBytes(usage.BaseBytes+usage.WrittenBytes, c.cfg.RoomBytes())
		if bound < MinCacheBytes/2 || usage.WrittenBytes > bound*3/4 {
			return errOutgrown
		}
		if err := v.Evict(bound - usage.WrittenBytes); err != nil {
			return err
		}
	}
	return nil
}

// Keeper decides when a witness runs a cache. It is pure, and the zero value wants none.
type Keeper struct {
	wantedUntil, beganAt, pauseUntil, pause time.Duration
	isRunning                               bool
	// lastSource is passed over at the next start, if there is another.
	lastSource id.Node
}

// Want takes a leader's [MethodKeep].
func (k *Keeper) Want(now time.Duration) { k.wantedUntil = now + KeepFor }

// IsWanted reports whether a cache is to run, if the member can have one.
func (k *Keeper) IsWanted(now time.Duration) bool { return now < k.wantedUntil }

// Leaves reports whether the running cache is to end, because the best source is much nearer than its own. The feed's
// delay decides how soon a client can read its own write. The caller then ends it.
func (k *Keeper) Leaves(now time.Duration, best id.Node, distance func(id.Node) time.Duration) bool {
	const muchNearer, leastLife = 50 * time.Millisecond, 10 * time.Second
	hasLived := now-k.beganAt >= max(leastLife, 8*k.pause)
	return k.isRunning && hasLived && distance(k.lastSource)-distance(best) >= muchNearer
}

// Next is told whether the last cache still runs, and which members could feed one, the nearest first.
// It returns the source of a cache that is to begin now, or nothing.
func (k *Keeper) Next(now time.Duration, isRunning bool, sources []id.Node) id.Node {
	if k.isRunning && !isRunning {
		k.pause = min(max(2*k.pause, firstPause), maxPause)
		if now-k.beganAt >= longLife {
			k.pause, k.lastSource = 0, ""
		}
		k.pauseUntil = now + k.pause
	}
	k.isRunning = isRunning
	if isRunning || !k.IsWanted(now) || now < k.pauseUntil || len(sources) == 0 {
		return ""
	}
	if sources[0] == k.lastSource && len(sources) > 1 {
		sources = sources[1:]
	}
	k.isRunning, k.beganAt, k.lastSource = true, now, sources[0]
	return sources[0]
}
