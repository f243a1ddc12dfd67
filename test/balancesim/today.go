package balancesim

// Today's placement. The choice of a backup is the real mover's. The rest imitates
// chooseFounder in package admin, and seekRoom and replaceOutgrown in package reconcile.

import (
	"cmp"
	"slices"

	"github.com/driftwell/driftwell/internal/control/mover"
)

// founderToday returns the machine at the service's site with the fewest primaries, and a full one only if all are.
func founderToday(s *service) *machine {
	full := func(m *machine) int {
		if m.freeBytes() < fullBelow {
			return 1
		}
		return 0
	}
	return slices.MinFunc(s.home.machines, func(a, b *machine) int {
		return cmp.Or(full(a)-full(b), a.primaries-b.primaries)
	})
}

// vacancyToday asks the mover where a second copy should go, other than at one machine. It may return nil.
func vacancyToday(s *service, holder, not *machine) *machine {
	g := mover.Group{F: 1, MaxCopies: 5, Primary: holder.name, Nodes: []mover.Node{
		{Name: holder.name, Site: holder.site.name, Member: true, Voter: true, Full: true, HasCopy: true, CaughtUp: true},
	}}
	var machines []*machine
	// The mover would pass over the others, and only the nearest few sites can be about as near as the first.
	const enough = 5
	sites := 0
	for _, at := range holder.site.near[1:] {
		before := len(machines)
		for _, m := range at.machines {
			if !m.down && m != not && m.fits(s) {
				machines = append(machines, m)
				rank := mover.Rank(s.name, m.name, cores)
				g.Nodes = append(g.Nodes, mover.Node{Name: m.name, Site: at.name, RTT: rtt(holder.site, at), Rank: rank})
			}
		}
		sites += min(1, len(machines)-before)
		if sites == enough {
			break
		}
	}
	g.LevelSites()
	chosen := mover.Next(g).Node.Name
	if i := slices.IndexFunc(machines, func(m *machine) bool { return m.name == chosen }); i >= 0 {
		return machines[i]
	}
	return nil
}

// seekRoomToday moves an awake service off a full disk: a primary hands over, and a backup is made again elsewhere.
func (f *fleet) seekRoomToday() {
	const ticksPerLook = 2
	for i := int(f.now/tick) % ticksPerLook; i < len(f.services); i += ticksPerLook {
		s := f.services[i]
		if s.meanCores == 0 || s.change != nil || s.backup == nil {
			continue
		}
		if s.backup.freeBytes() < fullBelow {
			if m := vacancyToday(s, s.primary, s.backup); m != nil {
				f.start(s, s.primary, m, nil)
			}
		} else if s.primary.freeBytes() < fullBelow {
			f.start(s, s.backup, s.primary, nil)
		}
	}
}
