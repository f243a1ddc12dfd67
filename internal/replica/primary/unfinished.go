package primary

// An app may send the head of its answer, or news of its progress, long before it has finished
// a write. Such an answer is relayed as a stream, but the write lasts until the answer ends.

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/stream"
)

var errStoppingSoon = errors.New("the app is about to be stopped, so a write that is likely to take long must wait for the next")

// isUnfinished reports whether the app may still be working on the write that it has begun to
// answer. A WebSocket is not meant to end, so its write is over with its head.
func isUnfinished(answer *exchange.Answer) bool {
	return answer.Stream != nil && answer.Status != http.StatusSwitchingProtocols
}

// releaseHead returns the answer of an unfinished write once the write's ID is committed. Until
// the answer ends, the write holds up no cut, a drain waits for it, and a fault leaves it in doubt (I3).
func (p *Primary) releaseHead(a *attempt, current *run, req *exchange.Request, answer *exchange.Answer) (*exchange.Answer, error) {
	p.update(func(now time.Duration) {
		a.streams = true
		p.beginLong(a)
		p.pipeline.BeginStream(now, &a.Attempt)
	})
	headAt, hold := p.now(), p.nextHold()
	p.annotate(req, answer)
	answer.Stream = p.followWrite(a, current, answer, req.Timeout(p.cfg.Spec.Limits.RequestTimeout))
	p.gateStream(current, req, answer)
	if err := hold.Wait(context.Background()); err != nil {
		answer.Close()
		return nil, a.fateAfter(err)
	}
	answer.Version = hold.Version
	answer.Timing = exchange.Timing{Queue: a.began - a.arrived, App: headAt - a.began, Commit: p.now() - headAt}
	return answer, nil
}

// followWrite takes over an answer's stream, and returns the end for its client. It finishes the
// attempt when the answer ends or the request's time is up, whether or not the client is still there.
func (p *Primary) followWrite(a *attempt, current *run, answer *exchange.Answer, timeout time.Duration) stream.Conn {
	source, head := answer.Stream, exchange.Answer{Status: answer.Status, Header: answer.Header.Clone()}
	finished, markFinished := context.WithCancel(current.streams)
	var once sync.Once
	finish := func(record ledger.Record) {
		once.Do(func() {
			if record.State == ledger.Running {
				p.doubt(current, 0)
			} else {
				p.doubt(current, head.Status)
			}
			a.finish(record)
			markFinished()
		})
	}
	releaseDrain := sync.OnceFunc(func() { p.endStream(a) })
	overdue := time.AfterFunc(a.began+timeout-p.now(), func() {
		finish(ledger.Record{State: ledger.Running})
		releaseDrain()
	})
	fromApp, toClient := io.Pipe()
	passedOn, markPassedOn := context.WithCancel(p.ctx)
	go func() {
		defer overdue.Stop()
		defer releaseDrain()
		rest := &relayedBody{source: source, client: toClient}
		record := p.recordOf(head, rest)
		if record.State == ledger.Running && finished.Err() == nil && current.mayBeWorkingAfter(rest.err) {
			<-finished.Done() // The app is dying, and no cut may be quiet before that is known.
		}
		finish(record) // before the end is passed on, so that it waits for this record's cut
		_ = toClient.CloseWithError(rest.err)
		// The end must leave before a drain is over, or a whole answer would look broken.
		<-passedOn.Done()
		_ = p.Hold().Wait(p.ctx) // if it fails, so does the client's
	}()
	return &followedConn{Conn: source, fromApp: fromApp, finished: finished, markPassedOn: markPassedOn}
}

func (p *Primary) endStream(a *attempt) {
	p.update(func(time.Duration) {
		p.endLong(a)
		p.pipeline.EndStream()
	})
}

// awaitIfSetAside makes a write count as long from when it is taken for a long poll, which it may not be.
// The caller must call answered once the write has its answer, or the head of one.
func (p *Primary) awaitIfSetAside(a *attempt) (answered func()) {
	a.TellAside = func() { p.beginLong(a) }
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if !a.streams {
			p.endLong(a)
		}
	}
}

// The callers of beginLong and endLong hold p.mu.
func (p *Primary) beginLong(a *attempt) {
	if p.long[a] == nil {
		p.long[a] = make(chan struct{})
	}
}

func (p *Primary) endLong(a *attempt) {
	if ended := p.long[a]; ended != nil {
		close(ended)
		delete(p.long, a)
	}
}

// AwaitLongWrites waits for the writes that are streaming their answers now or look like long polls, and reports whether there were
// any. Each lasts for limits.request_timeout at most. Most other writes go on meanwhile. Calls must not overlap.
func (p *Primary) AwaitLongWrites(ctx context.Context) (waited bool) {
	ctx, stop := notify.Either(ctx, p.ctx)
	defer stop()
	p.mu.Lock()
	long := maps.Clone(p.long)
	p.mu.Unlock()
	paths := map[string]bool{}
	for a := range long {
		paths[a.Path] = true
	}
	p.awaitedPaths.Store(&paths)
	defer p.awaitedPaths.Store(nil)
	for _, ended := range long {
		notify.Await(ctx, ended)
	}
	return len(long) > 0 && ctx.Err() == nil
}

// beginRunning notes that the app is given a write, until answered is called.
func (p *Primary) beginRunning(a *attempt) (answered func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running[a] = true
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.running, a)
	}
}

// AwaitRunningWrites is [Primary.AwaitLongWrites] for all the writes that the app has yet to begin to answer.
func (p *Primary) AwaitRunningWrites(ctx context.Context) (waited bool) {
	const poll = 5 * time.Millisecond
	p.mu.Lock()
	running := maps.Clone(p.running)
	p.mu.Unlock()
	for waited = len(running) > 0; len(running) > 0 && p.ctx.Err() == nil && notify.Sleep(ctx, poll); {
		p.mu.Lock()
		maps.DeleteFunc(running, func(a *attempt, _ bool) bool { return !p.running[a] })
		p.mu.Unlock()
	}
	return waited && len(running) == 0
}

// wouldProlongTheWait reports whether long writes are being awaited, and req is likely to be another: it asks for
// events, or is the next poll. The drain that follows would have to wait for that with the gate shut.
func (p *Primary) wouldProlongTheWait(req *exchange.Request) bool {
	awaited := p.awaitedPaths.Load()
	if awaited == nil || req.Upgrades() {
		return false
	}
	path, _, _ := strings.Cut(req.URI, "?")
	return req.Subscribes() || req.Method == http.MethodGet && (*awaited)[path]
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

// followedConn is the client's end of an unfinished write's answer. Closing it hangs up on the app only once the write is over.
type followedConn struct {
	stream.Conn
	fromApp      *io.PipeReader
	finished     context.Context
	markPassedOn func()
}

func (c *followedConn) Read(p []byte) (int, error) { return c.fromApp.Read(p) }

// EndHeld implements [stream.EndWatcher].
func (c *followedConn) EndHeld() { c.markPassedOn() }

func (c *followedConn) Close() error {
	c.markPassedOn()
	context.AfterFunc(c.finished, func() { _ = c.Conn.Close() })
	return c.fromApp.Close()
}
