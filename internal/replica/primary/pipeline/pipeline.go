// Package pipeline is the primary's commit pipeline: it decides when a request may
// run, what each cut must record, and when an answer may leave.
//
// It is a state machine that reads no clock, starts no goroutine and is not safe for
// concurrent use. Package primary drives it in production, and test/sim in simulation.
//
// A write goes through five stages:
//
//  1. Claim. One attempt at a time works on a key. It looks the key up in the ledger,
//     and if the key is known, the ledger's record is its outcome.
//  2. Run. The write waits until package admission lets it through the gate, and runs in the app.
//  3. Record. The gate shuts for a cut. The results of the writes that have finished
//     go into the ledger, and so do the IDs of those that are still running.
//  4. Seal. The app's files and the ledger become the next version, and the gate opens.
//     Many sealed cuts can be on their way through the log at once.
//  5. Release. When that version commits, the answer leaves and the claim ends.
//
// A read has no claim and no record, and no cut shuts its gate. It is held like a
// write, because it may have seen one that is not yet committed.
//
// These are the invariants:
//
//   - No answer leaves before a cut that began after the app finished it is committed.
//     If that cut was empty, the group must confirm the primary as well (I2).
//   - No write is admitted from the time that a cut lists the running writes until it is
//     sealed. So no effect commits without its ID (I3).
//   - A claim lasts until its record is committed. So whatever the next holder finds in
//     the ledger is safe to show, and a key runs at most once.
//   - A write is admitted only if the ledger will have room for its answer.
//   - An attempt that is refused was in no cut, and never reached the app.
//
// This file has the stages of an attempt, cut.go those of a cut, gate.go the rules for when a write may begin,
// poll.go those for long polls, and client.go those that keep one client from costing the others their service.
package pipeline

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/primary/admission"
)

// Never is the time of something that is not due.
const Never = admission.Never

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

// The reasons for a refusal.
var (
	ErrOverloaded = errors.New("the service has more requests than it can serve")
	ErrStaleKey   = errors.New("the request's ID is older than the ledger remembers")
	// These two are the client's own doing, and say nothing of the service's load.
	ErrManyPolls = errors.New("this client has too many long polls waiting")
	ErrBarred    = errors.New("this client's writes have hung and had the app restarted, so they are refused for some minutes")
)

// Attempt is one arrival of a request.
type Attempt struct {
	Write bool
	// Of a read's Key, only the Client is set.
	Key         ledger.Key
	Fingerprint ledger.Fingerprint
	// Unsent marks a write that the app is not given until [Pipeline.Send] allows it. Until then no
	// cut lists it as running, so it can still be refused, and a failover does not leave it in doubt.
	Unsent bool
	// AnyCopy marks a read that a reader could answer. It gives way to writes in an overload.
	AnyCopy bool
	Path    string
	// MayPoll marks a request that may be taken for a long poll.
	MayPoll bool
	// SpareFiles is how many connections the app can take beside its open streams, and still have some left for others.
	SpareFiles int64
	// Unbarrable marks a write that is run whatever its client has done, since a refusal would cost others too.
	Unbarrable bool
	// Alone marks a write that is to have a cut to itself, but for writes that are slow. It may be set until [Pipeline.LookedUp].
	Alone bool
	// Tell is given each next step, and TellAside, if set, is called when the attempt is set aside.
	// Neither may block or call the Pipeline.
	Tell      func(Step)
	TellAside func()

	// Version and Refusal are set before the last step is told.
	Version id.Version
	Refusal error

	stage  stage
	ticket admission.Ticket[*Attempt]
	// recordedIn is the first cut to hold the write's ID.
	recordedIn *cut
	// listedPromptly is set while only prompt cuts have gone ahead without it.
	listedPromptly bool
	// heldFor is the cut whose commit releases it.
	heldFor *cut
	aside   bool
	// overdue is set for a write that is set aside, and that no drain waits for.
	overdue bool
	// apart is set if it is in one of the lanes for clients with many polls.
	apart bool
	// besidePoll is set for a write that was admitted while another client's request was set aside.
	besidePoll bool
	// afterNewRead is set instead if another client's earlier read was set aside while the write ran.
	afterNewRead bool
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
	// RequestTimeout is how long the app may take over a request.
	RequestTimeout time.Duration
	// HasReaders says that readers depend on quiet cuts.
	HasReaders bool
}

// Pipeline is the state of one primary. Times are on a monotonic clock that starts with it.
type Pipeline struct {
	// The requests of clients with many polls have lanes of their own, and so have writes that run alone.
	writes, reads, writesApart, readsApart, writesAlone *lane
	// writing has the writes that are running and not set aside, oldest first.
	writing []*Attempt
	// claims has the attempts at each key, of which the first holds the claim.
	claims map[string][]*Attempt
	// places has the time of arrival of each key whose clients all left while it was
	// queued, and left has those keys in the order of their leaving. A retry takes that place again.
	places map[string]time.Duration
	left   []string

	gate
	cutter
	polls
	clients
	window
}

type lane = admission.Controller[*Attempt]

// New returns an idle pipeline.
func New(cfg Config) *Pipeline {
	newLane := func() *lane { return admission.New[*Attempt](cfg.RequestTimeout) }
	return &Pipeline{
		writes: newLane(), reads: newLane(), writesApart: newLane(), readsApart: newLane(), writesAlone: newLane(),
		claims: map[string][]*Attempt{}, places: map[string]time.Duration{},
		gate:    gate{answerRoom: math.MaxInt32, longRoom: cfg.LongRoom},
		cutter:  cutter{next: &cut{}, dueAt: Never, shutAt: -cutInterval, hasReaders: cfg.HasReaders},
		polls:   polls{pollPaths: map[string]*pollPath{}, pollCheckAt: Never},
		clients: clients{pollers: map[string]*poller{}, hangs: map[string]hang{}},
		window:  window{committed: cfg.Committed, revealed: cfg.Committed},
	}
}

// Arrive takes a new attempt.
func (p *Pipeline) Arrive(now time.Duration, a *Attempt) {
	a.ticket = admission.Ticket[*Attempt]{Request: a, Arrived: now}
	p.noteClient(a)
	switch {
	case a.Write:
		if p.claims[a.Key.Text] = append(p.claims[a.Key.Text], a); len(p.claims[a.Key.Text]) == 1 {
			a.tell(claimed, LookUp)
		}
	case a.AnyCopy && p.writes.Overloaded(now):
		p.refuse(a, ErrOverloaded)
	default:
		p.enqueue(now, a)
	}
}

// LookedUp takes what the ledger knows of an attempt's key.
func (p *Pipeline) LookedUp(now time.Duration, a *Attempt, state ledger.State) {
	switch state {
	case ledger.Absent:
		if arrived, ok := p.places[a.Key.Text]; ok && now-arrived < admission.MaxWait {
			a.ticket.Arrived = min(a.ticket.Arrived, arrived)
		}
		delete(p.places, a.Key.Text)
		p.enqueue(now, a)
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

func (p *Pipeline) enqueue(now time.Duration, a *Attempt) {
	p.joinLane(now, a)
	p.Tick(now)
}

func (p *Pipeline) joinLane(now time.Duration, a *Attempt) {
	a.stage, a.apart = queued, p.belongsApart(a)
	if err := p.objection(now, a); err != nil {
		p.refuse(a, err)
	} else if !p.lane(a).Enqueue(now, &a.ticket) {
		p.refuse(a, a.noRoom())
	}
}

// Cancel ends an attempt that has not been admitted, and reports whether it did.
func (p *Pipeline) Cancel(now time.Duration, a *Attempt) bool {
	if a.stage > queued {
		return false
	}
	if a.stage == queued {
		if p.lane(a).Dequeue(&a.ticket); a.Write {
			p.keepPlace(now, a)
		}
	}
	a.stage = ended
	if p.dropClaim(a); a.Alone { // The others were waiting for it.
		p.Tick(now)
	}
	return true
}

func (p *Pipeline) keepPlace(now time.Duration, a *Attempt) {
	for len(p.left) > 0 && (len(p.left) >= admission.MaxWaiting || now-p.places[p.left[0]] >= admission.MaxWait) {
		delete(p.places, p.left[0])
		p.left = p.left[1:]
	}
	p.places[a.Key.Text], p.left = a.ticket.Arrived, append(p.left, a.Key.Text)
}

// Send reports whether an admitted write may go to the app now. If not, a cut that does not list it
// is being sealed, and could catch its effects (I3). The caller asks again after [Pipeline.Sealed].
func (p *Pipeline) Send(a *Attempt) (now bool) {
	if p.phase == sealing {
		return false
	}
	if a.Unsent = false; a.aside {
		p.listInNextCut(a)
	}
	return true
}

// Finished takes a request that the app has done with. For a write, record is what the
// ledger is to say, and state Running means that there was no answer.
func (p *Pipeline) Finished(now time.Duration, a *Attempt, record ledger.Record) {
	if p.leaveApp(now, a, record.State != ledger.Running); a.Write {
		p.wrote(now, a, record)
	}
	p.Hold(a)
	p.Tick(now)
}

// TurnBack takes an admitted write that never reached the app, or a read without an answer.
// It reports whether the attempt may be refused. If not, a cut has listed it as running,
// so it is in doubt, and is held until that is committed.
func (p *Pipeline) TurnBack(now time.Duration, a *Attempt) (refusable bool) {
	defer p.Tick(now)
	if p.leaveApp(now, a, false); a.recordedIn != nil {
		p.Hold(a)
		return false
	}
	if a.stage = ended; p.alone == a {
		p.alone = nil
	}
	p.dropClaim(a)
	return true
}

// Hold makes an attempt wait for the next cut to commit. It also takes a new one that
// is no request, and only stands for something that must wait as an answer does.
func (p *Pipeline) Hold(a *Attempt) {
	a.stage, a.heldFor, p.next.held = held, p.next, append(p.next.held, a)
	p.WantCut(0)
}

// AwaitsNextCut reports whether an attempt is held for a cut that has not begun, so that it can stand for newer bytes too.
func (p *Pipeline) AwaitsNextCut(a *Attempt) bool { return a.heldFor == p.next }

// release ends the attempts that waited for a cut, which is now committed.
func (p *Pipeline) release(c *cut) {
	for _, a := range c.held {
		switch a.Version = c.version; {
		case a.Refusal != nil:
			p.end(a, Refuse)
		case c.empty && !a.Write: // No entry has shown that this member still leads.
			p.end(a, Confirm)
		default:
			p.end(a, Release)
		}
	}
	c.held = nil
}

// Tick admits and refuses the requests whose time has come.
func (p *Pipeline) Tick(now time.Duration) {
	p.findPolls(now)
	for _, lane := range p.lanes() {
		p.admit(now, lane)
	}
}

// TickAt returns when Tick must be called, if nothing else happens first.
func (p *Pipeline) TickAt(now time.Duration) time.Duration {
	at := p.pollCheckAt
	if now < p.pausedUntil {
		at = min(at, p.pausedUntil)
	}
	for _, lane := range p.lanes() {
		opensAt := p.opensAt(lane)
		if at = min(at, lane.NextAt(now >= opensAt)); now < opensAt {
			at = min(at, opensAt)
		}
	}
	return at
}

func (p *Pipeline) admit(now time.Duration, lane *lane) {
	next := func() (*admission.Ticket[*Attempt], bool) { return lane.Next(now, now >= p.opensAt(lane)) }
	for t, admitted := next(); t != nil; t, admitted = next() {
		switch a := t.Request; {
		case !admitted:
			p.refuse(a, a.noRoom())
		case !a.apart && p.belongsApart(a), p.barred(now, a): // Its client has become known while it waited.
			lane.Withdraw(t)
			p.joinLane(now, a)
		default:
			if a.Write {
				a.besidePoll = p.othersPoll(a)
				p.beganWrite(now, a)
			}
			if a.Alone {
				p.beginAlone(now, a)
			}
			p.watchForPoll(now, a)
			a.tell(running, Run)
		}
	}
}

// AppStarted notes that a new run of the app is ready for requests.
func (p *Pipeline) AppStarted(now time.Duration) {
	for _, lane := range p.lanes() {
		lane.ExpectBacklog(now)
	}
}

// MissedDeadline notes that the app is being restarted because a write took too long. toBlame says that it was the write's own doing.
func (p *Pipeline) MissedDeadline(now time.Duration, a *Attempt, toBlame bool) {
	if p.lane(a).MissedDeadline(); toBlame && p.several && !a.aside {
		p.blame(now, a)
	}
}

// Sealed reports whether any sealed cut holds a write's ID. If none does when the
// primary ends, none holds its effects either (I3).
func (a *Attempt) Sealed() bool { return a.recordedIn != nil && a.recordedIn.sealed }

func (p *Pipeline) lanes() [5]*lane {
	return [...]*lane{p.writesAlone, p.writes, p.reads, p.writesApart, p.readsApart}
}

func (p *Pipeline) lane(a *Attempt) *lane {
	switch {
	case a.Alone:
		return p.writesAlone
	case a.Write && a.apart:
		return p.writesApart
	case a.Write:
		return p.writes
	case a.apart:
		return p.readsApart
	}
	return p.reads
}

func (p *Pipeline) refuse(a *Attempt, why error) {
	a.Refusal = why
	p.end(a, Refuse)
}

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
	if p.claims[a.Key.Text] = slices.Delete(attempts, i, i+1); i == 0 {
		p.claims[a.Key.Text][0].tell(claimed, LookUp)
	}
}

func (a *Attempt) tell(next stage, step Step) {
	a.stage = next
	a.Tell(step)
}
