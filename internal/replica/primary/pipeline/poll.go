package pipeline

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/replica/ledger"
)

// A long poll is a request that waits inside the app for something to happen. It is set aside: it
// then holds no place in the app, and no cut waits for it. Its answer is held like any other.
// A drain waits for one that is a write, since that may only be slow, and half done.
//
// A request that queues inside an overloaded app looks much the same, and to set all those aside
// would switch admission off. So the number of polls grows only while the app shows no such queue.
const (
	// pollAfter is how long a request must have gone unanswered to be taken for a poll.
	pollAfter = time.Second
	// pollCheckInterval is how often the running requests are looked at.
	pollCheckInterval = pollAfter / 4
	// maxPolls bounds those that are set aside. More keep their places. One client's share of it is 12,000.
	maxPolls = 15_000
)

// polls is the part of a [Pipeline] that follows long polls.
type polls struct {
	aside int
	// asideWrites of those may be half done, so no cut is quiet while there are any.
	asideWrites int
	// No drain waits for overdueWrites of those.
	overdueWrites int
	pollPaths     map[string]*pollPath
	pollCheckAt   time.Duration
}

// pollPath is a path at which there are polls, or just were.
type pollPath struct {
	aside int
	since time.Duration
	// expected more are set aside as soon as they are admitted, until expectedUntil.
	expected      int
	expectedUntil time.Duration
}

// IsAside reports whether the attempt has been taken for a long poll.
func (a *Attempt) IsAside() bool { return a.aside }

// watchForPoll takes an attempt that has just been admitted.
func (p *Pipeline) watchForPoll(now time.Duration, a *Attempt) {
	if !a.MayPoll {
		return
	}
	if path := p.pollPaths[a.Path]; path != nil && path.expected > 0 && now < path.expectedUntil {
		path.expected--
		p.setAside(now, a)
	}
	p.pollCheckAt = min(p.pollCheckAt, now+pollCheckInterval)
}

// findPolls sets aside the running requests that have waited for long, and not in a queue.
func (p *Pipeline) findPolls(now time.Duration) {
	if now < p.pollCheckAt {
		return
	}
	p.pollCheckAt = Never
	for _, t := range slices.Concat(p.writesAlone.Running(), p.writes.Running(), p.reads.Running(), p.writesApart.Running(), p.readsApart.Running()) {
		a, lane := t.Request, p.lane(t.Request)
		if !a.MayPoll {
			continue
		}
		p.pollCheckAt = now + pollCheckInterval
		quiet := lane.QuietFor(now) >= pollAfter && p.phase != stalled
		blocksDrain := a.Write && p.drains > 0 // No other write would take its place.
		if now-t.AdmittedAt < pollAfter || !quiet && !lane.Overtaken(t) && !blocksDrain {
			continue
		}
		// Once the app has finished nothing for longer than a stall or a cold start explains, a crowd of polls may keep doubling.
		if path := p.setAside(now, a); path != nil && quiet && now-path.since >= pollAfter && !lane.BacklogExpected(now) {
			path.expected, path.expectedUntil = max(path.expected, path.aside), now+pollAfter
		}
	}
	for text, path := range p.pollPaths {
		if path.aside == 0 && now >= path.expectedUntil {
			delete(p.pollPaths, text)
		}
	}
	p.forgetPollers(now)
}

// BeginStream takes a running write whose answer has become a stream. It is set aside like a long poll. But its
// client may have been told of its success, so a drain waits for [Pipeline.EndStream].
func (p *Pipeline) BeginStream(now time.Duration, a *Attempt) {
	if p.streamedWrites++; !a.aside {
		p.setAside(now, a)
		p.Tick(now)
	}
}

// EndStream has no drain wait for a write from BeginStream any longer. If that is still running, no cut is quiet.
func (p *Pipeline) EndStream(a *Attempt) {
	if p.streamedWrites--; a.aside && a.stage == running {
		a.overdue = true
		p.overdueWrites++
	}
}

// hasLongWrites reports whether a drain must wait for writes for which cuts do not.
func (p *Pipeline) hasLongWrites() bool {
	return p.asideWrites > p.overdueWrites || p.streamedWrites > 0
}

// setAside returns the poll's path, or nil if there is no room for it. A write keeps
// its claim, and its ID goes into the next cut as if it were listed as running (I3).
func (p *Pipeline) setAside(now time.Duration, a *Attempt) *pollPath {
	if p.aside >= maxPolls {
		return nil
	}
	p.lane(a).Withdraw(&a.ticket)
	if p.stopAwaiting(a); a.Write {
		p.asideWrites++
	} else {
		p.excuseWritesAfter(a)
	}
	p.listInNextCut(a)
	path := p.pollPaths[a.Path]
	if path == nil {
		path = &pollPath{since: now}
		p.pollPaths[a.Path] = path
	}
	a.aside, p.aside, path.aside = true, p.aside+1, path.aside+1
	if p.beganPoll(a); a.TellAside != nil {
		a.TellAside()
	}
	return path
}

func (p *Pipeline) listInNextCut(a *Attempt) {
	if a.needsListing() {
		p.results = append(p.results, Record{a.Key, ledger.Record{State: ledger.Running, Fingerprint: a.Fingerprint}})
		a.recordedIn = p.next
	}
}

// needsListing reports whether a running attempt may have had effects, and no cut has its ID.
func (a *Attempt) needsListing() bool { return a.Write && !a.Unsent && a.recordedIn == nil }

// leaveApp ends an admitted attempt's time in the app. Only one that was answered says something of the app's speed.
func (p *Pipeline) leaveApp(now time.Duration, a *Attempt, answered bool) {
	p.stopAwaiting(a)
	switch lane := p.lane(a); {
	case a.aside:
		p.endedPoll(a, answered)
		path := p.pollPaths[a.Path]
		p.aside, path.aside = p.aside-1, path.aside-1
		if a.Write {
			p.asideWrites--
		}
		if a.overdue {
			p.overdueWrites--
		}
		if now >= path.expectedUntil {
			path.expected = 0
		}
		if now-a.ticket.AdmittedAt >= pollAfter && !lane.Overloaded(now) { // Its client will ask again.
			path.expected, path.expectedUntil = path.expected+1, now+pollAfter
		}
		lane.FinishedAside(now, &a.ticket)
		p.pollCheckAt = min(p.pollCheckAt, now+pollAfter)
	case answered:
		lane.Finished(now, &a.ticket)
	default:
		lane.Withdraw(&a.ticket)
	}
}
