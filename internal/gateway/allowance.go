package gateway

// An answer from the primary puts the primary's newest version in the client's token. That version keeps rising,
// through other clients' writes or the reads' own side effects. So a client that reads more often than snapshot
// readers start is always ahead of the nearest one, and all its reads go to the primary.
//
// One wait for the next snapshot ends that, because a reader's answer does not advance the token. But the wait
// is wasted on a client that is about to write. So each client has an allowance for waiting, which is
// a fraction of the time that its reads have spent at the primary since it last wrote.

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// allowanceShare is the denominator of that fraction, so such waits add at most a quarter to a client's total.
	allowanceShare = 4
	maxAllowance   = 2 * time.Second
	// maxAllowances bounds each of the two generations that are kept. Forgetting one costs only time.
	maxAllowances = 1024
)

var allowanceSeed = maphash.MakeSeed()

// allowances has how long each client's next read may wait for a snapshot. A client is known by
// its address and its token's version. The zero value is empty, and it is safe for concurrent use.
type allowances struct {
	mu           sync.Mutex
	recent, aged map[uint64]time.Duration
}

func allowanceKey(client string, version id.Version) uint64 {
	return maphash.String(allowanceSeed, client) + uint64(version)
}

func (c *allowances) of(client string, version id.Version) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := allowanceKey(client, version)
	if allowance, ok := c.recent[key]; ok {
		return allowance
	}
	return c.aged[key]
}

// set keeps the lesser allowance of two clients that cannot be told apart.
func (c *allowances) set(client string, version id.Version, allowance time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent == nil || len(c.recent) >= maxAllowances {
		c.recent, c.aged = map[uint64]time.Duration{}, c.recent
	}
	key := allowanceKey(client, version)
	if other, ok := c.recent[key]; !ok || allowance < other {
		c.recent[key] = allowance
	}
}

func (d *delivery) usesSnapshots() bool { return d.svc.Spec.ReaderKind() == spec.ReadersSnapshot }

// allowance returns how long the request may wait for a snapshot, however near the primary is.
func (d *delivery) allowance() time.Duration {
	if !d.choice.anyCopy || !d.usesSnapshots() {
		return 0
	}
	return d.route.allowances.of(d.req.Client(), d.req.Need.MinVersion)
}

// settleAllowance passes the client's allowance on to the token that an answer gives it.
func (d *delivery) settleAllowance(t target, shown id.Version) {
	if t.nearby || !d.usesSnapshots() {
		return
	}
	var allowance time.Duration
	if d.choice.anyCopy && d.req.Need.MinVersion > 0 {
		atPrimary, before := time.Since(d.lastStart), d.lastStart.Sub(d.start)
		// A refusal from a nearer member takes less than the trip to the primary. Any more was a wait in vain.
		allowance = min(max(d.choice.allowance+atPrimary/allowanceShare-max(before-atPrimary, 0), 0), maxAllowance)
	}
	d.route.allowances.set(d.req.Client(), shown, allowance)
}
