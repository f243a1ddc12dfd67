package restore

// The keys that ran after a moment are carried into the restored ledger, so that none of them runs again.

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"sync"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/replica/ledger"
	"github.com/driftwell/driftwell/internal/replica/member"
	"github.com/driftwell/driftwell/internal/spec"
)

// OpenLedger opens the ledger of a volume that has been filled.
func (r *Restorer) OpenLedger(s *member.Staged, declared spec.Spec) (*ledger.Ledger, error) {
	return ledger.Open(s.Head, ledger.Options{
		BudgetBytes: declared.Limits.LedgerBytes, Random: rand.Reader, Gate: r.Operator.Peers.Gate(),
	})
}

// CarryLiveKeys takes them from the service's primary. It fails with [ledger.ErrUnrelated] if the moment is of
// an earlier service of that name.
func (m *Moment) CarryLiveKeys(ctx context.Context, into *ledger.Ledger) error {
	return m.Operator.ReadFromPrimary(ctx, m.Name, operator.MethodKeys, m.Record.ID.String(), func(r io.Reader) error {
		return archive.Decompress(r, into.RollBack)
	})
}

// CarryArchivedKeys takes them from the last cut that the archive has of the moment's service.
func (m *Moment) CarryArchivedKeys(ctx context.Context, into *ledger.Ledger, progress func(operator.Progress)) error {
	timelines, err := m.Archive.Timelines(ctx, m.Name)
	if err != nil {
		return err
	}
	for _, t := range timelines {
		end, err := t.PlanEnd(ctx)
		if err != nil {
			return err
		} else if t.Name == m.Plan.Timeline.Name && end.Version == m.Version {
			return nil
		}
		if err := m.carryKeysAt(ctx, end, into, progress); !errors.Is(err, ledger.ErrUnrelated) {
			return err
		}
	}
	return nil
}

func (m *Moment) carryKeysAt(
	ctx context.Context, end archive.Plan, into *ledger.Ledger, progress func(operator.Progress),
) error {
	last, err := m.Stage(m.Record.Tenant)
	if err != nil {
		return err
	}
	defer last.Discard()
	if err := end.Rebuild(ctx, last.Volume, Meter("reading the keys that ran later", end.Bytes, progress)); err != nil {
		return err
	}
	view := last.Volume.View()
	defer view.Close()
	r, w := io.Pipe()
	var writing sync.WaitGroup
	defer writing.Wait()
	defer func() { _ = r.Close() }() // which ends the writer
	writing.Go(func() { w.CloseWithError(ledger.WriteKeys(view, w)) })
	return into.RollBack(r)
}
