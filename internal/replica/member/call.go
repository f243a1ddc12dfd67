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
		// Only a primary's container can call, and ctx ends with it, before there can be another primary.
		var p *primary.Primary
		if m.changed.Until(ctx, func() bool { p = m.view.Load().primary(); return p != nil }) != nil {
			return errors.New("the app is no longer the primary")
		}
		p.NoteCall(host)
		find := targets.Used(m.node.Catalog, m.Sandbox.Tenant, uses, strings.TrimSuffix(host, spec.InternalSuffix), port)
		// The app's first bytes wait for their cut while the other service is being found.
		return m.node.Carry(ctx, p.HoldCall(app), m.ID.Name+spec.InternalSuffix, find)
	}
}
