package peer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	callPrefix = "/call/"
	// bulkCallBytes is the size past which a call would hold up small ones.
	bulkCallBytes = 512 << 10
)

// gRPC never makes these codes itself, so they can only be the server's word.
const (
	codeNoHandler     = codes.NotFound
	codeHandlerFailed = codes.Aborted
)

// ErrNotSent is wrapped by the error of a call or stream that no handler saw,
// and none ever will. After any other error, one may have.
var ErrNotSent = errors.New("not sent")

// RemoteError is the error that a handler returned.
type RemoteError struct {
	Node    id.Node
	Message string
}

func (e *RemoteError) Error() string { return fmt.Sprintf("node %s: %s", e.Node, e.Message) }

// Handle sets the function that answers calls of a method. It keeps req, and
// gives up what it returns.
func (m *Mesh) Handle(method string, fn func(ctx context.Context, from id.Node, req []byte) ([]byte, error)) {
	m.server.handle(callPrefix+method, func(from id.Node, stream grpc.ServerStream) error {
		req, err := receive(stream)
		if err != nil {
			return err
		}
		reply, err := fn(stream.Context(), from, req)
		if err != nil {
			return status.Error(codeHandlerFailed, err.Error())
		}
		return stream.SendMsg(reply)
	})
}

// Call runs a method on a node, at most once, and takes over req. It fails at
// once if the node is down, and as soon as it goes down.
func (m *Mesh) Call(ctx context.Context, to id.Node, method string, req []byte) ([]byte, error) {
	if len(req) > MaxMessageBytes {
		return nil, notSent(to, fmt.Errorf("a call of %d bytes is too large", len(req)))
	}
	s, err := m.sessionWith(to)
	if err != nil {
		return nil, err
	}
	lane := s.requestLane()
	if len(req) > bulkCallBytes {
		var release func()
		lane, release = s.bulkLane()
		defer release()
	}
	stream, err := s.open(ctx, lane, oneEachWay, callPrefix+method)
	if err != nil {
		return nil, err
	}
	var reply []byte
	if err = stream.SendMsg(req); err == nil {
		reply, err = receive(stream)
	}
	if err != nil {
		return nil, s.explain(ctx, err)
	}
	return reply, nil
}

func (m *Mesh) sessionWith(node id.Node) (*session, error) {
	r := m.remote(node)
	if r == nil {
		return nil, notSent(node, errors.New("no such node is known"))
	}
	s := r.session.Load()
	if s == nil {
		return nil, notSent(node, errors.New("it is down"))
	}
	return s, nil
}

func (s *session) open(ctx context.Context, lane *dialing, kind *grpc.StreamDesc, path string) (grpc.ClientStream, error) {
	l, err := lane.wait(ctx)
	if err != nil {
		return nil, notSent(s.remote.node, err)
	}
	stream, err := l.client.NewStream(ctx, kind, path)
	if err != nil {
		return nil, notSent(s.remote.node, err)
	}
	return stream, nil
}

func notSent(to id.Node, why error) error {
	return fmt.Errorf("%w to node %s: %w", ErrNotSent, to, why)
}

// explain turns gRPC's error for an opened stream into one of this package's.
func (s *session) explain(ctx context.Context, err error) error {
	node := s.remote.node
	switch st := status.Convert(err); {
	case st.Code() == codeHandlerFailed:
		return &RemoteError{Node: node, Message: st.Message()}
	case st.Code() == codeNoHandler:
		return notSent(node, errors.New(st.Message()))
	case ctx.Err() != nil:
		return fmt.Errorf("wait for node %s: %w", node, ctx.Err())
	case st.Code() == codes.DeadlineExceeded: // the peer's copy of the deadline came first
		return fmt.Errorf("wait for node %s: %w", node, context.DeadlineExceeded)
	case s.ctx.Err() != nil:
		return fmt.Errorf("node %s went down: %v", node, context.Cause(s.ctx))
	default:
		return fmt.Errorf("connection to node %s: %s", node, st.Message())
	}
}

// CallJSON is [Mesh.Call] for a method that was set with [HandleJSON].
func CallJSON[Reply any](ctx context.Context, m *Mesh, to id.Node, method string, req any) (Reply, error) {
	var reply Reply
	data, err := json.Marshal(req)
	if err != nil {
		return reply, notSent(to, err)
	}
	if data, err = m.Call(ctx, to, method, data); err != nil {
		return reply, err
	}
	if err := json.Unmarshal(data, &reply); err != nil {
		return reply, fmt.Errorf("decode node %s's reply to %s: %w", to, method, err)
	}
	return reply, nil
}

// HandleJSON is [Mesh.Handle] for a method whose request and reply are JSON.
func HandleJSON[Request, Reply any](m *Mesh, method string, fn func(ctx context.Context, from id.Node, req Request) (Reply, error)) {
	m.Handle(method, func(ctx context.Context, from id.Node, data []byte) ([]byte, error) {
		var req Request
		if err := json.Unmarshal(data, &req); err != nil {
			return nil, fmt.Errorf("decode %s: %w", method, err)
		}
		reply, err := fn(ctx, from, req)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	})
}
