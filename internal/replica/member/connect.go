package member

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/tunnel"
)

// Connect opens a connection to one of the primary's ports, or else names the primary. It wakes
// the service. As [Member.Serve] does, it waits while there is no primary.
func (m *Member) Connect(ctx context.Context, request tunnel.Request) (stream.Conn, error) {
	m.Use(1)
	m.hold(lifecycle.Request)
	defer m.release(lifecycle.Request)
	for expired := time.After(request.MaxWait); ; {
		changed, v := m.changed.Wait(), m.view.Load()
		if err := cmp.Or(m.refuseAll(v), m.refuseIfStopped(v)); err != nil {
			return nil, err
		}
		if p := v.primary(); p != nil && p.Err() == nil {
			if err := v.run.checkSpread(); err != nil {
				return nil, err
			}
			conn, err := p.Connect(ctx, request)
			if err == nil {
				return &usedConn{conn, m}, nil
			} else if refused, ok := errors.AsType[*exchange.Refused](err); !ok || refused.Code != exchange.NotPrimary {
				return nil, err
			}
		}
		refusal := v.run.redirect(request.Unreachable)
		if refusal.Code == exchange.NotPrimary {
			return nil, refusal
		}
		select {
		case <-changed:
		case <-expired:
			return nil, refusal
		case <-ctx.Done():
			return nil, refusal
		}
	}
}

// usedConn keeps its service awake while it carries bytes. A silent one does not, and is closed when the app stops.
type usedConn struct {
	stream.Conn
	m *Member
}

func (c *usedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.m.noteTraffic()
	}
	return n, err
}

func (c *usedConn) Write(p []byte) (int, error) {
	c.m.noteTraffic()
	return c.Conn.Write(p)
}

// noteTraffic is [Member.Use], but takes the member's lock only once between two ticks.
func (m *Member) noteTraffic() {
	if !m.hadTraffic.Load() || !m.awake() {
		m.hadTraffic.Store(true)
		m.Use(1)
	}
}
