package primary

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/ledger"
)

// Past any of these bounds the quorum is not keeping up, and no more writes are
// admitted until it has. They wait at the gate, and in the end are refused.
const (
	maxPendingCuts    = 1024
	maxPendingWritten = 64 << 20
	maxCommitLag      = 2 * time.Second
	// Entries in flight may match what has committed in about the last maxCommitLag,
	// so that a narrow link gets a short queue. This much is always allowed.
	minWindowBytes = 4 << 20
)

// maxProposedBytes bounds the uncommitted entries, however large one cut is.
const maxProposedBytes = 32 << 20

// result is the outcome of a write, on its way into the ledger.
type result struct {
	key    ledger.Key
	record ledger.Record
}

// batch is the answers that wait for one cut.
type batch struct {
	results []result
	// committed is closed when version is. The fields below are set before that.
	committed chan struct{}

	version id.Version
	// empty marks a cut that found nothing. It commits no entry, and so does not
	// prove that this member was still the primary.
	empty        bool
	writtenBytes int64
	sealedAt     time.Time
}

// batches follows answers from the app to their release.
type batches struct {
	// wanted receives when the next batch has someone waiting for it.
	wanted chan struct{}

	mu            sync.Mutex
	next          *batch
	pending       []*batch // sealed and not committed, oldest first
	committed     id.Version
	writtenBytes  int64 // of pending
	proposedBytes int
	// commitTime is a moving average of the time from sealing a cut to its commit.
	commitTime time.Duration
	// recentBytes is the size of the committed entries, each fading with its age at recentAt.
	recentBytes float64
	recentAt    time.Time
	progress    notify.Signal
}

func newBatches(committed id.Version) *batches {
	return &batches{wanted: make(chan struct{}, 1), next: newBatch(), committed: committed}
}

func newBatch() *batch { return &batch{committed: make(chan struct{})} }

// join returns the batch of a cut that has not yet begun, and adds r to it if there is one.
func (b *batches) join(r *result) *batch {
	b.mu.Lock()
	defer b.mu.Unlock()
	if r != nil {
		b.next.results = append(b.next.results, *r)
	}
	select {
	case b.wanted <- struct{}{}:
	default:
	}
	return b.next
}

// upcoming returns the batch that take will return next.
func (b *batches) upcoming() *batch {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.next
}

// takeResults returns those that have joined the next batch so far, and leaves it open.
func (b *batches) takeResults() (results []result) {
	b.mu.Lock()
	defer b.mu.Unlock()
	results, b.next.results = b.next.results, nil
	return results
}

// take closes the next batch to newcomers, as its cut begins.
func (b *batches) take() *batch {
	b.mu.Lock()
	defer b.mu.Unlock()
	select {
	case <-b.wanted:
	default:
	}
	taken := b.next
	b.next = newBatch()
	return taken
}

// hold keeps a sealed batch until its version commits.
func (b *batches) hold(sealed *batch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	sealed.sealedAt = time.Now()
	b.pending = append(b.pending, sealed)
	b.writtenBytes += sealed.writtenBytes
	b.release()
}

// sealed reports whether a cut was made for that batch, which may then commit.
func (b *batches) sealed(which *batch) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return which != nil && !which.sealedAt.IsZero()
}

func (b *batches) commit(entryBytes int, version id.Version) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.proposedBytes -= entryBytes
	now := time.Now()
	b.recentBytes = b.recentBytes*math.Exp(-now.Sub(b.recentAt).Seconds()/maxCommitLag.Seconds()) + float64(entryBytes)
	b.recentAt = now
	b.committed = version
	b.release()
	b.progress.Broadcast()
}

func (b *batches) release() {
	for len(b.pending) > 0 && b.pending[0].version <= b.committed {
		b.writtenBytes -= b.pending[0].writtenBytes
		if !b.pending[0].empty {
			b.commitTime += (time.Since(b.pending[0].sealedAt) - b.commitTime) / 8
		}
		close(b.pending[0].committed)
		b.pending[0] = nil
		b.pending = b.pending[1:]
	}
}

func (b *batches) committedVersion() id.Version {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.committed
}

// waitForQuorum returns when the pending cuts are within their bounds.
func (b *batches) waitForQuorum(ctx context.Context) error {
	return waitUntil(ctx, &b.mu, &b.progress, b.withinBounds)
}

// behind reports whether waitForQuorum would wait.
func (b *batches) behind() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.withinBounds()
}

func (b *batches) withinBounds() bool {
	return len(b.pending) == 0 || len(b.pending) < maxPendingCuts && b.writtenBytes < maxPendingWritten &&
		float64(b.proposedBytes) < max(minWindowBytes, b.recentBytes) && time.Since(b.pending[0].sealedAt) < maxCommitLag
}

// reserve returns when an entry of that size may be proposed.
func (b *batches) reserve(ctx context.Context, entryBytes int) error {
	return waitUntil(ctx, &b.mu, &b.progress, func() bool {
		if b.proposedBytes >= maxProposedBytes {
			return false
		}
		b.proposedBytes += entryBytes
		return true
	})
}
