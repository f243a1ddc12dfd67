package queue

// A recovery, or a restore of all members, can take the ledger back to before a write's stamp. The ledger then knows
// nothing of that stamp, and cannot rule out a duplicate. So a write also carries some earlier milestones, which the
// ledger had passed too when it was accepted, and its holders try those in turn. Each is judged as any stamp is (I13).

import (
	"errors"
	"slices"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// before returns the milestones that are known to come before a stamp, which the node may have renewed since.
func (s *stamps) before(service id.Service, stamp exchange.Stamp) []exchange.Stamp {
	held := s.heldOf(service)
	if held == nil {
		return nil
	}
	if held.Stamp == stamp {
		return held.earlier
	}
	at := slices.Index(held.earlier, stamp)
	if at < 0 {
		return nil
	}
	return held.earlier[at+1:]
}

func isTooLate(err error) bool {
	refused, isRefusal := errors.AsType[*exchange.Refused](err)
	return isRefusal && refused.Code == exchange.TooLate
}

func codeStamps(c wire.Codec, stamps *[]exchange.Stamp) {
	wire.List(c, stamps, func(s *exchange.Stamp) {
		wire.Signed(c, &s.Age)
		wire.Number(c, &s.Name)
	})
}
