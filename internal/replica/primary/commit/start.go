package commit

import "time"

// An app may consume, as it starts, what it saved as it last stopped. If that committed and the start were then cut
// short, the save would be gone. So a start is cut only if the app itself waits for that, as it does for a call.
// All else that wants a cut waits for the start's end, whoever asks.
// See journal/uncut-starts.md.

// starter is the part of a [Pipeline] that keeps a start's writes out of the log.
type starter struct {
	isStarting bool
	// startWasCut says that a cut has taken some of them all the same, and startHasWrites that some await their cut.
	startWasCut, startHasWrites bool
	// dropsStart says that a drain has halted with none of them taken. No cut follows until the drain is over.
	dropsStart bool
}

// MayBeginStart reports whether all that the last run has done is sealed. That could not be cut in a start.
func (p *Pipeline) MayBeginStart() bool {
	return !p.next.endsRun && !p.isCutting() && len(p.writing) == 0 && len(p.results) == 0
}

// BeginStart precedes the launch of the app, once [Pipeline.MayBeginStart].
func (p *Pipeline) BeginStart() {
	p.isStarting, p.startWasCut = true, false
	p.haltBeforeStart()
}

// EndRun follows the app's end, and asks for the cut that must precede its next start.
func (p *Pipeline) EndRun(now time.Duration) {
	p.EndStart(now)
	p.next.endsRun = true
	p.WantCut(now)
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

// withholdsCuts reports whether the next cut must wait for the end of a start.
// A drain cannot drop one that has been cut, and so takes the rest of it.
func (p *Pipeline) withholdsCuts() bool {
	isDrainedWhole := p.startWasCut && p.drains > 0
	return p.isStarting && !p.next.blocksApp && !isDrainedWhole
}

func (p *Pipeline) isCutting() bool { return p.phase == settling || p.phase == sealing }

// haltBeforeStart ends a drain without its last cut, if that is withheld.
func (p *Pipeline) haltBeforeStart() {
	if p.drains > 0 && p.withholdsCuts() && !p.isCutting() {
		p.halted = true
	}
	p.noteHalt()
}

// noteSealInStart follows each seal.
func (p *Pipeline) noteSealInStart(isEmpty bool) {
	if p.isStarting && !isEmpty {
		p.startWasCut = true
	}
	p.haltBeforeStart()
}

func (p *Pipeline) noteHalt() { p.dropsStart = p.halted && p.phase != sealing && p.CanDropStart() }
