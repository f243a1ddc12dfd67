package sim

// With [Config.LongWork] the app also streams the responses of writes, works for messages on a port, and runs jobs
// under a file lock. This file has that work, and judges what package visibility says of each cut.

import (
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
	"github.com/driftwell/driftwell/internal/replica/primary/visibility"
)

// These stand for the request timeout, and for the time that any write may take.
const streamTimeout, longestWrite = 300 * time.Millisecond, 1500 * time.Millisecond

// work is what the app is really doing, which only the simulation knows.
type work struct {
	// halfDone counts the writes that it has begun and not finished, and streams has those that are streaming.
	halfDone int
	streams  map[*streamedWrite]bool
	// messages counts those that it has yet to reply to, and jobs those that hold its lock.
	messages, jobs int
	// begun counts all work, and changes all that it has done to its files.
	begun   int
	changes uint64
	// tookLock says that a job has begun since the last cut.
	tookLock bool
}

func (w *work) isIdle() bool { return w.halfDone+w.messages+w.jobs == 0 }

type streamedWrite struct {
	*attempt
	isSubscription, isOverdue, isSettled, hasEnded bool
}

// stream takes a write whose response has just become one.
func (p *primary) stream(a *attempt) error {
	s := &streamedWrite{attempt: a, isSubscription: p.w.oneIn(4)}
	p.streams[s] = true
	p.writes.Answered(&a.drained)
	p.writes.BeginStream(&a.drained)
	p.pipeline.BeginStream(p.now(), &a.state)
	p.judge.BeginLingering()
	p.later(streamTimeout, func() error { p.fallOverdue(s); return nil })
	p.later(longestWrite, func() error { p.passLimit(s); return nil })
	p.later(p.w.upTo(pick(p.w, streamTimeout, longestWrite, 2*longestWrite)), func() error { return p.endStream(s) })
	return nil
}

func (p *primary) fallOverdue(s *streamedWrite) {
	if s.hasEnded {
		return
	}
	kind := drain.Overdue
	if s.isSubscription {
		kind = drain.Subscription
	}
	s.isOverdue = true
	p.writes.SetLate(&s.drained, kind)
	p.releaseDrain(s)
}

func (p *primary) passLimit(s *streamedWrite) {
	if s.hasEnded {
		return
	}
	p.w.Counts["endless write"]++
	p.settle(s, ledger.Record{State: ledger.Running}, 0)
	if !s.isSubscription {
		p.writes.SetLate(&s.drained, drain.Endless)
	}
}

func (p *primary) endStream(s *streamedWrite) error {
	s.hasEnded = true
	delete(p.streams, s)
	p.halfDone--
	p.changes++
	p.judge.EndLingering()
	p.pipeline.WantCut(p.now())
	p.settle(s, ledger.Record{State: ledger.Answered, Answer: s.saw.encode()}, http.StatusOK)
	p.writes.EndLate(&s.drained)
	if !s.isOverdue {
		p.releaseDrain(s)
	}
	return p.app.finish(s.saw, s.large)
}

func (p *primary) settle(s *streamedWrite, record ledger.Record, status int) {
	if !s.isSettled {
		s.isSettled = true
		p.judge.EndWrite(p.now(), &p.doubts, status)
		p.pipeline.Finished(p.now(), &s.state, record)
	}
}

func (p *primary) releaseDrain(s *streamedWrite) {
	p.writes.EndStream(&s.drained)
	p.pipeline.EndStream(&s.state)
}

// workUnasked may begin work that is no write. A job takes a lock, which only a spec with live readers watches.
func (p *primary) workUnasked() error {
	takes := p.w.upTo(pick(p.w, 5*time.Millisecond, 500*time.Millisecond))
	switch {
	case p.w.oneIn(8):
		p.doubts.OpenedSocket()
		p.doubts.BeginMessage()
		p.messages++
		p.later(takes, func() error {
			p.messages--
			p.doubts.EndMessage()
			return p.scribble()
		})
	case p.rules.Live && p.w.oneIn(8):
		p.jobs, p.tookLock = p.jobs+1, true
		p.later(takes, func() error { p.jobs--; return p.scribble() })
	default:
		return nil
	}
	p.begun++
	return p.scribble()
}

func (p *primary) scribble() error {
	p.changes++
	p.pipeline.WantCut(p.now() + p.w.upTo(50*time.Millisecond))
	return p.app.shiftTable()
}

// watchedCut is one that is being sealed, with how things really stood as it began.
type watchedCut struct {
	*visibility.Cut
	wasIdle bool
	begun   int
}

// judgeCut concludes a cut, checks its verdict against the truth, and says whether it needs an entry.
func (p *primary) judgeCut(c watchedCut, madeVersion bool) (isReported bool) {
	seen := visibility.Sighting{Serving: true, Reported: madeVersion}
	if p.w.LongWork {
		seen.Changes, seen.LockHeld, seen.LockTaken = p.changes, p.jobs > 0, p.tookLock
		seen.Reported = madeVersion || c.NeedsReport(seen.LockHeld)
		seen.ReportHeld, seen.ReportTaken = seen.LockHeld, seen.LockTaken
		seen.Draining, p.tookLock = p.pipeline.IsDraining(), false
	}
	next := p.judge.Sealed(p.now(), c.Cut, seen)
	p.act(next)
	if next.AskHealth {
		p.w.Counts["health asked"]++
		health := visibility.Health{Began: p.now(), Ended: p.now(), Healthy: !p.w.oneIn(10), Unchanged: true}
		p.act(p.judge.HealthAnswered(c.Cut, health))
	}
	p.act(p.judge.EndCut(p.now(), c.Cut))
	if seen.Reported {
		p.checkVerdict(c.Verdict)
	}
	wasIdleThroughout := c.wasIdle && c.begun == p.begun
	if p.w.LongWork && wasIdleThroughout && !p.rules.Live && p.judge.IsHiding() {
		p.w.failf("readers are not shown version %d, though the app is idle", p.head.Version())
	}
	return seen.Reported
}

func (p *primary) checkVerdict(verdict visibility.Verdict) {
	isForSnapshots := !p.rules.Live || verdict.Hold
	for what, is := range map[string]bool{"a message": p.messages > 0 && isForSnapshots, "a lock": p.jobs > 0} {
		if is && p.halfDone == 0 {
			p.w.Counts["cut beside "+what]++
		}
	}
	switch version := p.head.Version(); {
	case !verdict.Quiet:
	case p.halfDone > 0:
		p.w.failf("readers may be shown half of a write at version %d", version)
	case p.jobs > 0:
		p.w.failf("readers may be shown half of a job at version %d", version)
	case p.messages > 0 && isForSnapshots:
		p.w.failf("readers may be shown half of a message's work at version %d", version)
	}
}

// act does what the judge asks for, but for asking `health` about a cut.
func (p *primary) act(next visibility.Actions) {
	if next.WantsCut && p.w.LongWork {
		p.pipeline.WantCut(next.CutAt)
	}
	if next.NewHold != nil {
		p.w.Counts["live-read hold"]++
	}
	if next.WatchRecovery {
		p.later(p.w.upTo(100*time.Millisecond), func() error {
			p.doubts.Recovered(p.doubts.Failures())
			p.pipeline.WantCut(p.now())
			return nil
		})
	}
}
