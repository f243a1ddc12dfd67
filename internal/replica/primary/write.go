package primary

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/ledger"
)

var (
	errLedgerFull = errors.New("the ledger has no room for more of this client's request IDs until older ones expire")
	errOverQuota  = errors.New("the state is near the spec's resources.disk, so only DELETE requests may write")
	errNoSpace    = errors.New("the app wrote more than the spec's resources.disk or the disk allows, and that was undone")
	errStaleKey   = errors.New("the request's ID is older than the ledger remembers")
)

// write is one attempt that holds the claim on its key.
type write struct {
	key         ledger.Key
	fingerprint ledger.Fingerprint

	// The gate's lock guards the rest.
	admitted   chan struct{}
	admittedAt time.Time
	listedIn   *batch
	abandoned  bool
}

// claims lets one attempt at a time work on a key. A claim lasts until the
// attempt's record is committed, so whatever the next one finds in the ledger is
// safe to show, for as long as the Primary has not ended.
type claims struct {
	mu   sync.Mutex
	held map[string]*notify.Signal
}

func (c *claims) acquire(ctx context.Context, key string) error {
	for {
		c.mu.Lock()
		holder, taken := c.held[key]
		if !taken {
			if c.held == nil {
				c.held = map[string]*notify.Signal{}
			}
			c.held[key] = &notify.Signal{}
			c.mu.Unlock()
			return nil
		}
		released := holder.Wait()
		c.mu.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (c *claims) release(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held[key].Broadcast()
	delete(c.held, key)
}

func (p *Primary) write(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	arrived := time.Now()
	w := &write{key: p.ledgerKey(req.Key)}
	w.key.Client = req.Client()
	var err error
	if w.fingerprint, err = p.fingerprint(req); err != nil {
		return nil, p.refuse(exchange.Overloaded, err)
	}
	if err := p.claims.acquire(ctx, req.Key); err != nil {
		return nil, p.refuse(exchange.Overloaded, err)
	}
	defer p.claims.release(req.Key)

	record, err := p.lookUp(w.key)
	if err != nil {
		p.fail(err)
	}
	if p.ctx.Err() != nil {
		return nil, p.refuse(exchange.NotPrimary, ErrStopped)
	}
	if record.State == ledger.Stale {
		return nil, p.refuseStale(ctx)
	} else if record.State != ledger.Absent {
		return p.replay(w, req, record, arrived)
	}
	if err := p.room(req); err != nil {
		return nil, p.refuse(exchange.Full, err)
	}
	return p.runWrite(ctx, w, req, arrived)
}

func (p *Primary) ledgerKey(text string) ledger.Key {
	incarnation, born, own := exchange.ParseOwnKey(text)
	// Versions of another incarnation mean nothing here, so its keys are kept like a client's.
	return ledger.Key{Text: text, Own: own && incarnation == p.cfg.Service.Incarnation, Born: born}
}

// lookUp also finds a gateway's key from before a recovery, which was recorded as its own.
func (p *Primary) lookUp(key ledger.Key) (ledger.Record, error) {
	record, err := p.ledger.Lookup(key)
	if err != nil || record.State != ledger.Absent || key.Own {
		return record, err
	}
	if _, _, key.Own = exchange.ParseOwnKey(key.Text); !key.Own {
		return record, nil
	}
	return p.ledger.Lookup(key)
}

func (p *Primary) room(req *exchange.Request) error {
	if !p.ledger.Admits(req.Client()) {
		p.batches.join(nil) // the ledger ages only in cuts
		return errLedgerFull
	}
	used, quota, _ := p.cfg.Head.Usage()
	if nearQuota(used+req.Body.Len(), quota) && req.Method != http.MethodDelete {
		return errOverQuota
	}
	return p.cfg.RoomForWrite(req, used)
}

// nearQuota leaves a margin for the writes that are running. A refusal has no
// effect, whereas few apps leave their files whole when told that the disk is full.
func nearQuota(used, quota int64) bool {
	const maxMarginBytes = 128 << 20
	return quota > 0 && used > quota-min(quota/8, maxMarginBytes)
}

// refuseStale waits until what the ledger has forgotten is committed. The gateway will
// then use a new key, and no later primary may run a delayed attempt with the old one.
func (p *Primary) refuseStale(ctx context.Context) error {
	if err := p.await(ctx, p.batches.join(nil)); err != nil {
		return p.refuse(exchange.NoQuorum, err)
	}
	return p.refuse(exchange.StaleKey, errStaleKey)
}

// replay answers from a committed record.
func (p *Primary) replay(w *write, req *exchange.Request, record ledger.Record, arrived time.Time) (*exchange.Answer, error) {
	version := p.batches.committedVersion()
	switch {
	case record.Fingerprint != w.fingerprint && !p.matchesEarlierBinding(req, record.Fingerprint):
		return nil, &exchange.Final{Code: exchange.KeyReused, Version: version}
	case record.State == ledger.Running:
		return nil, &exchange.Final{Code: exchange.InDoubt, Version: version}
	case record.State == ledger.AnswerGone:
		return nil, &exchange.Final{Code: exchange.AnswerGone, Version: version}
	}
	answer, err := decodeAnswer(record.Answer)
	if err != nil {
		return nil, &exchange.Final{Code: exchange.AnswerGone, Version: version}
	}
	answer.Replayed, answer.Version, answer.Timing.Queue = true, version, time.Since(arrived)
	return answer, nil
}

// runWrite takes a new write through the gate and the app, and holds its answer.
func (p *Primary) runWrite(ctx context.Context, w *write, req *exchange.Request, arrived time.Time) (*exchange.Answer, error) {
	current, err := p.waitForApp(ctx, req)
	if err != nil {
		return nil, err
	}
	queued, cancel := context.WithTimeoutCause(ctx, maxQueueWait, errQueueWait)
	defer cancel()
	if err := p.gate.enter(queued, w); err != nil {
		return nil, p.refuse(exchange.Overloaded, err)
	}

	// The room may have gone while the write was at the gate.
	if err := p.room(req); err != nil {
		return p.turnBack(w, exchange.Full, err)
	}

	// From here on it does not matter whether anyone still waits for the answer.
	began := time.Now()
	answer, err := p.send(current, req)
	finished := time.Now()
	if errors.Is(err, app.ErrNotSent) {
		return p.turnBack(w, exchange.Starting, err)
	}
	record, fate := ledger.Record{State: ledger.AnswerGone, Fingerprint: w.fingerprint}, exchange.AnswerGone
	switch {
	case err == nil:
		if saved, ok := encodeAnswer(answer, p.cfg.Spec.Limits.SavedAnswerBytes); ok {
			record.State, record.Answer = ledger.Answered, saved
		}
	case !errors.Is(err, app.ErrAnswerDropped):
		if current.mayBeWorkingAfter(err) {
			p.gate.abandon(w)
			current.kill(fmt.Errorf("the app did not finish a write: %w", err))
		}
		record.State, fate = ledger.Running, exchange.InDoubt
	}
	b := p.batches.join(&result{w.key, record})
	listedIn := p.gate.leave(w)

	answer, err = p.release(b, answer, fate)
	switch {
	case err == nil:
		answer.Timing = timing(arrived, began, finished)
	case errors.Is(p.Err(), syscall.ENOSPC) && !p.batches.sealed(listedIn) && !p.batches.sealed(b):
		// No cut has this write's ID, so none has its effects (I3), and the Primary
		// has ended. A gateway that tried again would only end the next one.
		return nil, &exchange.Refused{Code: exchange.Full, Reason: errNoSpace.Error()}
	}
	return answer, err
}

// turnBack ends a write that passed the gate and never reached the app.
func (p *Primary) turnBack(w *write, code exchange.Code, why error) (*exchange.Answer, error) {
	if p.gate.withdraw(w) == nil {
		return nil, p.refuse(code, why)
	}
	return p.release(p.batches.join(nil), nil, exchange.InDoubt)
}

// send gives a write to the app, unless that run has ended while the write was at the gate.
func (p *Primary) send(current *run, req *exchange.Request) (*exchange.Answer, error) {
	if p.runner.current() != current {
		return nil, fmt.Errorf("%w: the app is restarting", app.ErrNotSent)
	}
	return current.Do(req)
}

// release returns a write's answer, or without one its fate, once b is committed.
func (p *Primary) release(b *batch, answer *exchange.Answer, fate exchange.Code) (*exchange.Answer, error) {
	if err := p.await(context.Background(), b); err != nil {
		if answer != nil {
			answer.Body.Close()
		}
		return nil, &exchange.Unknown{Reason: err.Error()}
	}
	if answer == nil {
		return nil, &exchange.Final{Code: fate, Version: b.version}
	}
	answer.Version = b.version
	return answer, nil
}
