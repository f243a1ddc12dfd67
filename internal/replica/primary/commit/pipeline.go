// Package commit is the primary's commit pipeline: it decides when writes may run, what each cut must record, and
// when a response may leave. It is the second of a primary's four parts.
//
// It is a state machine that reads no clock, starts no goroutine and is not safe for
// concurrent use. Package primary drives it in production, and test/sim in simulation.
//
// A write goes through five stages:
//
//  1. Claim. One attempt at a time works on a key. It looks the key up in the ledger,
//     and if the key is known, the ledger's record is its outcome.
//  2. Run. The write waits until package admit lets it through the gate, and runs in the app.
//  3. Record. The gate shuts for a cut. The results of the writes that have finished
//     go into the ledger, and so do the IDs of those that are still running.
//  4. Seal. The app's files and the ledger become the next version, and the gate opens.
//     Many sealed cuts can be on their way through the log at once.
//  5. Release. When that version commits, the response leaves and the claim ends.
//
// A read has no claim and no record, and no cut shuts its gate. It comes here only once it has run,
// and is held like a write, because it may have seen one that is not yet committed.
//
// These are the invariants:
//
//   - No response leaves before a cut that began after the app finished it is committed.
//     If that cut was empty, the group must confirm the primary as well (I2).
//   - No write is admitted from the time that a cut lists the running writes until it is
//     sealed. So no effect commits without its ID (I3).
//   - A claim lasts until its record is committed. So whatever the next holder finds in
//     the ledger is safe to show, and a key runs at most once.
//   - A write is admitted only if the ledger will have room for its response.
//   - An attempt that is refused was in no cut, and never reached the app.
//   - While the app starts, no cut is taken unless the app waits for it. See start.go.
//
// This file has the stages of an attempt, cut.go those of a cut, window.go those of a commit, and gate.go all that
// passes between the pipeline and admission.
package commit

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/primary/admit"
)

// Never is the time of something that is not due.
const Never = admit.Never

// Step is what the owner of an attempt must do next.
type Step int

const (
	// LookUp the key in the ledger, and call [Pipeline.LookedUp] or [Pipeline.Cancel].
	LookUp Step = iota
	// Run the request in the app, and call [Pipeline.Finished] or [Pipeline.TurnBack].
	Run
	// Release the outcome, since all that it shows is committed at the attempt's Version.
	Release
	// Confirm that this member is still the primary, and only then release the outcome.
	Confirm
	// Replay the ledger's record, which is committed at the attempt's Version.
	Replay
	// Refuse the attempt, for the reason in its Refusal.
	Refuse
)

// ErrStaleKey is the one reason for a refusal that is not admission's.
var ErrStaleKey = errors.New("the request's ID is older than the ledger remembers")

// Attempt is one arrival of a request.
type Attempt struct {
	Ticket admit.Ticket
	// Key and Fingerprint are set for a write.
	Key         ledger.Key
	Fingerprint ledger.Fingerprint
	// Unsent marks a write that the app is not given until [Pipeline.Send] allows it. Until then no
	// cut lists it as running, so it can still be refused, and a failover does not leave it in doubt.
	Unsent bool
	// Tell is given each next step, and TellParked, if set, is called when the attempt is taken for a long poll.
	// Neither may block, or call the Pipeline or admission.
	Tell       func(Step)
	TellParked func()

	// Version and Refusal are set before the last step is told.
	Version id.Version
	Refusal error

	stage      stage
	admittedAt time.Duration
	// recordedIn is the first cut to hold the write's ID.
	recordedIn *cut
	// listedPromptly is set while only prompt cuts have gone ahead without it.
	listedPromptly bool
	// heldFor is the cut whose commit releases it.
	heldFor *cut
	// A parked write holds up no cut. If it is overdue too, it holds up no drain.
	parked, overdue bool
}

// AsRead returns the ticket of a read, which its owner takes through admission by itself, and then to [Pipeline.Hold].
func (a *Attempt) AsRead() *admit.Ticket {
	a.Ticket.Tell = func(_ time.Duration, decision admit.Decision) {
		switch decision {
		case admit.Admitted:
			a.Tell(Run)
		case admit.Refused:
			a.Refusal = a.Ticket.Refusal
			a.Tell(Refuse)
		case admit.Parked:
			a.tellParked()
		}
	}
	return &a.Ticket
}

// IsParked reports whether a write has been taken for a long poll.
func (a *Attempt) IsParked() bool { return a.parked }

func (a *Attempt) tellParked() {
	if a.TellParked != nil {
		a.TellParked()
	}
}

type stage int

const (
	awaitingClaim stage = iota
	claimed
	queued
	running
	held
	ended
)

// Config describes a primary as it starts.
type Config struct {
	// LongRoom is how many more writes than the ledger has room for may be in the app while one of them is long.
	LongRoom  int64
	Committed id.Version
	// Admission is told the gate, and lets writes through it.
	Admission *admit.Controller
	// HasReaders says that readers depend on quiet cuts, and HasLiveReaders that reads wait for the latest.
	HasReaders, HasLiveReaders bool
}

// Pipeline is the state of one primary. Times are on a monotonic clock that starts with it.
type Pipeline struct {
	admission *admit.Controller
	// writing has the writes that are running and not parked, oldest first.
	writing []*Attempt
	// claims has the attempts at each key, of which the first holds the claim.
	claims map[string][]*Attempt
	// parkedWrites may be half done, so no cut is quiet while there are any. No drain waits for overdueWrites of them.
	parkedWrites, overdueWrites int

	gateState
	cutter
	window
	pacer
}

// New returns an idle pipeline.
func New(cfg Config) *Pipeline {
	return &Pipeline{
		admission: cfg.Admission, claims: map[string][]*Attempt{},
		gateState: gateState{responseRoom: math.MaxInt32, longRoom: cfg.LongRoom},
		cutter: cutter{
			prompter: prompter{hasLiveReaders: cfg.HasLiveReaders},
			next:     &cut{}, dueAt: Never, shutAt: -cutInterval, hasReaders: cfg.HasReaders,
		},
		window: window{committed: cfg.Committed, revealed: cfg.Committed},
	}
}

// Arrive takes a new attempt at a write.
func (p *Pipeline) Arrive(now time.Duration, a *Attempt) {
	a.Ticket.Write, a.Ticket.Key = true, a.Key.Text
	a.Ticket.Tell = func(now time.Duration, decision admit.Decision) { p.decided(now, a, decision) }
	p.admission.Arrive(now, &a.Ticket)
	p.claims[a.Key.Text] = append(p.claims[a.Key.Text], a)
	if len(p.claims[a.Key.Text]) == 1 {
		a.tell(claimed, LookUp)
	}
}

// LookedUp takes what the ledger knows of an attempt's key.
func (p *Pipeline) LookedUp(now time.Duration, a *Attempt, state ledger.State) {
	switch state {
	case ledger.Absent:
		a.stage = queued
		p.admission.EnqueueWrite(now, &a.Ticket, p.gate())
	case ledger.Stale:
		// The gateway will use a new key, so that the ledger has forgotten this one must be
		// committed first. Otherwise a later primary could run a delayed attempt with it.
		a.Refusal = ErrStaleKey
		p.Hold(a)
	default:
		a.Version = p.committed
		p.end(a, Replay)
	}
}

// Cancel ends a write that has not been admitted, and reports whether it did.
func (p *Pipeline) Cancel(now time.Duration, a *Attempt) bool {
	if a.stage > queued {
		return false
	}
	if a.stage == queued {
		p.admission.Cancel(now, &a.Ticket)
	}
	a.stage = ended
	p.dropClaim(a)
	if a.Ticket.Alone { // The others were waiting for it.
		p.Tick(now)
	}
	return true
}

// Send reports whether an admitted write may go to the app now. If not, a cut that does not list it
// is being sealed, and could catch its effects (I3). The caller asks again after [Pipeline.Sealed].
func (p *Pipeline) Send(a *Attempt) (now bool) {
	if p.phase == sealing {
		return false
	}
	a.Unsent = false
	if a.parked {
		p.listInNextCut(a)
	}
	return true
}

// Finished takes a write that the app has done with. record is what the
// ledger is to say, and state Running means that there was no response.
func (p *Pipeline) Finished(now time.Duration, a *Attempt, record ledger.Record) {
	p.leaveApp(now, a, record.State != ledger.Running)
	p.wrote(now, a, record)
	p.Hold(a)
	p.Tick(now)
}

// TurnBack takes an admitted write that never reached the app.
// It reports whether the attempt may be refused. If not, a cut has listed it as running,
// so it is in doubt, and is held until that is committed.
func (p *Pipeline) TurnBack(now time.Duration, a *Attempt) (refusable bool) {
	defer p.Tick(now)
	p.leaveApp(now, a, false)
	if a.recordedIn != nil {
		p.Hold(a)
		return false
	}
	a.stage = ended
	if p.alone == a {
		p.alone = nil
	}
	p.dropClaim(a)
	return true
}

// Hold makes an attempt wait for the next cut to commit. It also takes a new one that
// is no request, and only stands for something that must wait as a response does.
func (p *Pipeline) Hold(a *Attempt) {
	a.stage, a.heldFor, p.next.held = held, p.next, append(p.next.held, a)
	p.WantCut(0)
}

// AwaitsNextCut reports whether an attempt is held for a cut that has not begun,
// so that it can stand for newer bytes too.
func (p *Pipeline) AwaitsNextCut(a *Attempt) bool { return a.heldFor == p.next }

// release ends the attempts that waited for a cut, which is now committed.
func (p *Pipeline) release(c *cut) {
	for _, a := range c.held {
		a.Version = c.version
		switch {
		case a.Refusal != nil:
			p.end(a, Refuse)
		case c.empty && !a.Ticket.Write: // No entry has shown that this member still leads.
			p.end(a, Confirm)
		default:
			p.end(a, Release)
		}
	}
	c.held = nil
}

// Tick admits and refuses the requests whose time has come.
func (p *Pipeline) Tick(now time.Duration) { p.admission.Tick(now, p.gate()) }

// TickAt returns when Tick must be called, if nothing else happens first.
func (p *Pipeline) TickAt(now time.Duration) time.Duration {
	at := p.admission.TickAt(now, p.gate())
	if now < p.pausedUntil {
		at = min(at, p.pausedUntil)
	}
	return at
}

// Sealed reports whether any sealed cut holds a write's ID. If none does when the
// primary ends, none holds its effects either (I3).
func (a *Attempt) Sealed() bool { return a.recordedIn != nil && a.recordedIn.sealed }

func (p *Pipeline) end(a *Attempt, last Step) {
	p.dropClaim(a)
	a.tell(ended, last)
}

// dropClaim takes an attempt from those at its key, and passes the claim on if it held it.
func (p *Pipeline) dropClaim(a *Attempt) {
	attempts := p.claims[a.Key.Text]
	i := slices.Index(attempts, a)
	if i < 0 {
		return
	} else if len(attempts) == 1 {
		delete(p.claims, a.Key.Text)
		return
	}
	p.claims[a.Key.Text] = slices.Delete(attempts, i, i+1)
	if i == 0 {
		p.claims[a.Key.Text][0].tell(claimed, LookUp)
	}
}

func (a *Attempt) tell(next stage, step Step) {
	a.stage = next
	a.Tell(step)
}
