package exchange

// A member sends a large body or a stream straight after its reply, if the gateway has invited it to.

import (
	"context"
	"io"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/wire"
)

// sender is the node that an attempt came from.
type sender struct {
	node id.Node
	// invitation is the number of its [peer.Invitation], or zero if it has sent none.
	invitation uint64
}

// code covers what follows a request on the wire.
func (s *sender) code(c wire.Codec) {
	wire.TaggedNumber(c, 1, &s.invitation)
	c.EndTagged()
}

// offer takes over an answer and begins to send it, unless no stream to the gateway can be opened.
// The gateway may be able to open one all the same, since each node dials its own connections.
func (e *endpoint) offer(ctx context.Context, to sender, p parkedAnswer) bool {
	if to.invitation == 0 {
		return false
	}
	transport, err := openLasting(ctx, func(lasting context.Context) (*peer.Stream, error) {
		return e.mesh.Offer(lasting, to.node, to.invitation)
	})
	if err != nil {
		return false
	}
	go func() {
		defer p.close()
		defer func() { _ = transport.Close() }() // which is how the gateway hears of any error
		gateway, left := context.WithCancel(context.Background())
		defer left()
		watched := watchedEnd{transport, left}
		if p.answer.Stream != nil {
			_ = p.sendStream(gateway, stream.NewSendingLink(watched))
			return
		}
		go func() { _, _ = io.Copy(io.Discard, watched) }()
		_ = p.sendBody(gateway, watched)
	}()
	return true
}

// watchedEnd calls left when a read finds that the other end has been closed.
type watchedEnd struct {
	io.ReadWriteCloser
	left func()
}

func (w watchedEnd) Read(p []byte) (int, error) {
	n, err := w.ReadWriteCloser.Read(p)
	if err != nil {
		w.left()
	}
	return n, err
}
