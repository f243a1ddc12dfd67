package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	streamPrefix = "/stream/"
	chunkBytes   = 256 << 10
)

// gRPC never makes these codes itself, so they can only be the server's word.
const (
	codeNoHandler     = codes.NotFound
	codeHandlerFailed = codes.Aborted
)

// HandleStream sets the function that serves streams of a method. The stream
// ends when fn returns: the caller reads [io.EOF] if it returns nil, and a
// [*RemoteError] otherwise.
func (m *Mesh) HandleStream(method string, fn func(ctx context.Context, from id.Node, stream io.ReadWriter) error) {
	m.server.handle(streamPrefix+method, func(from id.Node, stream grpc.ServerStream) error {
		if err := fn(stream.Context(), from, &pipe{frames: stream, from: m.remote(from)}); err != nil {
			return status.Error(codeHandlerFailed, err.Error())
		}
		return nil
	})
}

// Stream is the caller's end of a byte stream. One goroutine may read while
// another writes, and any may close it. A read gives [io.EOF] only if the
// handler succeeded.
type Stream struct {
	ctx     context.Context
	cancel  context.CancelFunc
	session *session
	client  grpc.ClientStream
	pipe    pipe
}

// Stream opens a stream for bulk data, which lasts until Close, the end of ctx,
// or the node going down. Streams that are open at once use different TCP
// connections, as far as there are any. Writing counts as [notify.Progress].
func (m *Mesh) Stream(ctx context.Context, to id.Node, method string) (*Stream, error) {
	return m.stream(ctx, to, method, (*session).bulkLane)
}

// laneChoice is one of a session's ways to choose a stream's connection.
type laneChoice func(*session) (d *dialing, release func())

func (m *Mesh) stream(ctx context.Context, to id.Node, method string, choose laneChoice) (*Stream, error) {
	s, err := m.sessionWith(to)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	lane, release := choose(s)
	release = sync.OnceFunc(release)
	context.AfterFunc(ctx, release)
	var client grpc.ClientStream
	if err = lane.wait(ctx); err == nil {
		client, err = lane.link.open(ctx, streamPrefix+method)
	}
	if err != nil {
		cancel()
		return nil, notSent(to, err)
	}
	stream := &Stream{ctx: ctx, session: s, client: client, pipe: pipe{frames: client, from: s.remote, progress: notify.Progress(ctx)}}
	// Releasing at once lets the caller's next stream have this warm connection.
	stream.cancel = func() { cancel(); release() }
	return stream, nil
}

func (s *Stream) Read(p []byte) (int, error) {
	n, err := s.pipe.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = s.explain(err)
	}
	return n, err
}

// Write fails with [io.ErrClosedPipe] if the handler has already succeeded.
func (s *Stream) Write(p []byte) (int, error) {
	n, err := s.pipe.Write(p)
	if errors.Is(err, io.EOF) { // gRPC's word for "the reading side knows why"
		err = s.pipe.drain()
	}
	switch {
	case err == nil:
		return n, nil
	case errors.Is(err, io.EOF):
		return n, io.ErrClosedPipe
	default:
		return n, s.explain(err)
	}
}

// explain turns gRPC's error into one of this package's.
func (s *Stream) explain(err error) error {
	node := s.session.remote.node
	switch st := status.Convert(err); {
	case st.Code() == codeHandlerFailed:
		return &RemoteError{Node: node, Message: st.Message()}
	case st.Code() == codeNoHandler:
		return notSent(node, errors.New(st.Message()))
	case s.ctx.Err() != nil:
		return fmt.Errorf("stream to node %s: %w", node, s.ctx.Err())
	case st.Code() == codes.DeadlineExceeded: // the peer's copy of the deadline came first
		return fmt.Errorf("stream to node %s: %w", node, context.DeadlineExceeded)
	default:
		return s.session.broken(err)
	}
}

// CloseWrite makes the handler read [io.EOF] after what was written.
func (s *Stream) CloseWrite() error { return s.client.CloseSend() }

// Close aborts the stream, and what was written may not arrive. To finish an
// upload, call [Stream.CloseWrite] and read to the end first.
func (s *Stream) Close() error {
	s.cancel()
	return nil
}

// pipe makes a byte stream of frames.
type pipe struct {
	frames frames
	from   *remote // nil if the other end is not a peer
	// progress, if set, is called for each chunk that is sent. gRPC takes one only when it has written nearly all of the last.
	progress func()

	mu     sync.Mutex // guards the reading side
	unread mem.BufferSlice
	err    error
}

func (p *pipe) Read(b []byte) (n int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.unread) == 0 {
		if p.err != nil {
			return 0, p.err
		}
		p.err = p.frames.RecvMsg(&p.unread)
		if p.err == nil && p.from != nil {
			p.from.streamed.Store(true)
		}
	}
	for len(p.unread) > 0 && n < len(b) {
		copied, rest := mem.ReadUnsafe(b[n:], p.unread[0]) // frees a buffer that it empties
		n, p.unread[0] = n+copied, rest
		if rest == nil || rest.Len() == 0 {
			p.unread = p.unread[1:]
		}
	}
	return n, nil
}

// drain returns the error of a stream that has ended, and keeps for Read what
// came before it, which the flow-control window bounds.
func (p *pipe) drain() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.err == nil {
		p.err = p.frames.RecvMsg(&p.unread)
	}
	return p.err
}

func (p *pipe) Write(b []byte) (n int, err error) {
	for chunk := range slices.Chunk(b, chunkBytes) {
		if err := p.frames.SendMsg(chunk); err != nil {
			return n, err
		}
		if n += len(chunk); p.progress != nil {
			p.progress()
		}
	}
	return n, nil
}
