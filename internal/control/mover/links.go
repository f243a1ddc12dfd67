package mover

import (
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// Link is the way from one node to another.
type Link struct{ From, To id.Node }

func (g Group) reaches(from, to Node) bool {
	return !slices.Contains(g.Broken, Link{from.Name, to.Name})
}

// apart reports whether one of two nodes has a copy, and so may have to lead, but could not get the other's vote.
func (g Group) apart(a, b Node) bool {
	return a.Full && !g.reaches(a, b) || b.Full && !g.reaches(b, a)
}

// wellLinked reports whether a copy at n would be in touch with the other copies, and with sites enough for all voters.
func (g Group) wellLinked(n Node) bool {
	n.Full = true
	return g.count(func(o Node) bool { return g.staying(o) && g.apart(n, o) }) == 0 &&
		g.HasSitesEnough(func(o Node) bool { return o.Down == 0 && g.reaches(n, o) })
}

// HasBetterLinked reports whether the primary could have all its backups at well-linked nodes, without n.
func (g Group) HasBetterLinked(n Node) bool {
	g.Nodes = slices.DeleteFunc(slices.Clone(g.Nodes), func(o Node) bool { return o.Name == n.Name })
	return len(g.sites(func(o Node) bool { return o.Down == 0 && !g.leaving(o) && g.wellLinked(o) })) > g.F
}
