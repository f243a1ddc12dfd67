package member

import (
	"context"
	"fmt"
	"io"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/replica/primary"
)

// Exec answers [operator.MethodExec]. It wakes the service, and keeps it awake while the command runs.
func (m *Member) Exec(ctx context.Context, caller string, transport io.ReadWriteCloser) error {
	m.Use(1)
	defer m.Engage()()
	p, err := m.awaitPrimary(ctx)
	if err != nil {
		return err
	}
	return p.Exec(ctx, caller, transport, func() error { return operator.AcceptExec(transport) })
}

// awaitPrimary returns one in which a command may run. The caller must keep the member awake.
func (m *Member) awaitPrimary(ctx context.Context) (p *primary.Primary, _ error) {
	if err := m.WithLead(func(l *Lead) (err error) {
		waiting, cancel := context.WithTimeout(ctx, primary.CommandWait)
		defer cancel()
		if p, err = l.AwaitPrimary(waiting); err != nil {
			return fmt.Errorf("the app is not running: %w", err)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if r := m.view.Load().run; r != nil {
		return p, r.checkSpread()
	}
	return p, nil
}
