package member

import (
	"context"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/lease"
	"github.com/driftwell/driftwell/internal/readindex"
)

// waiver decides whether the primary may answer one read without asking its voters (I9).
type waiver struct {
	need   consistency.Need
	leases lease.Pending
	// claim is set if the read's gateway has asked the voters. claimed says that the answer now rests on that.
	claim   *endorse.Claim
	claimed bool
}

// newWaiver must be called before the read begins.
func (v *view) newWaiver(req *exchange.Request) *waiver {
	w := &waiver{need: req.Need}
	if !req.Write && exchange.TakesClaim.In(req.Header) {
		w.claim = v.lead.Claim()
	}
	if !req.Write && req.Need.Linearizable && !req.Subscribes() {
		w.leases = v.lead.Leases.Begin()
	}
	return w
}

// waives is asked once the read has an answer, all of which is committed at the given version.
func (w *waiver) waives(committed id.Version) bool {
	// The primary's container may answer whatever a copy with its committed version could.
	if w.need.MetBy(committed, consistency.Unconfirmed) {
		return true
	}
	if w.leases.Confirmed() {
		return true
	}
	w.claimed = w.claim != nil
	return w.claimed
}

// outcome keeps an answer that rests on the claim from being shown unchecked.
func (w *waiver) outcome(answer *exchange.Answer, err error) (*exchange.Answer, error) {
	if w.claimed && err == nil {
		return nil, exchange.NewUnconfirmed(answer, w.claim)
	}
	return answer, err
}

// ReadIndex tells a gateway at which version a copy may answer a linearizable read.
func (l *Lead) ReadIndex(ctx context.Context) (readindex.Index, error) {
	leases := l.Leases.Begin()
	index, err := l.LatestIndex(ctx)
	if err != nil || leases.Confirmed() {
		return index, err
	}
	return index, l.Confirm(ctx)
}

// Endorsement says whom this member follows. It neither waits nor wakes the member.
func (m *Member) Endorsement() endorse.Endorsement {
	if d := m.joinedDriver(); d != nil {
		return d.Endorsement()
	}
	return endorse.Endorsement{}
}

// Promise is [driver.Driver.Promise]. It does not wake the member.
func (m *Member) Promise(lead endorse.Lead) endorse.Endorsement {
	if d := m.joinedDriver(); d != nil {
		return d.Promise(lead)
	}
	return endorse.Endorsement{}
}

func (m *Member) joinedDriver() *driver.Driver {
	run := m.view.Load().run
	if run == nil {
		return nil
	}
	select {
	case <-run.joined:
		return run.driver
	default:
		return nil
	}
}
