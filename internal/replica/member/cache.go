package member

// A witness keeps a cache while its leader asks it to. Package partial says what that is.

import (
	"cmp"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/partial"
	"github.com/driftwell/driftwell/internal/replica/store"
)

// cache is a run's cache, and what decides about it.
type cache struct {
	copy atomic.Pointer[partial.Copy]

	mu      sync.Mutex
	keeper  partial.Keeper
	hasLeft bool
}

// KeepCache answers [partial.MethodKeep].
func (m *Member) KeepCache() {
	if r := m.view.Load().run; r != nil {
		r.cache.mu.Lock()
		defer r.cache.mu.Unlock()
		r.cache.keeper.Want(m.node.Clock())
	}
}

// tickCache never waits for a cache to end.
func (r *run) tickCache() {
	c := &r.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	now, last, v := r.node.Clock(), c.copy.Load(), r.view.Load()
	isAwakeWitness := !c.hasLeft && v.state == lifecycle.Witness && v.awake
	mayRun := c.keeper.IsWanted(now) && isAwakeWitness && r.Spec().CanUsePartialCopies()
	if last != nil && (!mayRun || r.hasBetterCacheSource(now)) {
		last.Fail(store.ErrClosed)
	}
	if last != nil && last.IsGone() {
		last = nil
		c.copy.Store(nil)
	}
	var sources []id.Node
	if mayRun && last == nil && partial.CacheBytes(0, r.cacheRoomBytes()) >= partial.MinCacheBytes {
		sources = r.cacheSources()
	}
	if source := c.keeper.Next(now, last != nil, sources); source != "" {
		config := r.partialConfig(source)
		config.Path, config.Pace = filepath.Join(r.files.Dir, "cache"), r.newPacer(source).Admit
		config.RoomBytes = r.cacheRoomBytes
		roomBytes := diskspace.Sampled(r.cacheRoomBytes)
		config.Volume.MaySpill = func() bool { return roomBytes() > 0 }
		c.copy.Store(partial.Start(config))
	}
}

// cacheRoomBytes leaves what the node's largest service needs for its writes, and what keeps tenants from being
// rationed. Their writes stop long before a cache would have given way to them.
func (m *Member) cacheRoomBytes() int64 {
	now := cmp.Or(m.node.headrooms.Load(), &headrooms{})
	roomBytes := diskspace.Room(diskspace.Stock, m.FreeBytes(), 0) - now.ofState
	if len(now.byTenant) == 0 {
		return roomBytes
	}
	return min(roomBytes, m.node.FreeBytes()-m.node.WantedFreeBytes()-now.ofState)
}

func (v *view) cachedBytes() int64 {
	if v.run == nil {
		return 0
	}
	if c := v.run.cache.copy.Load(); c != nil {
		return c.DiskBytes()
	}
	return 0
}

// hasBetterCacheSource looks only at voters, since another may still be fetching its own copy.
func (r *run) hasBetterCacheSource(now time.Duration) bool {
	return slices.ContainsFunc(r.driver.Status().Members, func(m driver.MemberStatus) bool {
		return m.Voter && r.couldFeed(m) && r.cache.keeper.Leaves(now, m.Node, r.node.Peers.Distance)
	})
}

func (r *run) couldFeed(m driver.MemberStatus) bool {
	return m.Kind == driver.Full && r.node.Peers.Alive(m.Node)
}

// cacheSources returns the nearest first. It spares the primary if another is about as near.
func (r *run) cacheSources() (nodes []id.Node) {
	const aboutAsNear = 30 * time.Millisecond
	group, distance := r.driver.Status(), map[id.Node]time.Duration{}
	for _, m := range group.Members {
		if r.couldFeed(m) {
			nodes, distance[m.Node] = append(nodes, m.Node), r.node.Peers.Distance(m.Node)
		}
	}
	distance[group.Leader] += aboutAsNear
	slices.SortFunc(nodes, func(a, b id.Node) int { return cmp.Compare(distance[a], distance[b]) })
	return nodes
}

// drop returns once any cache has given back its disk. After forGood, no other begins.
func (c *cache) drop(forGood bool) {
	c.mu.Lock()
	c.hasLeft = c.hasLeft || forGood
	last := c.copy.Load()
	c.mu.Unlock()
	if last != nil {
		last.Close()
	}
}
