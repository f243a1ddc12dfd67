package member

import (
	"context"
	"errors"
	"strings"

	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/tunnel/targets"
)

// carrier returns what serves the connections that an app with those `uses` makes to other services.
func (m *Member) carrier(uses []spec.Use) outbound.Carrier {
	return func(ctx context.Context, app stream.Conn, host string, port int) error {
		p, err := m.awaitCaller(ctx)
		if err != nil {
			return err
		}
		p.NoteCall(host)
		find := targets.Used(m.node.Catalog, m.Sandbox.Tenant, uses, strings.TrimSuffix(host, spec.InternalSuffix), port)
		held := p.HoldCall(app) // first, so that its first bytes can wait for the same cut
		// A server may act on a connection before it has read a byte. A gateway connects only once it has a request.
		if target, _ := find(); !target.ThroughGateway {
			if err := p.AwaitCall(ctx); err != nil {
				_ = held.Close() // which resets it
				return err
			}
		}
		return m.node.Carry(ctx, held, m.ID.Name+spec.InternalSuffix, find)
	}
}

// findGate is an [outbound.GateFinder].
func (m *Member) findGate(ctx context.Context) (outbound.Gate, error) {
	p, err := m.awaitCaller(ctx)
	if err != nil {
		return nil, err
	}
	return p, nil
}

// awaitCaller returns the primary whose container is making a call, once what it commits can no longer be lost.
// Only a primary's can call, and ctx ends with that container, before there can be another primary.
func (m *Member) awaitCaller(ctx context.Context) (p *primary.Primary, _ error) {
	err := m.changed.Until(ctx, func() bool { p = m.view.Load().primary(); return p != nil })
	if err != nil || !m.awaitLasting(ctx) || ctx.Err() != nil {
		return nil, errors.New("the app is no longer the primary")
	}
	return p, nil
}
