package primary

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
)

// followedWrite owns a write whose answer has become a stream, and reads that whether or not the client is still there.
//
// The write is overdue after its request timeout, which means only that no other write is held for it. It is settled in
// the ledger when its answer ends or its limit passes. Past the limit it goes on for as long as it has a client.
// A spec that allows no long writes has it settled once it is overdue, so that no retry waits for longer.
type followedWrite struct {
	*attempt
	head    exchange.Answer
	timeout time.Duration

	settling    sync.Once
	settled     context.Context
	markSettled context.CancelFunc
	// hasLeft is closed once the answer's end may go to the client.
	hasLeft chan struct{}
}

// followWrite takes over an answer's stream, and returns the end for its client.
func (p *Primary) followWrite(a *attempt, current *run, req *exchange.Request, answer *exchange.Answer) stream.Conn {
	w := &followedWrite{
		attempt: a, timeout: req.Timeout(p.cfg.Spec.Limits.RequestTimeout),
		head: exchange.Answer{Status: answer.Status, Header: answer.Header.Clone()}, hasLeft: make(chan struct{}),
	}
	w.settled, w.markSettled = context.WithCancel(current.streams)
	untilOverdue := a.began + w.timeout - p.now()
	if untilOverdue <= 0 { // It has had extra time, and drains have waited all along.
		untilOverdue = w.timeout
	}
	// A subscription is not meant to end, so its client's leaving is its only end. It may also be a job that reports its
	// progress, so it is kept from readers for as long as any write may take.
	untilLimit, endWork := untilOverdue, func() {}
	isSubscription := answer.IsSubscription(req.Method)
	if !isSubscription {
		untilLimit, endWork = max(untilOverdue, a.began+app.LongestWrite-p.now()), p.beginLingeringWork()
	} else if p.cfg.Spec.ReaderKind() != spec.ReadersNone {
		endWork = p.lingerFor(a.began + app.LongestWrite - p.now())
	}
	releaseDrain := sync.OnceFunc(func() { p.endStream(a) })
	changesBefore := p.cfg.Mount.Changes()
	overdue := time.AfterFunc(untilOverdue, func() {
		if !app.AllowsLongWrites(p.cfg.Spec) {
			w.settle(ledger.Record{State: ledger.Running})
		} else if !isSubscription {
			p.followOverdue(w, changesBefore)
		}
		releaseDrain()
	})
	over, markOver := context.WithCancel(current.streams)
	limit := time.AfterFunc(untilLimit, func() { w.settle(ledger.Record{State: ledger.Running}); markOver() })

	fromApp, toClient := io.Pipe()
	rest := &relayedBody{source: answer.Stream, client: toClient}
	passedOn, markPassedOn := context.WithCancel(p.ctx)
	go func() {
		defer close(w.hasLeft)
		defer limit.Stop()
		defer overdue.Stop()
		defer releaseDrain()
		record := w.readToEnd(rest)
		endWork()
		w.settle(record) // before the end is passed on, so that it waits for this record's cut
		markOver()
		_ = toClient.CloseWithError(rest.err)
		// The end must leave before a drain is over, or a whole answer would look broken.
		<-passedOn.Done()
		_ = p.Hold().Wait(p.ctx) // if it fails, so does the client's
	}()
	return &followedConn{Conn: answer.Stream, fromApp: fromApp, over: over, markPassedOn: markPassedOn}
}

// followOverdue has [Primary.AwaitLongWrites] wait for a write until it is settled, or until no file has changed for
// a whole request timeout. Without that test, each idle subscription by POST would hold up a move for minutes.
func (p *Primary) followOverdue(w *followedWrite, changes uint64) {
	p.overdueAtWork.Add(1)
	go func() {
		defer p.progress.Broadcast()
		defer p.overdueAtWork.Add(-1)
		for isAtWork := true; isAtWork; {
			before := changes
			changes = p.cfg.Mount.Changes()
			isAtWork = changes != before && notify.Sleep(w.settled, w.timeout)
		}
		if w.settled.Err() != nil {
			brief, cancel := context.WithTimeout(p.ctx, lastCommitTimeout)
			defer cancel()
			notify.Await(brief, w.hasLeft)
		}
	}()
}

// lingerFor is [Primary.beginLingeringWork] for a limited time.
func (p *Primary) lingerFor(limit time.Duration) (end func()) {
	endWork := sync.OnceFunc(p.beginLingeringWork())
	timer := time.AfterFunc(limit, func() { endWork(); p.wantCut(0) })
	return func() {
		timer.Stop()
		endWork()
		p.wantCut(backgroundDelay)
	}
}

func (w *followedWrite) readToEnd(rest *relayedBody) ledger.Record {
	record := w.p.recordOf(w.head, rest)
	if record.State == ledger.Running && w.settled.Err() == nil && w.run.mayBeWorkingAfter(rest.err) {
		notify.Sleep(w.settled, w.timeout) // The app is dying, and no cut may be quiet before that is known.
	}
	return record
}

func (w *followedWrite) settle(record ledger.Record) {
	w.settling.Do(func() {
		if record.State == ledger.Running {
			w.p.doubt(w.run, 0)
		} else {
			w.p.doubt(w.run, w.head.Status)
		}
		w.finish(record)
		w.markSettled()
	})
}

// recordOf reads the rest of an answer, and returns what the ledger is to say of its write.
func (p *Primary) recordOf(answer exchange.Answer, rest *relayedBody) ledger.Record {
	limitBytes := p.cfg.Spec.Limits.SavedAnswerBytes
	body, err := p.cfg.Spool.Read(rest, limitBytes)
	if err == nil {
		defer body.Close()
	} else {
		_ = stream.Copy(io.Discard, rest) // rest keeps the error
	}
	if !errors.Is(rest.err, io.EOF) {
		return ledger.Record{State: ledger.Running}
	}
	if answer.Body = body; err == nil {
		if saved, ok := encodeAnswer(&answer, limitBytes); ok {
			return ledger.Record{State: ledger.Answered, Answer: saved}
		}
	}
	return ledger.Record{State: ledger.AnswerGone}
}

// relayedBody passes on all that is read from it, for as long as the client takes it.
type relayedBody struct {
	source io.Reader
	client io.Writer
	err    error
}

func (b *relayedBody) Read(p []byte) (n int, _ error) {
	if b.err == nil {
		n, b.err = b.source.Read(p)
	}
	if n > 0 {
		_, _ = b.client.Write(p[:n]) // fails only if the client has left
	}
	return n, b.err
}

// followedConn is the client's end of an unfinished write's answer.
// Closing it hangs up on the app only once the answer has ended, or the limit has passed.
type followedConn struct {
	stream.Conn
	fromApp      *io.PipeReader
	over         context.Context
	markPassedOn func()
}

func (c *followedConn) Read(p []byte) (int, error) { return c.fromApp.Read(p) }

// EndHeld implements [stream.EndWatcher].
func (c *followedConn) EndHeld() { c.markPassedOn() }

func (c *followedConn) Close() error {
	c.markPassedOn()
	context.AfterFunc(c.over, func() { _ = c.Conn.Close() })
	return c.fromApp.Close()
}
