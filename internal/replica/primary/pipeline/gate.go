package pipeline

import (
	"time"

	"github.com/driftwell/driftwell/internal/fair"
)

// gate is the part of a [Pipeline] that holds writes back for other reasons than a cut.
type gate struct {
	// answerRoom is how many more answers the ledger is sure to have room for.
	answerRoom int64
	// unwritten counts the writes that have finished, and whose results no task has taken.
	unwritten int
	// lastWrite is the cut that has the result of the last write to finish.
	lastWrite *cut
	// alone is the write that was last admitted by itself, until it is turned back.
	alone *Attempt
}

// SetAnswerRoom says how many more answers of the largest size the ledger can save, given the records of all tasks so far.
// No more writes than that are in the app at once, but one always may be.
func (p *Pipeline) SetAnswerRoom(now time.Duration, answers int64) {
	if p.answerRoom = answers; p.phase == open {
		p.Tick(now)
	}
}

// spareAnswers returns what is left of that room once each write that has been admitted has its share.
func (p *Pipeline) spareAnswers() int64 {
	return max(p.answerRoom, 1) - int64(len(p.writing)+p.asideWrites+p.unwritten)
}

// crowdsLedger reports whether a client's long writes hold so much of that room that it must leave the rest to others.
func (p *Pipeline) crowdsLedger(client *poller) bool {
	return client != nil && client.asideWrites > 0 && p.several && !fair.Allows(int64(client.asideWrites), p.spareAnswers()-1)
}

// opensAt returns when a lane's gate opens, if nothing else happens first.
func (p *Pipeline) opensAt(l *lane) time.Duration {
	switch {
	case l == p.reads, l == p.readsApart:
		return 0
	case p.phase != open, p.drains > 0, p.spareAnswers() <= 0, p.alone != nil && !p.hasCommitted(p.alone.recordedIn):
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
