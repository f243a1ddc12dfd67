package peer

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// maxCallLanes is the most TCP connections that small calls to one peer are spread over.
	maxCallLanes = 32
	// heldUpShare is the share of calls that may wait for the lost packets of others.
	heldUpShare = 0.1
	// reviewEvery is how often a busy session reconsiders how many connections that takes.
	reviewEvery = 500 * time.Millisecond
	// easing is the share of its connections that a session keeps at a review that finds no need for them.
	// Losses are too few for one review to count them well.
	easing = 0.9
	// Calls that average more than bulkyBytes are not spread. Their losses may be their own doing, and on a full link
	// each connection would have a backlog, in which no service gets its fair share.
	bulkyBytes = 16 << 10
	// A connection other than the first is closed once it has been unused for spareFor, or up to twice that.
	spareFor = 20 * time.Second
)

// spread decides over how many connections a session's small calls go. A lost packet holds up all that follows it on
// its connection for a round trip, so a busy connection on a lossy link is nearly always held up. Without loss one
// connection is cheapest, since calls then share packets. See journal/packet-loss.md.
type spread struct {
	// answered counts the calls that have got a reply since the last review, and answeredBytes their requests and
	// replies. Only those show how large calls are, since a full link leaves the others unanswered.
	answered, answeredBytes atomic.Int64

	// The session's mu guards the rest.
	calls      int
	reviewedAt time.Time
	wanted     float64
}

// losses counts the packets that have arrived ahead of a missing one, and those that this end has had to send again.
type losses struct{ outOfOrder, resent uint64 }

func (s *spread) lanes() int { return max(int(math.Round(s.wanted)), 1) }

// next counts a call, and returns the number of its lane.
func (s *spread) next() int {
	s.calls++
	return s.calls % s.lanes()
}

func (s *spread) noteAnswer(bytes int) {
	s.answered.Add(1)
	s.answeredBytes.Add(int64(bytes))
}

// review takes the losses since the last review.
func (s *spread) review(now time.Time, roundTrip time.Duration, lost losses) {
	calls, lanes, elapsed := float64(s.calls), float64(s.lanes()), now.Sub(s.reviewedAt).Seconds()
	callsInFlight := calls * roundTrip.Seconds() / elapsed
	heldUp := float64(lost.outOfOrder) + float64(lost.resent)*callsInFlight/lanes
	needed := lanes * heldUp / max(calls, 1) / heldUpShare
	s.wanted = min(max(needed, easing*s.wanted), callsInFlight, maxCallLanes)
	if knownSmall := s.answeredBytes.Swap(0) < bulkyBytes*s.answered.Swap(0); !knownSmall {
		s.wanted = 0
	}
	s.calls, s.reviewedAt = 0, now
}

// lossCounter is a connection that knows its losses, as a [socket.Conn] does.
type lossCounter interface {
	OutOfOrder() uint64
	Resent() uint64
}

// takeLosses returns those since it was last called. The caller holds the session's mu.
func (c *caller) takeLosses() losses {
	before := c.losses
	if counter, ok := c.socket.(lossCounter); ok {
		c.losses = losses{counter.OutOfOrder(), counter.Resent()}
	}
	// A count falls if it wraps round, or if a packet turns out to have been only late.
	rise := func(from, to uint64) uint64 { return max(from, to) - from }
	return losses{rise(before.outOfOrder, c.losses.outOfOrder), rise(before.resent, c.losses.resent)}
}

// smallCallLane returns the lane whose turn it is, or the first while that one has no connection.
// The caller holds s.mu.
func (s *session) smallCallLane() *dialing {
	if time.Since(s.spread.reviewedAt) >= reviewEvery {
		s.reviewSpread()
	}
	if l := &s.calls[s.spread.next()]; l.caller() != nil {
		l.chosen = true
		return l.dialing
	}
	return s.connect(&s.calls[0], s.openCaller)
}

func (s *session) reviewSpread() {
	var all losses
	for i := range s.calls {
		if c := s.calls[i].caller(); c != nil {
			lost := c.takeLosses()
			all = losses{all.outOfOrder + lost.outOfOrder, all.resent + lost.resent}
		}
	}
	s.spread.review(time.Now(), time.Duration(s.remote.rtt.Load()), all)
	s.connect(&s.calls[0], s.openCaller)
	for i := 1; i < s.spread.lanes(); i++ {
		s.connectSpare(&s.calls[i])
	}
}

func (s *session) connectSpare(l *lane) {
	s.connect(l, func(d *dialing) error {
		err := s.openCaller(d)
		if err == nil {
			go s.closeWhenUnused(l, d)
		}
		return err
	})
}

func (s *session) closeWhenUnused(l *lane, d *dialing) {
	for notify.Sleep(s.ctx, spareFor) {
		if s.detachIfUnused(l, d) {
			_ = d.caller.socket.Close()
			return
		}
	}
}

// detachIfUnused reports whether no call needs d any more, and sees to it that none will.
func (s *session) detachIfUnused(l *lane, d *dialing) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.dialing != d { // It has failed, and been replaced.
		return true
	}
	unused := !l.chosen && d.caller.idle()
	l.chosen = false
	if unused {
		l.dialing = nil
	}
	return unused
}
