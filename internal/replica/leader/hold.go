package leader

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
)

const (
	holdPoll = 50 * time.Millisecond
	// departureTimeout is how long a voter that has been let go may take to leave.
	departureTimeout = 15 * time.Second
)

// errResumed keeps a hold from counting as the end of the term.
var errResumed = errors.New("the app goes on")

// hold keeps the app stopped for the voters that are leaving. All that ask while it lasts share it.
type hold struct {
	mu sync.Mutex
	// saved is closed once the app has stopped and its save has committed, or that has failed. It is nil between holds.
	saved chan struct{}
	// leaving has the voters that have asked, and are still up.
	leaving map[id.Node]bool
	// lastLetGo is when one was last answered.
	lastLetGo time.Time
}

// HasQuorumOf reports whether most voters are up and match.
func HasQuorumOf(members []driver.MemberStatus, matches func(id.Node) bool) bool {
	lead := 0
	for _, m := range members {
		if m.Voter && m.Up && matches(m.Node) {
			lead++
		} else if m.Voter {
			lead--
		}
	}
	return lead > 0
}

// LetGo returns nil when a voter whose node is stopping can leave. Unless the nodes that stay are a quorum, the app
// first gets its stop_grace, while that voter can still help to commit what it saves.
func (l *Leader) LetGo(ctx context.Context, voter id.Node, staying []id.Node) error {
	members := l.cfg.Group.Status().Members
	enoughStay := HasQuorumOf(members, func(node id.Node) bool { return slices.Contains(staying, node) })
	if isUp(members, voter) && !enoughStay {
		notify.Await(ctx, l.joinHold(voter))
		l.hold.mu.Lock()
		l.hold.lastLetGo = time.Now()
		l.hold.mu.Unlock()
	}
	// After a handover the next primary starts the app again, so the voter must ask there.
	if l.ctx.Err() != nil || l.cfg.Group.Status().Leader != l.cfg.Self {
		return ErrNotPrimary
	}
	return ctx.Err()
}

func isUp(members []driver.MemberStatus, node id.Node) bool {
	return slices.ContainsFunc(members, func(m driver.MemberStatus) bool { return m.Node == node && m.Up })
}

func (l *Leader) joinHold(voter id.Node) (saved <-chan struct{}) {
	h := &l.hold
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.saved == nil {
		h.saved, h.leaving = make(chan struct{}), map[id.Node]bool{}
		go l.keepHold(h.saved)
	}
	h.leaving[voter], h.lastLetGo = true, time.Now()
	return h.saved
}

// keepHold stops the app. It starts it again only with a quorum that is staying: an app may consume its save as it
// starts, and that could commit later although it never got to save again.
func (l *Leader) keepHold(saved chan struct{}) {
	answer := sync.OnceFunc(func() { close(saved) })
	defer answer()
	turn, cancel := l.untilStuck(ShutdownPatience)
	defer cancel()
	err := l.inTurn(turn, lifecycle.HandOver, func() error {
		l.AwaitCutStart()
		patience, cancel := context.WithTimeout(l.ctx, ShutdownPatience)
		defer cancel()
		patience, stop := notify.Either(patience, l.cfg.Shutdown.overdue)
		defer stop()
		_ = l.await(patience, func() bool { return !l.life.Starting() }) // One that is stuck has no app yet.
		resume, err := l.stopApp(patience)
		if err != nil {
			l.cfg.Sandbox.Logger.Warn("stopping the app before its quorum leaves", "error", err)
		}
		answer()
		for notify.Sleep(l.ctx, holdPoll) && !l.cfg.Shutdown.Begun() {
			if l.endHoldIfOver() {
				resume()
				return errResumed
			}
		}
		l.woundDown.Store(true)
		return nil
	})
	if neverBegan := err != nil && !errors.Is(err, errResumed); neverBegan {
		l.hold.mu.Lock()
		defer l.hold.mu.Unlock()
		l.hold.saved = nil
	}
}

func (l *Leader) endHoldIfOver() bool {
	h := &l.hold
	h.mu.Lock()
	defer h.mu.Unlock()
	members := l.cfg.Group.Status().Members
	for node := range h.leaving {
		if !isUp(members, node) {
			delete(h.leaving, node)
		}
	}
	allLeft := len(h.leaving) == 0 || time.Since(h.lastLetGo) > departureTimeout
	over := allLeft && HasQuorumOf(members, func(id.Node) bool { return true })
	if over {
		h.saved = nil
	}
	return over
}
