package commit

import (
	"time"

	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/primary/admit"
)

// gateState is the part of a [Pipeline] that holds writes back for other reasons than a cut.
type gateState struct {
	// responseRoom is how many more responses the ledger is sure to have room for.
	responseRoom int64
	// longRoom is [Config.LongRoom].
	longRoom int64
	// unwritten counts the writes that have finished, and whose results no task has taken.
	unwritten int
	// lastWrite is the cut that has the result of the last write to finish.
	lastWrite *cut
	// alone is the write that was last admitted by itself, until it is turned back. It keeps other writes out until
	// a committed cut has its ID, after which nothing can undo it.
	alone *Attempt
}

// SetResponseRoom says how many more responses of the largest size the ledger can save, given the records of all tasks
// so far. No more writes than that are in the app at once, but one always may be, and [Config.LongRoom] more beside a
// long one.
func (p *Pipeline) SetResponseRoom(now time.Duration, responses int64) {
	p.responseRoom = responses
	if p.phase == open {
		p.Tick(now)
	}
}

// gate returns the conditions on which admission may let a write begin.
func (p *Pipeline) gate() admit.Gate {
	awaitsAlone := p.alone != nil && !p.hasCommitted(p.alone.recordedIn)
	return admit.Gate{
		Shut:     p.phase != open || p.drains > 0 || awaitsAlone,
		Draining: p.drains > 0, Stalled: p.phase == stalled, PausedUntil: p.pausedUntil,
		Uncommitted: p.lastWrite != nil && !p.hasCommitted(p.lastWrite),
		Room:        max(p.responseRoom, 1) - int64(p.unwritten),
		LongRoom:    max(p.responseRoom+p.longRoom, 1) - int64(p.unwritten),
	}
}

func (p *Pipeline) hasCommitted(c *cut) bool { return c != nil && c.sealed && c.version <= p.committed }

// decided takes admission's decision on a write.
func (p *Pipeline) decided(now time.Duration, a *Attempt, decision admit.Decision) {
	switch decision {
	case admit.Refused:
		a.Refusal = a.Ticket.Refusal
		p.end(a, Refuse)
	case admit.Admitted:
		p.beganWrite(now, a)
		if a.Ticket.Alone {
			p.alone = a
			p.WantCut(now + admit.AlonePatience)
		}
		a.tell(running, Run)
	case admit.Parked: // It keeps its claim, and its ID goes into the next cut as if it were listed as running (I3).
		p.stopAwaiting(a)
		a.parked = true
		p.parkedWrites++
		p.listInNextCut(a)
		a.tellParked()
	}
}

// BeginStream takes a running write whose response has become a stream. It is parked like a long poll. But its
// client may have been told of its success, so a drain waits for [Pipeline.EndStream].
func (p *Pipeline) BeginStream(now time.Duration, a *Attempt) {
	p.streamedWrites++
	if !a.parked {
		p.admission.Park(now, &a.Ticket)
		p.Tick(now)
	}
}

// EndStream has no drain wait for a write from BeginStream any longer. If that is still running, no cut is quiet.
func (p *Pipeline) EndStream(a *Attempt) {
	p.streamedWrites--
	if a.parked && a.stage == running {
		a.overdue = true
		p.overdueWrites++
	}
}

// hasLongWrites reports whether a drain must wait for writes for which cuts do not.
// One that looks like a long poll may only be slow, and half done.
func (p *Pipeline) hasLongWrites() bool {
	return p.parkedWrites > p.overdueWrites || p.streamedWrites > 0
}

func (p *Pipeline) listInNextCut(a *Attempt) {
	if a.needsListing() {
		p.results = append(p.results, a.asRunning())
		a.recordedIn = p.next
	}
}

// needsListing reports whether a running write may have had effects, and no cut has its ID.
func (a *Attempt) needsListing() bool { return !a.Unsent && a.recordedIn == nil }

func (a *Attempt) asRunning() Record {
	return Record{a.Key, ledger.Record{State: ledger.Running, Fingerprint: a.Fingerprint}}
}

// leaveApp ends an admitted write's time in the app.
func (p *Pipeline) leaveApp(now time.Duration, a *Attempt, answered bool) {
	p.stopAwaiting(a)
	if a.parked {
		p.parkedWrites--
	}
	if a.overdue {
		p.overdueWrites--
	}
	p.admission.Leave(now, &a.Ticket, answered)
}
