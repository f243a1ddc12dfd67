package exchange

// A member sends a large body or a stream straight after its reply, if the gateway has invited it to.

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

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
		return e.mesh.Offer(lasting, to.node, to.invitation, p.answer.Body.Len())
	})
	if err != nil {
		return false
	}
	end := &offeredEnd{Stream: transport}
	end.gateway, end.left = context.WithCancel(context.Background())
	go func() {
		defer end.finish() // which is how the gateway hears of any error
		defer p.close()
		if p.answer.Stream != nil {
			_ = p.sendStream(end.gateway, stream.NewSendingLink(handlerEnd{end}))
			return
		}
		go func() { _, _ = io.Copy(io.Discard, end) }()
		_ = p.sendBody(end.gateway, end)
	}()
	return true
}

// offeredEnd is the member's end of a stream that it has opened.
type offeredEnd struct {
	*peer.Stream
	// gateway ends when a read finds that the other end has been closed.
	gateway context.Context
	left    context.CancelFunc

	writing  sync.Mutex
	finished bool
}

func (o *offeredEnd) Read(p []byte) (int, error) {
	n, err := o.Stream.Read(p)
	if err != nil {
		o.left()
	}
	return n, err
}

func (o *offeredEnd) Write(p []byte) (int, error) {
	o.writing.Lock()
	defer o.writing.Unlock()
	if o.finished { // A write after the end would abort the stream.
		return 0, net.ErrClosed
	}
	return o.Stream.Write(p)
}

// finish gives what was written time to arrive. To close the stream at once would drop that.
func (o *offeredEnd) finish() {
	defer time.AfterFunc(parkFor, func() { _ = o.Close(); o.left() }).Stop()
	o.writing.Lock()
	o.finished = true
	_ = o.CloseWrite() // If the stream has failed, so has its read.
	o.writing.Unlock()
	<-o.gateway.Done()
	_ = o.Close()
}
