package primary

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/stream"
)

// HoldCall takes over the app's end of a connection that it has made to another service. What the app sends
// passes the gate (I2), so that service never acts on state that is later undone, nor for a request that may run again.
func (p *Primary) HoldCall(app stream.Conn) stream.Conn {
	return heldCall{app, p.streams.HoldAt(callGate{p}, app)}
}

type heldCall struct {
	stream.Conn
	output *stream.Output
}

func (c heldCall) Unwrap() stream.Conn        { return c.Conn }
func (c heldCall) Read(p []byte) (int, error) { return c.output.Read(p) }
func (c heldCall) Close() error               { return c.output.Close() }

// callGate is the Primary's gate, except at the two times when an app needs replies and no cut would come.
type callGate struct{ p *Primary }

func (g callGate) Hold() stream.Hold {
	if isOnTrial := g.p.cfg.Proven != nil && g.p.app.recovered.Load() == nil; isOnTrial {
		return trialHold(g)
	}
	h := g.p.nextHold()
	g.p.update(func(time.Duration) { g.p.pipeline.Hurry(&h.Attempt) }) // A running write may be waiting for the reply.
	return callHold{h}
}

// trialHold only has the Primary confirmed. Nothing is cut until a trial start is healthy, which may take such calls.
type trialHold struct{ p *Primary }

func (h trialHold) Wait(ctx context.Context) error { return h.p.cfg.Group.Confirm(ctx) }

// callHold has a drained Primary take one more cut, if the app is using its stop_grace.
type callHold struct{ *sharedHold }

func (h callHold) Wait(ctx context.Context) error {
	p := h.p
	if p.work.drains.Load() > 0 { // Any later drain takes a cut that covers these bytes.
		isUncut := func() bool { return !notify.Closed(h.decided) && p.pipeline.AwaitsNextCut(&h.Attempt) }
		if err := p.await(ctx, func() bool { return !isUncut() || p.inGrace.Load() }); err != nil {
			return err
		}
		p.update(func(now time.Duration) {
			if isUncut() && p.inGrace.Load() {
				p.pipeline.CutAgain(now)
			}
		})
	}
	return h.sharedHold.Wait(ctx)
}
