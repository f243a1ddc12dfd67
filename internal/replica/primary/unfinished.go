package primary

// An app may send the head of its answer, or news of its progress, long before it has finished
// a write. Such an answer is relayed as a stream, but the write lasts until the answer ends.

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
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
	answer.Stream = p.followWrite(a, current, req, answer)
	p.gateStream(current, req, answer)
	if err := hold.Wait(context.Background()); err != nil {
		answer.Close()
		return nil, a.fateAfter(err)
	}
	answer.Version = hold.Version
	answer.Timing = exchange.Timing{Queue: a.began - a.arrived, App: headAt - a.began, Commit: p.now() - headAt}
	return answer, nil
}

func (p *Primary) endStream(a *attempt) {
	p.update(func(time.Duration) {
		p.endLong(a)
		p.pipeline.EndStream(&a.Attempt)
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

// AwaitLongWrites waits for the writes that are streaming their answers now or look like long polls, and reports
// whether there were any. Most other writes go on meanwhile. Calls must not overlap.
//
// One that is overdue is waited for only if no drain is holding the others, and for [app.LongestWrite] in all.
func (p *Primary) AwaitLongWrites(ctx context.Context) (waited bool) {
	patience, cancel := context.WithTimeout(ctx, app.LongestWrite)
	defer cancel()
	isOver := func() bool { return !p.HasOverdueWrite() || p.work.drains.Load() > 0 }
	for waited = p.awaitUntilOverdue(ctx); !isOver() && patience.Err() == nil && p.Err() == nil; waited = true {
		_ = p.await(patience, isOver) // The loop looks again.
		p.awaitUntilOverdue(ctx)
	}
	return waited && ctx.Err() == nil
}

// HasOverdueWrite reports whether a write that no drain waits for any longer seems to be still at work.
func (p *Primary) HasOverdueWrite() bool { return p.overdueAtWork.Load() > 0 }

func (p *Primary) awaitUntilOverdue(ctx context.Context) (waited bool) {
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
