package primary

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/primary/admission"
	"github.com/driftwell/driftwell/internal/stream"
)

// HoldCall takes over the app's end of a connection that it has made to another service. What the app sends
// passes the gate (I2), so that service never acts on state that is later undone, nor for a request that may run again.
func (p *Primary) HoldCall(app stream.Conn) stream.Conn {
	return heldCall{app, p.streams.HoldAt(callGate{p}, app)}
}

// awaitCallers begins a drain. A running write may wait for another service's write to this one, so it holds only
// other clients' new writes, until their running ones have finished. The caller must call shut once the gate is.
//
// The open gate also lets in the writes that were queued already, so it does not wait if those are a backlog.
func (p *Primary) awaitCallers(ctx context.Context) (shut func()) {
	if len(p.cfg.Spec.Uses) == 0 {
		return func() {}
	}
	p.awaitingCallers.Add(1)
	for began := p.now(); p.runsOuterWrite() && !p.hasBacklogFrom(began) && p.ctx.Err() == nil; {
		if !notify.Sleep(ctx, 5*time.Millisecond) {
			break
		}
	}
	return func() {
		p.awaitingCallers.Add(-1)
		p.progress.Broadcast()
	}
}

func (p *Primary) runsOuterWrite() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for a := range p.running {
		if !a.MayPoll && !isInner(a.Key.Client) {
			return true
		}
	}
	return false
}

func (p *Primary) hasBacklogFrom(before time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pipeline.QueuedSince() <= min(before, p.now()-admission.OverloadWait)
}

func isInner(client string) bool { return client == exchange.InnerAddress.String() }

type heldCall struct {
	stream.Conn
	output *stream.Output
}

func (c heldCall) Unwrap() stream.Conn        { return c.Conn }
func (c heldCall) Read(p []byte) (int, error) { return c.output.Read(p) }
func (c heldCall) Close() error               { return c.output.Close() }

// callGate is the Primary's gate. It asks for cuts at the two times when an app needs replies and none would come.
type callGate struct{ p *Primary }

func (g callGate) Hold() stream.Hold {
	p := g.p
	var h *sharedHold
	onTrial := p.cfg.CallsOnTrial && !p.proven.Load()
	p.update(func(time.Duration) {
		h = p.joinNextHold()
		if p.pipeline.Hurry(&h.Attempt); onTrial { // A running write may be waiting for the reply.
			p.trialCall.Store(h)
		}
	})
	if onTrial {
		p.app.changed.Broadcast()
	}
	return callHold{h}
}

// isUncut must be called within [Primary.update] or [Primary.await].
func (h *sharedHold) isUncut() bool {
	return !notify.Closed(h.decided) && h.p.pipeline.AwaitsNextCut(&h.Attempt)
}

// callHold has a drained Primary take one more cut, if the app is using its stop_grace.
type callHold struct{ *sharedHold }

func (h callHold) Wait(ctx context.Context) error {
	p := h.p
	if p.work.drains.Load() > 0 { // Any later drain takes a cut that covers these bytes.
		if err := p.await(ctx, func() bool { return !h.isUncut() || p.inGrace.Load() }); err != nil {
			return err
		}
		p.update(func(now time.Duration) {
			if h.isUncut() && p.inGrace.Load() {
				p.pipeline.CutAgain(now)
			}
		})
	}
	return h.sharedHold.Wait(ctx)
}
