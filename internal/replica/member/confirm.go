package member

import (
	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/version"
)

// waiver decides whether the primary may answer one read without asking its voters (I9).
type waiver struct {
	need consistency.Need
	// servesAsCopy lets the primary's container answer whatever a copy with its committed version could.
	servesAsCopy bool
	// claim is set if the read's gateway has asked the voters. claimed says that the answer now rests on that.
	claim   *endorse.Claim
	claimed bool
}

// newWaiver must be called before the read begins.
func (v *view) newWaiver(req *exchange.Request) *waiver {
	w := &waiver{need: req.Need, servesAsCopy: v.run.node.Peers.Gate().Allows(version.WeakReadsWithoutQuorum)}
	if !req.Write && exchange.TakesClaim.In(req.Header) {
		w.claim = v.lead.Claim()
	}
	return w
}

// waives is asked once the read has an answer, all of which is committed at the given version.
func (w *waiver) waives(committed id.Version) bool {
	if w.servesAsCopy && w.need.MetBy(committed, consistency.Unconfirmed) {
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

// Endorsement says whom this member follows. It neither waits nor wakes the member.
func (m *Member) Endorsement() endorse.Endorsement {
	run := m.view.Load().run
	if run == nil {
		return endorse.Endorsement{}
	}
	select {
	case <-run.joined:
		if run.driver != nil {
			return run.driver.Endorsement()
		}
	default:
	}
	return endorse.Endorsement{}
}
