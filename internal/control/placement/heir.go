package placement

// Nobody chose the host that a failover leaves the primary on. A flight from it is priced as a detour and two moves.
// But a copy that has come back often suits the clients as well, and then one move is all that it takes.
// See journal/after-a-failover.md.

import (
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/control/limp"
	"github.com/driftwell/driftwell/internal/id"
)

// A primary is handed back from a host with leastStrain or more, to one that is calmerBy times as calm.
const leastStrain, calmerBy = 0.1, 2

func (p *Planner) noteMissed(s *survey) {
	for _, n := range s.Nodes {
		if !n.Away || n.Holds < Arriving {
			continue
		}
		if p.missed == nil {
			p.missed = map[id.Node]bool{}
		}
		p.missed[n.Name] = true
	}
}

// handBack returns a move from a strained host to a calm one nearby that has come back, or the zero Step.
func (p *Planner) handBack(s *survey, present, soon *model) Step {
	own, trips := s.holder[s.primary], present.total.trips()
	if !s.Busy || s.pin >= 0 || trips == 0 || own.Health.Strain < leastStrain {
		return Step{}
	}
	detour := func(m *model, site int) float64 {
		return max(m.primaryAt(site, s.commitNow[site])-m.primaryAt(s.primary, s.commitNow[s.primary]), 0) / trips
	}
	var to *Node
	var least time.Duration
	for _, site := range without(p.Memory.candidates(s), s.primary) {
		n, isNear := s.holder[site], s.Network.rtt[s.primary][site] <= regionRTT
		// With a longer detour, demand would undo the move.
		suits := isNear && max(detour(present, site), detour(soon, site)) <= minMeanSaving
		isCalm := calmerBy*n.Health.Risk() <= own.Health.Strain && !n.Health.Ails() && !s.wouldStarve(n, own)
		there := limp.PrimaryDelay(n.Health.Risk()) + seconds(detour(present, site)) + max(n.Toll, 0)
		if p.missed[n.Name] && suits && isCalm && (to == nil || there < least) {
			to, least = n, there
		}
	}
	if to == nil || !s.Suffered.PaysForMove(least, s.price(p.Memory.MoveCost, trips)/trips) {
		return Step{}
	}
	const reason = "that node is back, and %s is stalled by its host %.0f%% of the time"
	return Step{
		Kind: Move, Node: to.Name, Site: to.Site, from: own.Site,
		Reason:  fmt.Sprintf(reason, own.Name, 100*own.Health.Strain),
		Waiting: s.whyNotFor(trips * limp.Delay(own.Health.Strain).Seconds()),
	}
}
