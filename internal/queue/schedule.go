package queue

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// takeOverAfter is how long a request's first holder may be silent before the others deliver it.
	takeOverAfter = 3 * time.Second
	// The wait at the primary that counts as long lies between these. The upper is below that at which gateways hold back live requests.
	minLongWait, maxLongWait = 10 * time.Millisecond, 100 * time.Millisecond
	// Requests yield for one part in yieldingShare of their lifetime. Then they put up with any wait that a primary
	// allows, since they have been accepted, and a live request can still be refused.
	yieldingShare, urgentLongWait = 8, 10 * time.Second
	// Each delivery changes the window by one of these, so it is steady when a third of them wait for long.
	perAnswer, perLongWait = 0.25, -0.5
	// maxWindow is enough for 5,000 requests a second from the far side of the world.
	maxWindow = 2048
	// maxSendingBytes bounds the requests of one service that are in memory to be delivered, and likewise to be copied.
	maxSendingBytes    = 2 * MaxBodyBytes
	minPause, maxPause = 50 * time.Millisecond, time.Second
	// appPatience is for how long deliveries pause for an app that turns them all away.
	appPatience = 15 * time.Second
)

// schedule decides which of one service's requests a holder delivers, and when.
//
// Only a window of deliveries may be under way. It grows by a quarter in each round trip while the primary takes
// them promptly, halves when they wait there, and falls to one at a failure. So they use what live requests leave.
// A busy primary always has some wait, however, so a holder that is falling behind puts up with a longer one.
type schedule struct {
	self     id.Node
	lines    map[id.Node]*line // by the requests' first holder
	refusals refusals

	sending      int
	sendingBytes int64
	// solo is set while a request that has been undone is under way.
	solo     bool
	window   float64
	longWait time.Duration
	// lag is the age of the request that was delivered at laggedAt.
	lag, laggedAt time.Duration
	backoff       notify.Backoff
	resumeAt      time.Duration
	// The app counts as up until upUntil. After that it has turned every request away from downSince to downUntil.
	upUntil, downSince, downUntil time.Duration
}

// line is the requests that have the same first holder, oldest first.
type line struct {
	entries []*entry
	// heardAt is when that holder last reported deliveries, and reached is the acceptance of the newest among them.
	heardAt, reached time.Duration
}

func newSchedule(self id.Node) schedule {
	return schedule{self: self, lines: map[id.Node]*line{}, window: 1, longWait: minLongWait}
}

// add puts a request in line, unless it is there or is being delivered.
func (s *schedule) add(e *entry) {
	if e.scheduled {
		return
	}
	first := e.holders[0]
	if s.lines[first] == nil {
		s.lines[first] = &line{heardAt: -takeOverAfter, reached: e.since}
	}
	e.scheduled, s.lines[first].entries = true, append(s.lines[first].entries, e)
}

// heard notes that another holder has delivered a request.
func (s *schedule) heard(from id.Node, e *entry, now time.Duration) {
	if l := s.lines[from]; l != nil {
		l.heardAt = now
		if e != nil {
			l.reached = max(l.reached, e.since)
		}
	}
}

// next returns a request to deliver now, if there is one. The caller must report to finished or refused.
func (s *schedule) next(now time.Duration) *entry {
	mayBegin := s.sending < int(s.window) && s.sendingBytes < maxSendingBytes && now >= s.resumeAt && !s.solo
	var chosen *line
	for first, l := range s.lines {
		for l.hasNext() && l.due(first == s.self, now) && s.refusals.holdsBack(l.entries[0]) {
			l.pop()
		}
		if mayBegin && len(l.entries) > 0 && l.due(first == s.self, now) && (chosen == nil || l.entries[0].undone > 0) {
			chosen = l
		}
	}
	if l := s.refusals.due(now, chosen != nil); mayBegin && l != nil {
		chosen = l
	}
	if chosen == nil || chosen.entries[0].undone > 0 && s.sending > 0 {
		return nil
	}
	e := chosen.pop()
	s.refusals.noteTurn(chosen)
	s.solo = e.undone > 0
	s.sending, s.sendingBytes, e.sending = s.sending+1, s.sendingBytes+e.bytes, true
	return e
}

// hasNext first drops the requests at the front that are done with.
func (l *line) hasNext() bool {
	for len(l.entries) > 0 && !l.entries[0].needsPrimary() {
		l.pop().scheduled = false
	}
	return len(l.entries) > 0
}

func (l *line) pop() *entry {
	e := l.entries[0]
	l.entries[0], l.entries = nil, l.entries[1:]
	return e
}

// due reports whether it is time for the oldest request. A first holder that has long since
// passed it has either lost it, or delivered it without this holder's hearing of that.
func (l *line) due(own bool, now time.Duration) bool {
	e := l.entries[0]
	waited := now-e.since >= takeOverAfter
	if own {
		return e.released || waited
	}
	return waited && (now-l.heardAt >= takeOverAfter || l.reached-e.since >= takeOverAfter)
}

// finished takes in the end of a delivery. A request that is not done with goes to the back, where it holds up no others.
func (s *schedule) finished(e *entry, began, now, waited time.Duration, failed bool) {
	used := float64(s.sending) >= s.window/2
	s.endSending(e)
	if e.needsPrimary() {
		s.add(e)
	} else {
		s.refusals.done(e)
	}
	switch {
	case failed && began >= s.resumeAt: // The others that were under way have met the same trouble.
		s.window, s.resumeAt = 1, now+s.backoff.Next(minPause, maxPause)
	case failed:
	case waited > s.longWait:
		s.window = max(s.window+perLongWait, 1)
	case used:
		s.window = min(s.window+perAnswer, maxWindow)
	}
	if !failed {
		s.backoff.Reset()
		s.noteLag(now-e.since, e.origin.lifetime, now)
	}
}

// refused is in place of finished, if the primary has no room for this request. It may well have room for others.
func (s *schedule) refused(e *entry, began, now time.Duration) {
	s.endSending(e)
	s.window = max(s.window+perLongWait, 1)
	s.refusals.add(e, began, now)
}

func (s *schedule) endSending(e *entry) {
	s.sending, s.sendingBytes, s.solo = s.sending-1, s.sendingBytes-e.bytes, false
	e.scheduled, e.sending = false, false
}

// appAnswered notes that the app has taken a request.
func (s *schedule) appAnswered(now time.Duration) { s.upUntil, s.downUntil = now+maxPause, 0 }

// waitsForApp notes that the app has turned a request away as if it were down, and reports whether the rest should wait.
// They do not for long, nor while it takes others, or else requests that it always answers so would hold up all the rest.
func (s *schedule) waitsForApp(now time.Duration) bool {
	if now < s.upUntil {
		return false
	}
	if s.downUntil == 0 || now-s.downUntil > appPatience {
		s.downSince = now
	}
	s.downUntil = now
	return now-s.downSince < appPatience
}

// noteLag adjusts longWait once a second, by whether requests are older at delivery than they were.
func (s *schedule) noteLag(lag, lifetime, now time.Duration) {
	if now-s.laggedAt < time.Second {
		return
	}
	switch {
	case lag > max(s.lag, time.Second, lifetime/yieldingShare):
		s.longWait = min(s.longWait*3/2, urgentLongWait)
	case lag > max(s.lag, time.Second):
		s.longWait = min(s.longWait*3/2, maxLongWait)
	default:
		s.longWait = max(s.longWait*2/3, minLongWait)
	}
	s.lag, s.laggedAt = lag, now
}
