package primary

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/stream"
)

// HoldCall takes over the app's end of a connection that it has made to another service. What the app sends
// passes the gate (I2), so that service never acts on state that is later undone, nor for a request that may run again.
func (p *Primary) HoldCall(app stream.Conn) stream.Conn {
	return heldCall{app, p.streams.HoldAt(callGate{p}, app)}
}

// AwaitCall returns once a connection that the app has just made to another service may be opened there.
func (p *Primary) AwaitCall(ctx context.Context) error { return callGate{p}.Hold().Wait(ctx) }

func isInner(client string) bool { return client == exchange.InnerAddress.String() }

type heldCall struct {
	stream.Conn
	output *stream.Output
}

func (c heldCall) Unwrap() stream.Conn        { return c.Conn }
func (c heldCall) Read(p []byte) (int, error) { return c.output.Read(p) }
func (c heldCall) Close() error               { return c.output.Close() }

// callGate is the Primary's gate for calls to other services.
type callGate struct{ p *Primary }

func (g callGate) Hold() stream.Hold {
	if g.p.cfg.CallsOnTrial || g.p.cfg.Proven == nil || g.p.hasPassedTrial() {
		return g.p.holdCall(g.p.cfg.CallsOnTrial)
	}
	return trialHold(g)
}

// hasPassedTrial is false for a release that a call to the outside has made current, until it has been healthy.
func (p *Primary) hasPassedTrial() bool {
	return p.proven.Load() && (p.app.recovered.Load() != nil || p.cfg.Spec.Stopped)
}

// trialHold waits for a trial start to succeed, and then for a cut, which makes its release current.
type trialHold callGate

func (h trialHold) Wait(ctx context.Context) error {
	p := h.p
	ctx, cancel := notify.Either(ctx, p.ctx)
	defer cancel()
	if err := p.commits.await(ctx, p.proven.Load); err != nil {
		return err
	}
	if err := p.app.changed.Until(ctx, p.hasPassedTrial); err != nil {
		return err
	}
	return p.holdCall(false).Wait(ctx)
}

// holdCall asks for cuts at the two times when an app needs replies and none would come: as it stops, and if
// cutsTrial is set, in a trial start.
func (p *Primary) holdCall(cutsTrial bool) callHold {
	var h *sharedHold
	onTrial := cutsTrial && !p.proven.Load()
	p.commits.update(func(time.Duration) {
		h = p.commits.joinNextHold()
		p.commits.pipeline.Hurry(&h.Attempt) // A running write may be waiting for the reply.
		if onTrial {
			p.trial.call.Store(h)
		}
	})
	if onTrial {
		p.app.changed.Broadcast()
	}
	return callHold{h, p}
}

// isUncut must be called within [committer.update] or [committer.await].
func (h *sharedHold) isUncut() bool {
	return !notify.Closed(h.decided) && h.c.pipeline.AwaitsNextCut(&h.Attempt)
}

// callHold has a drained Primary take one more cut, if the app is using its stop_grace.
type callHold struct {
	*sharedHold
	p *Primary
}

func (h callHold) Wait(ctx context.Context) error {
	p := h.p
	if p.drains.isDraining() { // Any later drain takes a cut that covers these bytes.
		if err := p.commits.await(ctx, func() bool { return !h.isUncut() || p.commits.inGrace.Load() }); err != nil {
			return err
		}
		p.commits.update(func(now time.Duration) {
			if h.isUncut() && p.commits.inGrace.Load() {
				p.commits.pipeline.CutAgain(now)
			}
		})
	}
	return h.sharedHold.Wait(ctx)
}
