package exchange

// This is the gateway's end of the stream that carries what a reply's ticket stands for.

import (
	"context"
	"io"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/stream"
)

// wholeBytes is the largest body that a gateway waits for. If the member is lost meanwhile, the
// gateway can try again and its client sees only a delay. By default the ledger saves no larger answer.
const wholeBytes = 1 << 20

// collection is one attempt's way to the rest of its answer.
type collection struct {
	mesh  *peer.Mesh
	spool *Spool
	from  id.Node
	// invitation is nil if the request carried none.
	invitation *peer.Invitation
}

// complete gives an answer its body or its stream, either of which outlasts ctx.
func (c collection) complete(ctx context.Context, answer *Answer, t ticket) error {
	isOffered := c.invitation != nil && t.number == c.invitation.Number
	transport, err := c.open(ctx, t, isOffered)
	switch {
	case err != nil:
	case t.stream && isOffered:
		answer.Stream = stream.NewGrowingLink(transport, c.spool.windows, c.spool.Holder())
	case t.stream:
		answer.Stream = stream.NewLink(transport)
	default:
		answer.Body, err = c.receive(ctx, transport, t.size)
	}
	return err
}

// receive takes over the transport of a body, and keeps that on disk, or else in memory, or else not at all.
func (c collection) receive(ctx context.Context, transport io.ReadCloser, size int64) (*Body, error) {
	holder := c.spool.Holder()
	fitsDisk := c.spool.diskHasRoomFor(size)
	if fitsDisk && size > wholeBytes {
		return c.spool.follow(transport, size), nil
	} else if !fitsDisk && !c.spool.takeMemoryFor(holder, size) {
		return passOn(transport, size), nil
	}
	hangUp := func() { _ = transport.Close() }
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	source := progressReader{transport, notify.Progress(ctx)}
	if fitsDisk {
		return readExactly(c.spool, source, size)
	}
	return c.spool.readIntoMemory(holder, source, size)
}

func (c collection) open(ctx context.Context, t ticket, isOffered bool) (io.ReadWriteCloser, error) {
	if isOffered {
		ctx, cancel := context.WithTimeout(ctx, parkFor)
		defer cancel()
		return c.invitation.Accept(ctx)
	}
	method := collectMethod
	if t.stream {
		method = attachMethod
	}
	return openLasting(ctx, func(lasting context.Context) (*peer.Stream, error) {
		return c.mesh.NumberedStream(lasting, c.from, method, t.number)
	})
}

// openLasting opens a stream within ctx, which then lasts until it is closed.
func openLasting(ctx context.Context, open func(context.Context) (*peer.Stream, error)) (*peer.Stream, error) {
	lasting, abort := context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, abort)()
	return open(lasting)
}

// progressReader calls progress, if that is set, whenever bytes have come.
type progressReader struct {
	io.Reader
	progress func()
}

func (r progressReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 && r.progress != nil {
		r.progress()
	}
	return n, err
}
