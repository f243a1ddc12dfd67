package mover

// keepsCache reports whether n is to be a witness for the sake of its cache, even if it has no vote.
func (n Node) keepsCache() bool { return n.Cache && !n.Draining && n.Down < ReplaceVoterAfter }

// addCaches comes after every other rule, since nothing rests on a cache.
func (g Group) addCaches([]Node) (Step, bool) {
	n, ok := g.first(func(n Node) bool { return n.keepsCache() && !n.Member && n.Down == 0 && !g.failed(AddWitness, n) })
	return Step{Action: AddWitness, Node: n, Reason: "it is to keep a cache"}, ok && g.Redundant()
}
