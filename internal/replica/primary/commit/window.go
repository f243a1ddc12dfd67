package commit

import (
	"math"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Past any of these bounds the encoder or the quorum is not keeping up, and the
// pipeline stalls until it has. Writes wait at the gate, and in the end are refused.
const (
	// MaxUnshipped bounds the cuts that are sealed and not yet proposed.
	MaxUnshipped      = 8
	maxPendingCuts    = 1024
	maxPendingWritten = 64 << 20
	maxCommitLag      = 2 * time.Second
	// Entries in flight may match what has committed in about the last maxCommitLag,
	// so that a narrow link gets a short queue. This much is always allowed.
	minWindowBytes = 4 << 20
)

// Shippers is how many cuts are encoded at once, so that a small one need not wait for all of a large one's work.
const Shippers = 3

// maxProposedBytes bounds the uncommitted entries, however large one cut is.
const maxProposedBytes = 32 << 20

// window is the part of a [Pipeline] that follows cuts from their seal to their commit.
type window struct {
	committed id.Version
	// revealed is the last committed version but for those of prompt cuts that have released nothing.
	revealed      id.Version
	pending       []*cut // oldest first
	unshipped     int
	writtenBytes  int64 // of pending
	proposedBytes int
	// commitTime is a moving average of the time from sealing a cut to its commit.
	commitTime time.Duration
	// recentBytes is the size of the committed entries, each fading with its age at recentAt.
	recentBytes float64
	recentAt    time.Duration
	// stalledAt is when the last cut was sealed, and stalledFor adds up the stalls that have ended.
	stalledAt, stalledFor time.Duration
}

// Reserve reports whether an entry of that size may be proposed now, and if so counts it.
func (p *Pipeline) Reserve(entryBytes int) bool {
	if p.proposedBytes >= maxProposedBytes {
		return false
	}
	p.proposedBytes += entryBytes
	return true
}

// Shipped notes that all the entries of the oldest unshipped cut have been proposed.
func (p *Pipeline) Shipped(now time.Duration) {
	p.unshipped--
	p.progress(now)
}

// Committed notes that an entry has committed, and that the volume is now at version.
func (p *Pipeline) Committed(now time.Duration, entryBytes int, version id.Version) {
	p.proposedBytes -= entryBytes
	p.recentBytes = p.recentBytes*math.Exp(float64(p.recentAt-now)/float64(maxCommitLag)) + float64(entryBytes)
	p.recentAt, p.committed = now, version
	p.progress(now)
}

// progress releases the cuts that have committed, and opens the gate if the rest are within bounds.
func (p *Pipeline) progress(now time.Duration) {
	for len(p.pending) > 0 && p.pending[0].version <= p.committed {
		c := p.pending[0]
		p.pending[0], p.pending = nil, p.pending[1:]
		p.writtenBytes -= c.writtenBytes
		if !c.empty {
			p.commitTime += (now - c.sealedAt - p.commitTime) / 8
		}
		p.paceCommit(now, c)
		p.releaseInTurn(c)
	}
	if p.phase == stalled && p.withinBounds(now) && !p.isAheadOfPace() {
		p.phase, p.stalledFor = p.lastSealed.interrupted, p.stalledFor+now-p.stalledAt
		if !p.lastSealed.prompt {
			p.phase, p.openedAt = open, now
		}
		p.Tick(now)
	} else if p.alone != nil || p.admission.Load().AloneWaiting > 0 {
		p.Tick(now)
	}
	if p.alone != nil && p.hasCommitted(p.alone.recordedIn) {
		p.alone = nil
	}
}

func (w *window) withinBounds(now time.Duration) bool {
	return w.unshipped < MaxUnshipped && (len(w.pending) == 0 ||
		len(w.pending) < maxPendingCuts && w.writtenBytes < maxPendingWritten &&
			float64(w.proposedBytes) < max(minWindowBytes, w.recentBytes) && now-w.pending[0].sealedAt < maxCommitLag)
}

// Revealed takes the committed version, and returns the least that has all which any client can have seen by then.
func (p *Pipeline) Revealed(committed id.Version) id.Version {
	if committed > p.committed {
		return committed
	}
	return min(committed, p.revealed)
}

// Backlog returns a function that reports whether the cuts which have begun by now have all committed.
func (p *Pipeline) Backlog() (committed func() bool) {
	last := p.sealing
	if last == nil && len(p.pending) > 0 {
		last = p.pending[len(p.pending)-1]
	}
	return func() bool { return last == nil || p.hasCommitted(last) }
}

// Status describes a pipeline at one moment.
type Status struct {
	Committed id.Version
	// Committing says that a cut is waiting to commit, and CommitTime is how long that has lately taken.
	Committing bool
	CommitTime time.Duration
	// Stalled says that the gate is shut until the encoder or the quorum has caught up.
	// StalledFor is for how long it has been so, in all.
	Stalled      bool
	StalledFor   time.Duration
	SlowestWrite time.Duration
}

// Status returns the pipeline's present state.
func (p *Pipeline) Status(now time.Duration) Status {
	s := Status{
		Committed: p.committed, Committing: len(p.pending) > 0, CommitTime: p.commitTime, SlowestWrite: p.slowestWrite(now),
		Stalled: p.phase == stalled, StalledFor: p.stalledFor,
	}
	if s.Stalled {
		s.StalledFor += now - p.stalledAt
	}
	return s
}
