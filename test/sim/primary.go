package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	primaryRestartDelay = 200 * time.Millisecond
	confirmPoll         = 30 * time.Millisecond
)

// primary follows the protocol of package replica/primary, whose goroutines no
// seed could schedule: run, record, seal, ship, and hold each answer until its
// cut commits. The ledger, the volume and the encoder are the real ones.
type primary struct {
	r       *replica
	n       *node
	w       *world
	head    *volume.View
	app     *app
	ledger  *ledger.Ledger
	started time.Duration

	claimed  map[*request]bool
	running  []*attempt
	finished []*attempt // since the last cut
	held     []batch
	outbox   [][]byte

	cutDue, shipping bool
}

// attempt is one arrival of a request at a primary.
type attempt struct {
	*request
	// floor is how many effects had been shown to any client when it was sent.
	floor  int
	saw    effect
	listed bool
	record ledger.Record
}

// batch is the attempts that wait for one cut.
type batch struct {
	version  id.Version
	empty    bool
	attempts []*attempt
}

func newPrimary(r *replica) (*primary, error) {
	head, err := r.volume.Head()
	if err != nil {
		return nil, err
	}
	p := &primary{r: r, n: r.n, w: r.w, head: head, started: r.n.now(), claimed: map[*request]bool{}}
	options := r.w.service.ledgerOptions
	options.Random = noise{r.rng}
	if p.ledger, err = ledger.Open(head, options); err != nil {
		return nil, err
	}
	p.app, err = startApp(head, r.rng)
	return p, err
}

// later runs a step, unless this primary has ended by then.
func (p *primary) later(delay time.Duration, step func() error) {
	p.n.later(delay, func() {
		if p.r.primary == p {
			p.n.check(step())
		}
	})
}

// serve takes an attempt. To refuse it, it does nothing: the client will try again.
func (p *primary) serve(a *attempt) (err error) {
	if !a.write {
		if a.saw, err = p.app.read(); err == nil {
			p.join(a)
		}
		return err
	}
	if p.claimed[a.request] {
		return nil
	}
	record, err := p.ledger.Lookup(a.key)
	switch {
	case err != nil:
		return err
	case record.State != ledger.Absent && p.w.Bug != IgnoresLedger:
		p.w.service.replayed(a, record)
		return nil
	case p.ledger.Full():
		p.w.Counts["ledger full"]++
		p.wantCut()
		return nil
	}
	p.claimed[a.request], p.running = true, append(p.running, a)
	if a.saw, err = p.app.begin(a.number); err != nil {
		return err
	}
	p.later(p.w.upTo(a.takes), func() error { return p.finish(a) })
	return nil
}

func (p *primary) finish(a *attempt) error {
	a.record = ledger.Record{State: ledger.Answered, Fingerprint: a.fingerprint(), Answer: a.saw.encode()}
	if p.w.oneIn(20) {
		a.record.State, a.record.Answer = ledger.AnswerGone, nil
	}
	p.running = slices.DeleteFunc(p.running, func(other *attempt) bool { return other == a })
	p.join(a)
	return p.app.finish(a.saw, a.large)
}

func (p *primary) join(a *attempt) {
	p.finished = append(p.finished, a)
	p.wantCut()
}

func (p *primary) wantCut() {
	if !p.cutDue {
		p.cutDue = true
		p.later(p.w.upTo(20*time.Millisecond), p.cut)
	}
}

func (p *primary) cut() error {
	b := batch{attempts: p.finished}
	p.cutDue, p.finished = false, nil
	if err := p.record(b.attempts); err != nil {
		return err
	}
	cut, err := p.head.Seal()
	if err != nil {
		return err
	}
	b.version, b.empty = p.head.Version(), cut == nil
	p.held = append(p.held, b)
	if cut != nil {
		defer cut.Release()
		if err := p.encode(cut); err != nil {
			return err
		}
	}
	if p.w.Bug == AnswersEarly {
		p.commit(b.version)
	}
	p.commit(p.r.follower.Version())
	return nil
}

// record puts into the ledger every write whose effects the next cut may hold (I3).
func (p *primary) record(finished []*attempt) error {
	isWrite := func(a *attempt) bool { return a.write }
	if len(p.running) == 0 && !slices.ContainsFunc(finished, isWrite) && !p.ledger.Full() {
		return nil
	}
	errs := []error{p.ledger.Tick((p.n.now()-p.started)*ledgerSpeed, p.head.Version()+1)}
	for _, a := range p.running {
		if !a.listed && p.w.Bug != ForgetsRunningWrites {
			a.listed = true
			errs = append(errs, p.ledger.Put(a.key, ledger.Record{State: ledger.Running, Fingerprint: a.fingerprint()}))
		}
	}
	for _, a := range finished {
		if a.write {
			errs = append(errs, p.ledger.Put(a.key, a.record))
		}
	}
	return errors.Join(errs...)
}

func (p *primary) encode(cut *volume.Cut) error {
	quiet := len(p.running) == 0
	p.w.Counts[map[bool]string{true: "quiet cut", false: "unquiet cut"}[quiet]]++
	err := p.r.encoder.Encode(cut, func(part []byte, last bool) error {
		p.outbox = append(p.outbox, entry.Entry{Kind: entry.Part, Payload: part, Moment: entry.Moment{Quiet: last && quiet}}.Encode())
		return nil
	})
	if p.r.encoder.Stats().Fallbacks > 0 {
		p.w.failf("%s made a delta that does not decode", p.n.name)
	}
	if err == nil && !p.shipping {
		p.shipping = true
		p.later(0, p.ship)
	}
	return err
}

// ship proposes one entry. It dawdles before the next, so that faults find cuts half sent.
func (p *primary) ship() error {
	data := p.outbox[0]
	p.outbox = p.outbox[1:]
	if p.shipping = len(p.outbox) > 0; p.shipping {
		p.later(p.w.upTo(100*time.Millisecond), p.ship)
		p.w.tempt(p.n)
	}
	if p.n.propose(p.r.term, data) != nil && p.n.group != nil && p.r.primary == p {
		p.r.restartPrimary()
	}
	return nil
}

// commit releases the answers that waited for a version.
func (p *primary) commit(version id.Version) {
	for ; len(p.held) > 0 && p.held[0].version <= version; p.held = p.held[1:] {
		b := p.held[0]
		for _, a := range b.attempts {
			switch {
			case a.write:
				delete(p.claimed, a.request)
				p.w.service.answered(a)
			case b.empty && p.w.Bug != SkipsConfirm:
				p.confirm(a, p.n.now(), 0)
			default:
				p.w.service.answered(a)
			}
		}
	}
}

// confirm releases a read that no entry vouches for, once a lease does.
func (p *primary) confirm(a *attempt, began, delay time.Duration) {
	p.later(delay, func() error {
		if p.n.group.Lease().Confirms(p.r.term, began, p.n.now()) {
			p.w.Counts["leased read"]++
			p.w.service.answered(a)
		} else if !a.settled {
			p.confirm(a, began, confirmPoll)
			p.n.step(func(g *group.Group) { g.WantLease(p.n.now()) })
		}
		return nil
	})
}
