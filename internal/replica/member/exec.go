package member

import (
	"context"
	"io"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/replica/primary"
)

// Exec answers [operator.MethodExec]. It wakes the service, and keeps it awake while the command runs.
func (m *Member) Exec(ctx context.Context, caller string, transport io.ReadWriteCloser) error {
	m.Use(1)
	defer m.Engage()()
	var p *primary.Primary
	if err := m.WithLead(func(l *Lead) (err error) { p, err = l.AwaitPrimary(ctx); return err }); err != nil {
		return err
	}
	if r := m.view.Load().run; r != nil {
		if err := r.checkSpread(); err != nil {
			return err
		}
	}
	return p.Exec(ctx, caller, transport, func() error { return operator.AcceptExec(transport) })
}
