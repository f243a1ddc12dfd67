package peer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/grpc/status"

	"github.com/driftwell/driftwell/internal/id"
)

// bulkCallBytes is the size past which a call would hold up small ones.
const bulkCallBytes = 512 << 10

// ErrNotSent is wrapped by the error of a call or stream that no handler saw,
// and none ever will. After any other error, one may have.
var ErrNotSent = errors.New("not sent")

// ErrUnhandled is wrapped, beside [ErrNotSent], by the error of a call whose method the node does not have.
// Its text is what such a node replies.
var ErrUnhandled = errors.New("nothing there handles")

// RemoteError is the error that a handler returned.
type RemoteError struct {
	Node    id.Node
	Message string
}

func (e *RemoteError) Error() string { return fmt.Sprintf("node %s: %s", e.Node, e.Message) }

type callHandler func(ctx context.Context, from id.Node, req []byte) ([]byte, error)

// Handle sets the function that answers calls of a method, and may keep req. A
// large reply holds up other calls from the same node, so use a stream for bulk.
func (m *Mesh) Handle(method string, fn func(ctx context.Context, from id.Node, req []byte) ([]byte, error)) {
	m.server.mu.Lock()
	defer m.server.mu.Unlock()
	m.server.callHandlers[method] = fn
}

// Call runs a method on a node, at most once. It fails at once if the node is
// down, and as soon as it goes down. Sending a large request counts as [notify.Progress].
func (m *Mesh) Call(ctx context.Context, to id.Node, method string, req []byte) ([]byte, error) {
	if len(method)+len(req) > MaxMessageBytes {
		return nil, notSent(to, fmt.Errorf("a call of %d bytes is too large", len(req)))
	}
	s, err := m.sessionWith(to)
	if err != nil {
		return nil, err
	}
	lane := s.callLane(len(req))
	if err := lane.wait(ctx); err != nil {
		return nil, notSent(to, err)
	}
	reply, err := lane.caller.call(ctx, method, req)
	if err == nil {
		s.spread.noteAnswer(len(req) + len(reply))
	}
	return reply, err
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
	r.interest.markActive()
	return s, nil
}

func notSent(to id.Node, why error) error {
	return fmt.Errorf("%w to node %s: %w", ErrNotSent, to, why)
}

// broken describes the failure of a connection on which something was sent.
func (s *session) broken(err error) error {
	if s.ctx.Err() != nil {
		// Not wrapped, or a caller would take the cause for its own EOF or cancellation.
		return fmt.Errorf("node %s went down: %s", s.remote.node, context.Cause(s.ctx).Error())
	}
	return fmt.Errorf("connection to node %s: %s", s.remote.node, status.Convert(err).Message())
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

// ShareBy says on whose behalf each call of a method is made. When a link is
// congested, calls and their replies get equal shares of it by what owner returns,
// and otherwise by method. owner must be quick, and take any bytes.
func (m *Mesh) ShareBy(method string, owner func(req []byte) string) {
	m.server.owners.Store(method, owner)
}

func (s *server) flowOf(request callFrame) string {
	if owner, ok := s.owners.Load(request.method); ok {
		return owner.(func([]byte) string)(request.data)
	}
	return request.method
}
