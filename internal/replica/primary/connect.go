package primary

import (
	"context"
	"fmt"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/tunnel"
)

// Connect opens a connection to one of the spec's ports. Its error is a refusal, and the app has then seen no byte.
func (p *Primary) Connect(ctx context.Context, request tunnel.Request) (stream.Conn, error) {
	port, err := request.PortIn(&p.cfg.Spec)
	if err != nil {
		return nil, err
	}
	if err := p.waitForApp(ctx, request.MaxWait); err != nil {
		return nil, err
	}
	current := p.app.current()
	if current == nil || p.commits.await(ctx, p.proven.Load) != nil || p.drains.isDrained() { // No reply could leave.
		return nil, p.refuse(exchange.Starting, errStarting)
	}
	isForCalls := port.Name == tunnel.CallsPort
	if isForCalls {
		if err := current.CheckHTTP2(ctx, port.Port); err != nil {
			return nil, p.readFailed(current, err)
		}
	}
	app, err := current.Connect(ctx, port.Port, request.Client)
	if err != nil {
		return nil, p.readFailed(current, fmt.Errorf("nothing accepts connections on port %d: %w", port.Port, err))
	}
	p.sockets.Add(1)
	p.viewer.tell(current.doubts.OpenedSocket)
	if isForCalls { // Like a WebSocket, it keeps the service awake, and its session's reads at the primary.
		return &drainedConn{p.streams.Add(current.streams, p.watchCalls(current, app), request.Client, true), p}, nil
	}
	gate := stream.Gate(p)
	if port.Hold == spec.HoldSync {
		gate = current.syncs
	}
	app = p.watchPort(current, app)
	return &drainedConn{p.streams.AddConnection(current.streams, app, request.Client, gate), p}, nil
}

// Connections returns how many are open to the spec's ports.
func (p *Primary) Connections() int { return p.streams.Connections() }

// drainedConn gives the app nothing after the last cut of a drain, since its reply could no longer leave.
// To stop any sooner could keep a lock held that a running write is waiting for.
type drainedConn struct {
	stream.Conn
	p *Primary
}

func (c *drainedConn) Unwrap() stream.Conn { return c.Conn }

func (c *drainedConn) Write(data []byte) (int, error) {
	if p := c.p; p.drains.isDrained() {
		if err := p.commits.await(context.Background(), func() bool { return !p.drains.isPastLastCut() }); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(data)
}
