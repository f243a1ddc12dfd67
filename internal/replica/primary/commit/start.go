package commit

import "time"

// An app may consume, as it starts, what it saved as it last stopped. If that committed and the start were then cut
// short, the save would be gone. So a start is cut only for something that waits, such as a call of the app's.
// See journal/uncut-starts.md.

// starter is the part of a [Pipeline] that keeps a start's writes out of the log.
type starter struct {
	isStarting bool
	// startWasCut says that a cut has taken some of them all the same, and startHasWrites that some await their cut.
	startWasCut, startHasWrites bool
	// dropsStart says that a drain has halted with none of them taken. No cut follows until the drain is over.
	dropsStart bool
}

// BeginStart precedes the launch of the app. It may be repeated.
func (p *Pipeline) BeginStart() {
	if !p.isStarting {
		p.isStarting, p.startWasCut = true, false
		p.noteHalt()
	}
}

// EndStart lets a start's writes be cut, by due. It may be repeated.
func (p *Pipeline) EndStart(due time.Duration) {
	if p.startHasWrites {
		p.WantCut(due)
	}
	p.isStarting, p.startHasWrites = false, false
}

// NoteWrites asks for a cut by due of writes that nothing waits for, unless they are a start's.
func (p *Pipeline) NoteWrites(due time.Duration) {
	if p.isStarting {
		p.startHasWrites = true
	} else {
		p.WantCut(due)
	}
}

// IsStarting reports whether a start's writes are being kept out of the log.
func (p *Pipeline) IsStarting() bool { return p.isStarting }

// CanDropStart reports whether the app is starting, and the log has nothing of that.
func (p *Pipeline) CanDropStart() bool { return p.dropsStart || p.isStarting && !p.startWasCut }

// DropsStart reports whether the drain in force has left such a start out. To end the primary then undoes it.
func (p *Pipeline) DropsStart() bool { return p.dropsStart }

// haltBeforeStart spares a drain its last cut, if that would have nothing but a start's writes.
func (p *Pipeline) haltBeforeStart() {
	isCutting := p.phase == settling || p.phase == sealing
	isCutOwed := p.dueAt != Never || len(p.results) > 0 || len(p.writing) > 0 || p.hasLongWrites()
	if p.CanDropStart() && !isCutting && !isCutOwed {
		p.halted = true
		p.noteHalt()
	}
}

// noteSealInStart follows each seal.
func (p *Pipeline) noteSealInStart(isEmpty bool) {
	if p.isStarting && !isEmpty {
		p.startWasCut = true
	}
	p.noteHalt()
}

func (p *Pipeline) noteHalt() { p.dropsStart = p.halted && p.phase != sealing && p.CanDropStart() }
