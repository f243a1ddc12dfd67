package member

// A group is founded with one member, which is a quorum by itself. Until it has spread to f+1 sites,
// the loss of one disk could undo a commit. It never shrinks below that again (I7).

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
)

// checkSpread returns why nothing may be acknowledged yet, or nil.
func (r *run) checkSpread() error {
	if r.spread.Load() {
		return nil
	}
	status := r.driver.Status()
	voters, voting, copied := 0, map[id.Site]bool{}, map[id.Site]bool{}
	for _, m := range status.Members {
		if m.Voter {
			voters, voting[m.Site] = voters+1, true
		}
		if m.Kind == driver.Full && m.Checkpointed {
			copied[m.Site] = true
		}
	}
	f, quorumSites := r.Spec().F, voters/2+1-(voters-len(voting))
	if status.Configuration != nil {
		f = status.Configuration.F
	}
	if f > 0 && (quorumSites <= f || len(copied) <= f) {
		return &exchange.Refused{Code: exchange.Starting, Reason: fmt.Sprintf("the service takes no writes, nor reads while enough sites are up, until it has copies at %d sites and voters at %d", f+1, max(f+1, 2*f))}
	}
	r.spread.Store(true)
	return nil
}

// maySpread reports whether enough sites are up. Reads then wait too, since the founder's log may have ended in a write that no
// other disk has. Otherwise more than f sites have failed, and a service that only reads is better than none.
func (r *run) maySpread() bool {
	up := map[id.Site]bool{r.node.Site: true}
	for _, node := range r.node.Catalog.Nodes() {
		if r.node.Peers.Alive(node.Name) {
			up[node.Site] = true
		}
	}
	return len(up) >= 2*r.Spec().F
}
