package outbound

// Nothing that an app sends may leave before the state behind it has committed (I2). Otherwise a failover could undo
// the record of a call that has been made, and the next primary would make it again.

import (
	"context"
	"errors"

	"github.com/driftwell/driftwell/internal/stream"
)

var errNoGate = errors.New("only a primary may call out")

// Gate holds what a container sends to the outside.
type Gate interface {
	// AwaitOutbound returns nil once all that the container has written before the call is committed.
	AwaitOutbound(ctx context.Context) error
	// HoldOutbound takes over the app's end of a connection. What is read from the result, its end included, has waited
	// likewise. It reads ahead, so that the waits of a long upload overlap.
	HoldOutbound(app stream.Conn) stream.Conn
}

// GateFinder returns the gate of the primary that a container belongs to. It must fail once ctx has ended.
type GateFinder func(ctx context.Context) (Gate, error)

// awaitGate returns the container's gate, once a relay that was held has been released.
func (r *Relay) awaitGate() (Gate, error) {
	if !r.awaitRelease() {
		return nil, context.Cause(r.ctx)
	}
	if r.findGate == nil {
		return nil, errNoGate
	}
	return r.findGate(r.ctx)
}

// heldCall notes when the end of a call has passed the gate, and so all its bytes have been sent on.
type heldCall struct {
	stream.Conn
	call *call
}

func holdAt(gate Gate, c *call, end stream.Conn) stream.Conn {
	c.isAtGate.Store(true)
	return heldCall{gate.HoldOutbound(end), c}
}

func (h heldCall) Unwrap() stream.Conn { return h.Conn }

func (h heldCall) Read(p []byte) (int, error) {
	n, err := h.Conn.Read(p)
	if err != nil {
		h.call.isAtGate.Store(false)
	}
	return n, err
}
