package sim

import (
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/primary/admit"
	"github.com/driftwell/driftwell/internal/replica/primary/commit"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
	"github.com/driftwell/driftwell/internal/replica/primary/visibility"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const confirmPoll = 30 * time.Millisecond

// primary does what the real admit, commit, visibility and drain say, as package replica/primary does
// in production, but with events in place of goroutines. It makes no decision of its own.
type primary struct {
	r         *replica
	n         *node
	w         *world
	head      *volume.View
	app       *app
	ledger    *ledger.Ledger
	pipeline  *commit.Pipeline
	admission *admit.Controller
	judge     *visibility.Judge
	rules     visibility.Config
	// doubts is that of the app's one run.
	doubts visibility.Run
	writes drain.Writes
	work
	prompting
	started time.Duration
	term    id.Term

	steps   []func() error // that the pipeline has told, and that are not yet done
	alarmAt time.Duration
	cutting bool
	// outbox has the entries to propose, with nil after the last of each cut.
	outbox [][]byte
}

// attempt is one arrival of a request at a primary.
type attempt struct {
	*request
	state   commit.Attempt
	drained drain.Write
	// floor is how many effects had been shown to any client when it was sent.
	floor int
	saw   effect
	found ledger.Record
}

func newPrimary(r *replica) (*primary, error) {
	head, err := r.volume.Head()
	if err != nil {
		return nil, err
	}
	p := &primary{r: r, n: r.n, w: r.w, term: r.n.member.term, head: head, started: r.n.now(), alarmAt: commit.Never}
	// A short deadline makes for a low limit, so that requests queue.
	p.admission = admit.New(pick(r.w, time.Second, time.Minute))
	hasReaders := r.w.oneIn(2)
	p.rules = visibility.Config{HasReaders: hasReaders, LongestWrite: longestWrite, Last: visibility.Verdict{Quiet: true}}
	if r.w.LongWork || r.w.WriteLog {
		p.rules.Live, p.rules.HasHealth = hasReaders && r.w.oneIn(2), r.w.oneIn(2)
	}
	p.pipeline = commit.New(commit.Config{
		Admission: p.admission, Committed: head.Version(), HasReaders: hasReaders, HasLiveReaders: p.rules.Live,
	})
	p.judge, p.streams = visibility.New(p.rules), map[*streamedWrite]bool{}
	p.wasPrompt = map[id.Version]bool{}
	options := r.w.service.ledgerOptions
	options.Random = noise{r.rng}
	p.ledger, err = ledger.Open(head, options)
	if err != nil {
		return nil, err
	}
	p.app, err = startApp(head, r.rng)
	return p, err
}

func (p *primary) now() time.Duration { return p.n.now() - p.started }

// later gives the pipeline an input, unless this primary has ended by then.
func (p *primary) later(delay time.Duration, input func() error) {
	p.n.later(delay, func() {
		if p.r.primary == p {
			p.n.check(p.after(input()))
		}
	})
}

// after does all that the pipeline wants after an input, unless that has failed.
func (p *primary) after(err error) error {
	for err == nil && p.r.primary == p {
		if len(p.steps) > 0 {
			step := p.steps[0]
			p.steps = p.steps[1:]
			err = step()
		} else if !p.cutting && p.pipeline.TaskAt() <= p.now() {
			err = p.perform(p.pipeline.NextTask(p.now()))
		} else {
			break
		}
	}
	at := p.pipeline.TickAt(p.now())
	if !p.cutting {
		at = min(at, p.pipeline.TaskAt())
	}
	if at < p.alarmAt {
		p.alarmAt = at
		p.later(time.Duration(float64(at-p.now())/p.n.rate)+time.Microsecond, func() error {
			if p.alarmAt == at {
				p.alarmAt = commit.Never
				p.pipeline.Tick(p.now())
			}
			return nil
		})
	}
	return err
}

func (p *primary) serve(a *attempt) error {
	a.state = commit.Attempt{Key: a.key, Fingerprint: a.fingerprint()}
	a.state.Tell = func(step commit.Step) { p.steps = append(p.steps, func() error { return p.take(a, step) }) }
	if a.write {
		p.pipeline.Arrive(p.now(), &a.state)
	} else {
		p.admission.Arrive(p.now(), a.state.AsRead())
	}
	if p.w.oneIn(4) { // The client hangs up.
		p.later(p.w.upTo(300*time.Millisecond), func() error {
			if p.cancel(a) {
				p.w.Counts["cancelled"]++
			}
			return nil
		})
	}
	return p.after(nil)
}

func (p *primary) cancel(a *attempt) bool {
	if a.write {
		return p.pipeline.Cancel(p.now(), &a.state)
	}
	return p.admission.Cancel(p.now(), &a.state.Ticket)
}

// take does one step of an attempt. A client that is refused will try again.
func (p *primary) take(a *attempt, step commit.Step) error {
	switch step {
	case commit.LookUp:
		return p.lookUp(a)
	case commit.Run:
		return p.run(a)
	case commit.Release:
		p.w.service.answered(a)
		p.checkRelease(a)
	case commit.Confirm:
		p.checkRelease(a)
		p.confirm(a)
	case commit.Replay:
		p.w.service.replayed(a)
	case commit.Refuse:
		p.w.service.refused(a)
	}
	return nil
}

func (p *primary) lookUp(a *attempt) (err error) {
	a.found, err = p.ledger.Lookup(a.key)
	if err != nil {
		return err
	}
	if a.found.State == ledger.Absent && p.ledger.Full() {
		p.w.Counts["ledger full"]++
		p.pipeline.Cancel(p.now(), &a.state)
		p.wantCut()
	} else {
		p.pipeline.LookedUp(p.now(), &a.state, a.found.State)
	}
	return nil
}

func (p *primary) run(a *attempt) (err error) {
	if !a.write {
		a.saw, err = p.app.read()
		p.admission.Leave(p.now(), &a.state.Ticket, true)
		p.pipeline.Hold(&a.state)
		if err == nil && p.w.LongWork && p.w.clients {
			err = p.workUnasked()
		}
		return err
	}
	p.varyLog()
	p.judge.BeginWrite(p.changes)
	p.writes.Sent(&a.drained)
	p.halfDone, p.begun, p.changes = p.halfDone+1, p.begun+1, p.changes+1
	a.saw, err = p.app.begin(a.number)
	if p.w.LongWork && p.w.oneIn(10) {
		p.later(p.w.upTo(a.takes), func() error { return p.stream(a) })
		return err
	}
	p.later(p.w.upTo(a.takes), func() error {
		record := ledger.Record{State: ledger.Answered, Answer: a.saw.encode()}
		if p.w.oneIn(20) {
			record = ledger.Record{State: ledger.AnswerGone}
		}
		p.halfDone, p.changes = p.halfDone-1, p.changes+1
		p.writes.Answered(&a.drained)
		p.judge.EndWrite(p.now(), &p.doubts, http.StatusOK)
		p.pipeline.Finished(p.now(), &a.state, record)
		return p.app.finish(a.saw, a.large)
	})
	return err
}

func (p *primary) wantCut() {
	p.later(0, func() error {
		p.pipeline.WantCut(p.now())
		return nil
	})
}

// perform does a task towards a cut. A seal takes time, as a flush does, and the app goes on meanwhile.
func (p *primary) perform(task commit.Task) error {
	if task.Kind == commit.Seal {
		p.cutting = true
		judged := watchedCut{p.judge.BeginCut(p.now(), &p.doubts, true, task.Quiet), p.isIdle() && task.Quiet, p.begun}
		takes := p.w.upTo(pick(p.w, time.Millisecond, time.Millisecond, 10*time.Millisecond))
		p.later(takes, func() error { return p.seal(judged, task.Prompt) })
	} else if task.Kind != commit.WriteLedger {
		return nil
	}
	return task.WriteTo(p.ledger, p.now()*ledgerSpeed, p.head.Version()+1)
}

func (p *primary) seal(judged watchedCut, isPrompt bool) error {
	cut, err := p.head.Seal()
	if err != nil {
		return err
	}
	p.cutting = false
	p.noteSeal(isPrompt)
	isReported, quiet := p.judgeCut(judged, cut != nil), judged.Verdict.Quiet
	p.pipeline.Sealed(p.now(), commit.Sealing{
		Version: p.head.Version(), Empty: cut == nil, Ships: isReported, GrownBytes: p.pretendGrowth(cut != nil),
	})
	if !isReported {
		return nil
	}
	if len(p.outbox) == 0 {
		p.later(0, p.ship)
	}
	if cut == nil {
		p.w.Counts["report"]++
		p.outbox = append(p.outbox, entry.Entry{Kind: entry.Report, Moment: entry.Moment{Quiet: quiet}}.Encode(), nil)
		return nil
	}
	defer cut.Release()
	p.w.Counts[map[bool]string{true: "quiet cut", false: "unquiet cut"}[quiet]]++
	err = p.r.encoder.Encode(cut, func(part []byte, last bool) error {
		p.outbox = append(p.outbox, entry.Entry{Kind: entry.Part, Payload: part, Moment: entry.Moment{Quiet: last && quiet}}.Encode())
		return nil
	})
	p.outbox = append(p.outbox, nil)
	if p.r.encoder.Stats().Fallbacks > 0 {
		p.w.failf("%s made a delta that does not decode", p.n.name)
	}
	return err
}

// ship proposes one entry. It dawdles before the next, so that faults find cuts half sent.
func (p *primary) ship() error {
	data := p.outbox[0]
	p.outbox = p.outbox[1:]
	if len(p.outbox) > 0 && p.outbox[0] == nil {
		p.outbox = p.outbox[1:]
		p.pipeline.Shipped(p.now())
	}
	if len(p.outbox) > 0 {
		p.later(p.w.upTo(p.dawdling()), p.ship)
		p.w.tempt(p.n)
	}
	if p.w.storm && p.w.oneIn(100) { // It fails while this entry is in flight.
		p.w.after(p.w.upTo(time.Millisecond), func() { p.w.failPrimary(p.n) })
	} else if p.w.storm && p.w.oneIn(200) { // The entry is still in flight when the next one could start.
		p.w.failPrimaryBeforeCommit(p.n)
	}
	if p.n.propose(p.term, data) != nil && p.n.group != nil && p.n.member.primary == p {
		p.n.member.failPrimary()
	}
	return nil
}

// commit tells the pipeline of a committed version. Entries are too small here for their sizes to matter.
func (p *primary) commit(version id.Version) {
	p.pipeline.Committed(p.now(), 0, version)
	p.later(0, func() error { return nil })
}

// confirm releases a read that no entry vouches for, once a quorum has answered an ask that came after it.
func (p *primary) confirm(a *attempt) {
	p.later(0, func() error {
		if g := p.n.group; g != nil {
			p.awaitGrant(a, g.Confirmation().Next)
			p.n.step(func(g *group.Group) { g.WantConfirmation(p.n.now()) })
		}
		return nil
	})
}

func (p *primary) awaitGrant(a *attempt, ask group.Ask) {
	p.later(confirmPoll, func() error {
		if p.n.group != nil && p.n.group.Confirmation().Confirms(p.term, ask) {
			p.w.Counts["confirmed read"]++
			p.w.service.answered(a)
		} else if !a.settled {
			p.awaitGrant(a, ask)
		}
		return nil
	})
}
