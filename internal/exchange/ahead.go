package exchange

// A request exists only once its body is whole, since it must be fingerprinted and may be retried. But the body need
// not wait to travel. A gateway sends it ahead, as it comes from the client, to the likely primary's node.
//
// The stream is a series of pieces, each after its length: the service's name, the body's pieces, an empty one, and
// the request's head. The reply follows. Nothing can run without the head, so any earlier failure costs only time.

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	aheadMethod = "exchange.ahead"
	// aheadTimeout is how long a client is kept waiting for a link that takes nothing.
	aheadTimeout = 5 * time.Second
	// A node takes bodies that are sent ahead only while its spool holds under aheadPerFree times what is
	// free. That is less than a service's share, so slow clients at many gateways cannot use up a share.
	aheadPerFree = 2
)

var errLongPiece = errors.New("a piece of a body is too long")

// ReadAhead is [Spool.Read] for a request that is likely to be forwarded to that node. It sends a large body
// there meanwhile, which [Forward] then need not send. r is read no faster than the link takes it.
func ReadAhead(mesh *peer.Mesh, spool *Spool, to id.Node, r io.Reader, limitBytes int64) (*Body, error) {
	ahead, copying := &aheadStream{mesh: mesh, to: to, service: spool.service}, *spool
	ahead.ctx, ahead.end = context.WithCancel(context.Background())
	copying.spilled = ahead
	body, err := copying.Read(r, limitBytes)
	if err != nil || ahead.stream == nil {
		ahead.end()
		return body, err
	}
	body.content.ahead.Store(ahead)
	return body, nil
}

// aheadStream is the gateway's end.
type aheadStream struct {
	mesh    *peer.Mesh
	to      id.Node
	service string
	// ctx ends when the stream has failed, or is no longer wanted.
	ctx context.Context
	end context.CancelFunc

	stream *peer.Stream // nil until the first write
	piece  []byte
}

// Write never fails, since the body can still be sent in the usual way.
func (a *aheadStream) Write(p []byte) (int, error) {
	if a.ctx.Err() != nil || len(p) == 0 {
		return len(p), nil
	}
	defer time.AfterFunc(aheadTimeout, a.end).Stop()
	var err error
	if a.stream == nil {
		a.stream, err = a.mesh.Stream(a.ctx, a.to, aheadMethod)
		if err == nil {
			err = a.send([]byte(a.service))
		}
	}
	if err != nil || a.send(p) != nil {
		a.end()
	}
	return len(p), nil
}

func (a *aheadStream) send(piece []byte) error {
	a.piece = append(binary.LittleEndian.AppendUint32(a.piece[:0], uint32(len(piece))), piece...)
	_, err := a.stream.Write(a.piece)
	return err
}

// finish makes the attempt, unless taken is false. Then the node has not kept the body, and the request cannot run.
func (a *aheadStream) finish(ctx context.Context, head []byte) (reply []byte, taken bool, err error) {
	defer a.end()
	defer context.AfterFunc(ctx, a.end)()
	if a.ctx.Err() != nil || ctx.Err() != nil || a.send(nil) != nil {
		return nil, false, nil
	}
	reply, err = readReply(ctx, a.stream, a.send(head))
	wasDropped := err == nil && len(reply) == 0
	return reply, !wasDropped, err
}

// takeAhead returns the stream on which the body was sent ahead to that node, to one caller only.
func (b *Body) takeAhead(to id.Node) *aheadStream {
	if a := b.content.ahead.Load(); a != nil && a.to == to && b.content.ahead.CompareAndSwap(a, nil) {
		return a
	}
	return nil
}

// serveAhead succeeds without a reply if it has no room for the body.
func (e *endpoint) serveAhead(ctx context.Context, node id.Node, stream io.ReadWriter) error {
	from := sender{node: node}
	moving, stopReports := reportProgress(ctx, stream)
	defer stopReports()
	req, err := readSentAhead(e.spool, progressReader{stream, notify.Progress(moving)}, &from)
	if errors.Is(err, ErrSpoolFull) || errors.Is(err, ErrTooLarge) {
		return nil
	} else if err != nil {
		return err
	}
	defer req.Body.Close()
	answer, err := e.serve(moving, req)
	stopReports()
	_, err = stream.Write(e.reply(ctx, from, req, answer, err))
	return err
}

func readSentAhead(spool *Spool, stream io.Reader, from *sender) (*Request, error) {
	service, err := readPiece(stream)
	if err != nil {
		return nil, err
	}
	body, err := spool.For(string(service)).Read(&bodyPieces{spool: spool, stream: stream}, spool.MaxBodyBytes())
	if err != nil {
		return nil, err
	}
	var req *Request
	head, err := readPiece(stream)
	if err == nil {
		req, err = decodeHead(head, from)
	}
	if err != nil {
		body.Close()
		return nil, err
	}
	req.Body = body
	return req, nil
}

func readPieceLength(stream io.Reader) (int64, error) {
	var length uint32
	if err := binary.Read(stream, binary.LittleEndian, &length); err != nil {
		return 0, unexpected(err)
	} else if length > peer.MaxMessageBytes {
		return 0, errLongPiece
	}
	return int64(length), nil
}

func readPiece(stream io.Reader) ([]byte, error) {
	length, err := readPieceLength(stream)
	if err != nil {
		return nil, err
	}
	piece, err := io.ReadAll(io.LimitReader(stream, length))
	if err == nil && int64(len(piece)) < length {
		err = io.ErrUnexpectedEOF
	}
	return piece, err
}

// bodyPieces reads a body's pieces as one. Only the empty piece ends it.
type bodyPieces struct {
	spool     *Spool
	stream    io.Reader
	leftBytes int64 // of the present piece
	ended     bool
}

func (b *bodyPieces) Read(p []byte) (n int, err error) {
	if b.leftBytes == 0 && !b.ended {
		b.leftBytes, err = readPieceLength(b.stream)
		if err != nil {
			return 0, err
		}
		b.ended = b.leftBytes == 0
		isCrowded := b.spool.disk.Used() > aheadPerFree*min(b.spool.FreeBytes(), b.spool.freeDiskBytes())
		if isCrowded && !b.ended {
			return 0, ErrSpoolFull
		}
	}
	if b.ended {
		return 0, io.EOF
	}
	n, err = b.stream.Read(p[:min(int64(len(p)), b.leftBytes)])
	b.leftBytes -= int64(n)
	return n, unexpected(err)
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
