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
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
)

// followedWrite owns a write whose answer has become a stream, and reads that whether or not the client is still there.
//
// The write is overdue after its request timeout, which means only that no other write is held for it. It is settled in
// the ledger when its response ends or its limit passes. Past the limit it goes on for as long as it has a client.
// A spec that allows no long writes has it settled once it is overdue, so that no retry waits for longer.
type followedWrite struct {
	*attempt
	head    exchange.Answer
	timeout time.Duration

	settling    sync.Once
	settled     context.Context
	markSettled context.CancelFunc
	// ended is closed once the response has, and hasLeft once that end may go to the client.
	ended, hasLeft chan struct{}
}

// followWrite takes over a response's stream, and returns the end for its client.
func (p *Primary) followWrite(a *attempt, current *run, req *exchange.Request, response *exchange.Answer) stream.Conn {
	w := &followedWrite{
		attempt: a, timeout: req.Timeout(p.cfg.Spec.Limits.RequestTimeout),
		head:  exchange.Answer{Status: response.Status, Header: response.Header.Clone()},
		ended: make(chan struct{}), hasLeft: make(chan struct{}),
	}
	w.settled, w.markSettled = context.WithCancel(current.streams)
	untilOverdue := a.began + w.timeout - p.now()
	if untilOverdue <= 0 { // It has had extra time, and drains have waited all along.
		untilOverdue = w.timeout
	}
	// A subscription is not meant to end, so its client's leaving is its only end. It may also be a job that reports its
	// progress, so it is kept from readers like any other write.
	untilLimit, endWork := untilOverdue, func() {}
	isSubscription, isEvents := response.IsSubscription(req.Method), exchange.IsEvents(response.Header)
	if !isSubscription {
		untilLimit, endWork = max(untilOverdue, a.began+app.LongestWrite-p.now()), p.viewer.linger()
	} else if p.cfg.Spec.ReaderKind() != spec.ReadersNone {
		endWork = p.viewer.linger()
	}
	releaseDrain := sync.OnceFunc(func() { p.endStream(a) })
	over, markOver := context.WithCancel(current.streams)
	overdue := time.AfterFunc(untilOverdue, func() {
		kind, mayBeLong := drain.Overdue, app.AllowsLongWrites(p.cfg.Spec)
		if !mayBeLong {
			w.settle(ledger.Record{State: ledger.Running})
		}
		// Events that go on for longer than the spec lets any write take are a subscription by another method.
		if isSubscription || !mayBeLong && isEvents {
			kind = drain.Subscription
		}
		w.followLate(over, kind)
		releaseDrain()
	})
	limit := time.AfterFunc(untilLimit, func() { w.settle(ledger.Record{State: ledger.Running}); markOver() })

	fromApp, toClient := io.Pipe()
	rest := &relayedBody{source: response.Stream, client: toClient}
	passedOn, markPassedOn := context.WithCancel(p.ctx)
	go func() {
		defer close(w.hasLeft)
		defer limit.Stop()
		defer overdue.Stop()
		defer releaseDrain()
		record := w.readToEnd(rest)
		endWork()
		p.commits.wantCut(backgroundDelay) // It may have been settled long ago.
		w.settle(record)                   // before the end is passed on, so that it waits for this record's cut
		close(w.ended)
		markOver()
		_ = toClient.CloseWithError(rest.err)
		// The end must leave before a drain is over, or a whole response would look broken.
		<-passedOn.Done()
		_ = p.Hold().Wait(p.ctx) // if it fails, so does the client's
	}()
	return &followedConn{Conn: response.Stream, fromApp: fromApp, over: over, markPassedOn: markPassedOn}
}

// followLate keeps drains told of a write that is overdue, until its end has left. over ends at its limit.
func (w *followedWrite) followLate(over context.Context, kind drain.Lateness) {
	w.p.drains.setLate(&w.drained, kind)
	go func() {
		defer w.p.drains.endLate(&w.drained)
		<-over.Done()
		if kind == drain.Overdue && !notify.Closed(w.ended) {
			w.p.drains.setLate(&w.drained, drain.Endless)
		}
		<-w.ended
		brief, cancel := context.WithTimeout(w.p.ctx, lastCommitTimeout)
		defer cancel()
		notify.Await(brief, w.hasLeft)
	}()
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
			w.p.viewer.endWrite(w.run, 0)
		} else {
			w.p.viewer.endWrite(w.run, w.head.Status)
		}
		w.finish(record)
		w.markSettled()
	})
}

// recordOf reads the rest of a response, and returns what the ledger is to say of its write.
func (p *Primary) recordOf(response exchange.Answer, rest *relayedBody) ledger.Record {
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
	response.Body = body
	if err == nil {
		if saved, ok := encodeResponse(&response, limitBytes); ok {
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

// followedConn is the client's end of an unfinished write's response.
// Closing it hangs up on the app only once the response has ended, or the limit has passed.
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
