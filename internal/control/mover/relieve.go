package mover

import "slices"

// Relieve returns the plan that gives one member's part to another node, or else why none can.
// A primary may hand over to a copy that there is. Otherwise the new copy is whole before the old one goes (I11).
func (g Group) Relieve(off, target Node, reason string) (plan Plan, refusal string) {
	isBeside := func(n Node) bool { return n.Full && n.Name != off.Name && n.sharesSite(target) }
	isArriving := func(n Node) bool { return n.Full && !n.HasCopy && n.Down == 0 }
	switch {
	case g.Plan != Plan{} || slices.ContainsFunc(g.Nodes, isArriving):
		return plan, "another change is under way"
	case !off.readyCopy() || off.Name == target.Name:
		return plan, "that node has no copy to give up"
	case target.Name == "" || target.Down > 0 || target.Draining || !g.wellLinked(target):
		return plan, "the service may not use the target, or cannot reach it"
	case off.Name == g.Primary && target.readyCopy():
		plan = Plan{Primary: target.Name, Reason: reason}
	case slices.ContainsFunc(g.Nodes, isBeside):
		return plan, "the target's site has a copy already"
	case !g.roomForCopy() && g.MaxCopies > g.F+1: // With only f+1 allowed, it could otherwise never move.
		return plan, "the service has all the copies that its spec allows"
	case off.Name == g.Primary:
		plan = Plan{Add: target.Name, Primary: target.Name, Replaces: off.Name, Reason: reason}
	default:
		plan = Plan{Add: target.Name, Replaces: off.Name, Reason: reason}
	}
	g.Plan = plan
	if step := Next(g); step.Action == Abandon {
		return Plan{}, step.Reason
	}
	return plan, ""
}
