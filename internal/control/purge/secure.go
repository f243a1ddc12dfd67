package purge

// A deletion erases a service's quarantined copies too, and those may have writes that its archive still lacks.

import (
	"context"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const methodSecure = "purge.secure"

// Debtor is a [Keeper] whose items may be owed to an archive.
type Debtor interface {
	// Secure returns nil once the archive has the writes in what restores have left of a service and its instances.
	Secure(ctx context.Context, service id.Service) error
}

// secureOwn returns why the archive lacks some writes, or the empty string.
func (p *Purger) secureOwn(ctx context.Context, _ id.Node, service id.Service) (string, error) {
	for _, keeper := range p.keepers {
		debtor, mayOwe := keeper.(Debtor)
		if !mayOwe {
			continue
		}
		err := debtor.Secure(ctx, service)
		if err != nil {
			return err.Error(), nil
		}
	}
	return "", nil
}

// Secure has some nodes do [Debtor.Secure]. It returns those that could not, and those that did not answer.
func (p *Purger) Secure(ctx context.Context, nodes []id.Node, service id.Service) (owing, silent []Failure) {
	for _, r := range peer.CallAll[string](ctx, p.peers, nodes, methodSecure, service) {
		if r.Err != nil {
			silent = append(silent, Failure{r.Node, r.Err.Error()})
		} else if r.Value != "" {
			owing = append(owing, Failure{r.Node, r.Value})
		}
	}
	return owing, silent
}
