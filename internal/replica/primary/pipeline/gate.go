package pipeline

import (
	"time"

	"github.com/driftwell/driftwell/internal/fair"
)

// longAfter is when a write counts as long, though it cannot be set aside.
const longAfter = 2 * pollAfter

// gate is the part of a [Pipeline] that holds writes back for other reasons than a cut.
type gate struct {
	// answerRoom is how many more answers the ledger is sure to have room for.
	answerRoom int64
	// longRoom is added to that while a write is long. It may be waiting for one that the gate would hold back.
	longRoom int64
	// unwritten counts the writes that have finished, and whose results no task has taken.
	unwritten int
	// lastWrite is the cut that has the result of the last write to finish.
	lastWrite *cut
	// alone is the write that was last admitted by itself, until it is turned back.
	alone *Attempt
}

// SetAnswerRoom says how many more answers of the largest size the ledger can save, given the records of all tasks so far.
// No more writes than that are in the app at once, but one always may be, and [Config.LongRoom] more beside a long one.
func (p *Pipeline) SetAnswerRoom(now time.Duration, answers int64) {
	if p.answerRoom = answers; p.phase == open {
		p.Tick(now)
	}
}

// spareAnswers returns what is left of that room and an extra, once each write that has been admitted has its share.
func (p *Pipeline) spareAnswers(extra int64) int64 {
	return max(p.answerRoom+extra, 1) - int64(len(p.writing)+p.asideWrites+p.unwritten)
}

// roomAt returns when there is room for one more write's answer.
func (p *Pipeline) roomAt() time.Duration {
	switch {
	case p.spareAnswers(p.longRoom) <= 0:
	case p.spareAnswers(0) > 0, p.asideWrites > 0:
		return 0
	case len(p.writing) > 0:
		return p.writing[0].ticket.AdmittedAt + longAfter
	}
	return Never
}

// crowdsLedger reports whether a client's long writes hold so much of that room that it must leave the rest to others.
func (p *Pipeline) crowdsLedger(client *poller) bool {
	return client != nil && client.asideWrites > 0 && p.several && !fair.Allows(int64(client.asideWrites), p.spareAnswers(p.longRoom)-1)
}

// opensAt returns when a lane's gate opens, if nothing else happens first.
func (p *Pipeline) opensAt(l *lane) time.Duration {
	if l == p.reads || l == p.readsApart {
		return 0
	}
	return max(p.roomAt(), p.turnAt(l))
}

// turnAt is opensAt for a lane of writes, if there is room for their answers.
func (p *Pipeline) turnAt(l *lane) time.Duration {
	switch {
	case p.phase != open, p.drains > 0, p.alone != nil && !p.hasCommitted(p.alone.recordedIn):
		return Never
	case l != p.writesAlone && p.writesAlone.Waiting() > 0:
		return Never
	case l != p.writesAlone:
		return p.pausedUntil
	case p.lastWrite != nil && !p.hasCommitted(p.lastWrite):
		return Never
	case len(p.writing) > 0: // All other writes are waiting too, so one that is slow is not waited for.
		return p.writing[len(p.writing)-1].ticket.AdmittedAt + maxPause
	}
	return 0
}

func (p *Pipeline) hasCommitted(c *cut) bool { return c != nil && c.sealed && c.version <= p.committed }

// beginAlone keeps other writes out until a committed cut has a write's ID. Nothing can undo it after that.
func (p *Pipeline) beginAlone(now time.Duration, a *Attempt) {
	p.alone = a
	p.WantCut(now + maxPause)
}
