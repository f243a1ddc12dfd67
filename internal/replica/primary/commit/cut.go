package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
)

const (
	// cutInterval is the least time from one cut to the next. Each costs a flush,
	// an entry and a sync at every voter, so under load responses share one.
	cutInterval = 2 * time.Millisecond
	// busyInterval takes its place while writes queue for the app or cuts for the
	// encoder. Both get more done with fewer and larger cuts.
	busyInterval = 20 * time.Millisecond

	// patience is how long a cut waits for a write to finish. It goes ahead without one that
	// takes longer, and lists it as running. But the writes of a quick app are late only
	// because they queue in it, so a cut waits for up to maxSettle while those keep finishing.
	patience  = 20 * time.Millisecond
	maxSettle = 200 * time.Millisecond

	// Readers are shown only quiet cuts, at which no write was running. When one slow write
	// overlaps the next, the gate stays shut for up to maxPause so that they all finish.
	// Such pauses take at most one part in pauseShare of the time.
	maxPause   = time.Second
	pauseShare = 10
)

// cut is one seal of the volume, and the attempts that wait for it to commit.
type cut struct {
	held []*Attempt
	// blocksApp says that the app itself is waiting for it. See [Pipeline.Hurry].
	blocksApp bool
	// endsRun says that it has the last writes of a run of the app.
	endsRun bool
	// A prompt cut returns to the phase that it interrupted.
	prompt      bool
	interrupted phase
	// awaitsCompanyUntil is set if the first that it holds is a write. See companyTime.
	awaitsCompanyUntil time.Duration

	sealed       bool
	sealedAt     time.Duration
	version      id.Version
	empty        bool // it found no change, and so puts no version in the log
	writtenBytes int64
	// growth is what it adds to the state, and growthBefore what had committed when it was sealed.
	growth, growthBefore int64
}

// phase is where the pipeline is in the cycle of a cut. Writes are admitted only while it is open.
type phase int

const (
	open     phase = iota
	settling       // waiting for the running writes
	sealing        // waiting for [Pipeline.Sealed]
	stalled        // waiting for the quorum to catch up
)

// cutter is the part of a [Pipeline] that decides when to cut.
type cutter struct {
	prompter
	starter
	phase            phase
	next, sealing    *cut
	lastSealed       *cut
	results          []Record      // of finished writes, not yet given to the ledger
	dueAt            time.Duration // when a cut is wanted
	shutAt, openedAt time.Duration
	// A flush is due once between two cuts, when a write begins and no cut is wanted yet.
	flushDue, flushed bool
	// sealTime is a moving average of how long a seal takes. The last began at sealAt.
	sealTime, sealAt time.Duration

	// firstResponse is a moving average of how long the app takes to answer a write, counted
	// from idleUntil, when it last had none. It is sampled once each time.
	firstResponse, idleUntil, finishedAt time.Duration
	sampled                              bool

	// slowest is the time in the app of a write that was answered at slowestAt.
	slowest, slowestAt time.Duration

	// listsFrom is when cuts may list running writes again. See [Pipeline.AvoidListingUntil].
	listsFrom time.Duration

	hasReaders bool
	// overlapSince is when the present run of unquiet cuts began, or zero.
	overlapSince, pausedUntil, nextPause time.Duration

	drains, streamedWrites int
	halted                 bool // the last cut of a drain has begun
}

// TaskKind says what the goroutine that takes cuts must do.
type TaskKind int

const (
	// Wait until [Pipeline.TaskAt].
	Wait TaskKind = iota
	// Flush in the background what the app is writing, since a cut will follow.
	Flush
	// WriteLedger puts the task's records into the ledger.
	WriteLedger
	// Seal does that too, then seals the volume and calls [Pipeline.Sealed].
	Seal
)

// Task is the next piece of work towards a cut.
type Task struct {
	Kind    TaskKind
	Records []Record
	// Finished counts the records that are results or long polls, which come first.
	Finished int
	// Quiet says of a Seal that no write is running, even one that is parked.
	Quiet bool
	// Prompt says that the Seal must not wait for a pause in the app's writes. It is never Quiet.
	Prompt bool
}

// Record is a change to the ledger.
type Record struct {
	Key ledger.Key
	ledger.Record
}

// WriteTo puts a task's records into a ledger that has been open for age, as part of version.
func (t Task) WriteTo(l *ledger.Ledger, age time.Duration, version id.Version) error {
	if len(t.Records) == 0 && !l.Full() { // A full ledger must go on forgetting.
		return nil
	}
	err := l.Tick(age, version)
	for i := 0; i < len(t.Records) && err == nil; i++ {
		err = l.Put(t.Records[i].Key, t.Records[i].Record)
	}
	return err
}

// WantCut asks for a cut no later than at.
func (p *Pipeline) WantCut(at time.Duration) { p.dueAt = min(p.dueAt, at) }

// NextTask returns the next task, which must be done before the next call.
func (p *Pipeline) NextTask(now time.Duration) Task {
	if p.phase == open && now >= p.cutAt() {
		p.phase, p.shutAt, p.flushDue, p.flushed = settling, now, false, false
		p.countBacklog()
	}
	switch {
	case p.phase == settling && now >= p.settledAt():
		return p.beginSeal(now, false)
	case now >= p.promptAt():
		return p.beginSeal(now, true)
	case p.phase == settling && len(p.results) > 0: // The gate is shut for less long if these are written now.
		return p.takeResults(WriteLedger)
	case p.flushDue:
		p.flushDue, p.flushed = false, true
		return Task{Kind: Flush}
	}
	return Task{Kind: Wait}
}

// TaskAt returns when NextTask will have a task, if nothing else happens first.
func (p *Pipeline) TaskAt() time.Duration {
	switch {
	case p.flushDue, p.phase == settling && len(p.results) > 0:
		return 0
	case p.phase == open:
		return min(p.cutAt(), p.promptAt())
	case p.phase == settling:
		return min(p.settledAt(), p.promptAt())
	}
	return Never
}

// cutAt returns when the gate is to shut for the next cut.
func (p *Pipeline) cutAt() time.Duration {
	running, dueAt := len(p.writing), p.dueAt
	switch {
	case p.halted, p.withholdsCuts():
		return Never
	case running == 0 && !p.hasLongWrites() && p.drains > 0:
		return 0
	case p.next.blocksApp && p.unshipped < Shippers:
		return p.sealAt + syncInterval
	case p.allowsPrompt:
		return max(dueAt, p.openedAt+p.openTime())
	case p.hasBacklog(), p.unshipped > 1:
		return max(dueAt, p.openedAt+max(busyInterval, p.slack()))
	}
	return max(dueAt, p.shutAt+cutInterval, p.openedAt+p.slack())
}

// hasBacklog reports, while the gate is open, whether writes queue for the app.
func (p *Pipeline) hasBacklog() bool {
	return len(p.writing) > 0 && p.admission.Load().WritesWaiting > 0
}

// slack is added to the waits around a cut when seals are slow, as they are on a machine that
// is out of CPU. Fewer cuts then leave more for the app, and late writes are not the app's doing.
func (p *Pipeline) slack() time.Duration {
	return min(max(2*p.sealTime-cutInterval, 0), maxSettle/2)
}

// AvoidListingUntil has cuts wait for the running writes until then, since
// the primary may be about to end, and any that a cut had listed would be in doubt.
func (p *Pipeline) AvoidListingUntil(at time.Duration) { p.listsFrom = at }

// settledAt returns when a cut may go ahead.
func (p *Pipeline) settledAt() time.Duration {
	at := p.patientUntil()
	if p.listsFrom > at && slices.ContainsFunc(p.writing, (*Attempt).needsListing) {
		return p.listsFrom
	}
	return at
}

// patientUntil returns when a cut has waited long enough for the running writes.
func (p *Pipeline) patientUntil() time.Duration {
	if p.next.blocksApp {
		return 0
	}
	running := p.writing
	if len(running) == 0 || running[len(running)-1].recordedIn != nil && !running[len(running)-1].listedPromptly {
		return 0 // A write that an earlier cut has waited for in vain holds up no other.
	}
	patience := patience + 2*p.slack()
	if p.firstResponse >= p.quickResponse() {
		return running[len(running)-1].admittedAt + patience
	}
	patience += 2 * p.firstResponse
	slow := running[len(running)-1].admittedAt + patience
	// A stall of the whole app is likelier than that several writes are slow.
	stall := p.finishedAt + patience*time.Duration(min(len(running), 2))
	return max(slow, min(stall, p.shutAt+maxSettle+patience))
}

// quickResponse returns how soon an app must answer to count as quick. A quiet cut is worth more to one
// with readers: without it their reads come to the primary, and make its writes slower still.
func (p *Pipeline) quickResponse() time.Duration {
	if p.hasReaders {
		return 3*patience + 2*p.slack()
	}
	return patience + 2*p.slack()
}

func (p *Pipeline) beganWrite(now time.Duration, a *Attempt) {
	a.admittedAt, p.writing = now, append(p.writing, a)
	if len(p.writing) == 1 {
		p.idleUntil, p.sampled = now, false
	}
	p.flushDue = !p.flushed && p.dueAt > now
}

// stopAwaiting takes an attempt from the writes that cuts wait for, if it is among them.
func (p *Pipeline) stopAwaiting(a *Attempt) {
	if !a.parked {
		i := slices.Index(p.writing, a)
		p.writing = slices.Delete(p.writing, i, i+1)
	}
}

// wrote takes the result of a write.
func (p *Pipeline) wrote(now time.Duration, a *Attempt, record ledger.Record) {
	record.Fingerprint = a.Fingerprint
	p.results, a.recordedIn = append(p.results, Record{a.Key, record}), cmp.Or(a.recordedIn, p.next)
	p.lastWrite, p.unwritten = p.next, p.unwritten+1
	if a.parked {
		return // Its time says nothing of the app's speed.
	}
	if took := now - a.admittedAt; record.State != ledger.Running && took >= p.slowestWrite(now) {
		p.slowest, p.slowestAt = took, now
	}
	p.finishedAt = now
	if len(p.next.held) == 0 {
		p.next.awaitsCompanyUntil = now + companyTime
	}
	if !p.sampled {
		p.firstResponse += (min(now-p.idleUntil, 2*p.quickResponse()) - p.firstResponse) / 4
		p.sampled = true
	}
}

// slowestWrite returns the longest time that a recent write has taken, which halves with every minute of its age.
func (p *Pipeline) slowestWrite(now time.Duration) time.Duration {
	return p.slowest >> ((now - p.slowestAt) / time.Minute)
}

func (p *Pipeline) takeResults(kind TaskKind) Task {
	quiet := len(p.writing) == 0 && p.parkedWrites == 0
	task := Task{Kind: kind, Records: p.results, Finished: len(p.results), Quiet: quiet}
	p.results, p.unwritten = nil, 0
	return task
}

// beginSeal closes the next cut to newcomers, and records every write whose effects it may hold (I3).
func (p *Pipeline) beginSeal(now time.Duration, prompt bool) Task {
	task := p.takeResults(Seal)
	c, was := p.next, p.phase
	p.phase, p.sealAt, p.sealing, p.next, p.hasBurst = sealing, now, c, &cut{}, false
	for _, a := range p.writing {
		a.listedPromptly = prompt && (a.listedPromptly || a.needsListing())
		if a.needsListing() {
			a.recordedIn = p.sealing
			task.Records = append(task.Records, a.asRunning())
		}
	}
	if prompt {
		c.prompt, c.interrupted, task.Prompt, task.Quiet = true, was, true, false
		return task
	}
	p.dueAt = Never
	settled := len(p.writing) == 0 // A pause does not wait for the writes that are parked.
	p.halted = settled && !p.hasLongWrites() && p.drains > 0
	p.planPause(now, settled)
	return task
}

// planPause begins or ends a pause for the sake of a quiet cut.
func (p *Pipeline) planPause(now time.Duration, quiet bool) {
	switch {
	case quiet && now < p.pausedUntil:
		paused := now - (p.pausedUntil - maxPause)
		p.overlapSince, p.pausedUntil, p.nextPause = 0, 0, now+(pauseShare-1)*paused
	case quiet || !p.hasReaders:
		p.overlapSince = 0
	case p.overlapSince == 0:
		p.overlapSince = now
	case now < p.nextPause:
	case p.writing[0].admittedAt > max(p.overlapSince, now-maxPause): // An older write would probably outlast the pause.
		p.pausedUntil, p.nextPause = now+maxPause, now+pauseShare*maxPause
	}
}

// Sealing describes what a Seal task made.
type Sealing struct {
	// Version is the volume's newest. Empty says that the seal found no change, and so made none.
	Version      id.Version
	Empty        bool
	WrittenBytes int64
	// GrownBytes is how much of that was added to the state.
	GrownBytes int64
	// Ships says that there is something to propose, after which [Pipeline.Shipped] must be called.
	Ships bool
}

// Sealed ends a Seal task. If the pipeline is then stalled (see [Status]), the caller
// must hold back the app's other writes too, for as long as it is.
func (p *Pipeline) Sealed(now time.Duration, s Sealing) {
	c := p.sealing
	if c.prompt {
		p.promptTime += (min(now-p.sealAt, 2*p.promptTime+responseInterval) - p.promptTime) / 8
	} else {
		p.sealTime += (min(now-p.sealAt, 2*p.sealTime+patience) - p.sealTime) / 8 // One large cut counts for little.
	}
	c.sealed, c.sealedAt, c.version, c.empty, c.writtenBytes = true, now, s.Version, s.Empty, s.WrittenBytes
	p.phase, p.sealing, p.lastSealed, p.stalledAt = stalled, nil, c, now
	p.pending, p.writtenBytes = append(p.pending, c), p.writtenBytes+c.writtenBytes
	p.paceSeal(c, s.GrownBytes)
	p.noteSealInStart(s.Empty)
	if s.Ships {
		p.unshipped++
	}
	p.progress(now)
}

// Drain shuts the gate. When the running writes have finished there is one more cut,
// and then none until [Pipeline.Resume]. Queued writes stay, to follow the next primary.
func (p *Pipeline) Drain(now time.Duration) {
	p.drains++
	p.admission.DrainBegan(now)
	p.haltBeforeStart()
}

// IsDraining reports whether any call of Drain is in force.
func (p *Pipeline) IsDraining() bool { return p.drains > 0 }

// Drained reports whether the last cut of a drain has been proposed.
func (p *Pipeline) Drained() bool { return p.halted && p.phase != sealing && p.unshipped == 0 }

// CutAgain has a drained pipeline take one more cut, with the gate still shut, unless it [Pipeline.DropsStart].
func (p *Pipeline) CutAgain(now time.Duration) {
	p.halted = p.dropsStart
	p.Tick(now)
}

// Resume undoes one call of Drain.
func (p *Pipeline) Resume(now time.Duration) {
	p.drains--
	p.halted = p.halted && p.drains > 0
	p.noteHalt()
	p.Tick(now)
}
