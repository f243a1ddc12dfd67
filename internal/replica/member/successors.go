package member

import (
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/id"
)

// Voters are the nodes of a group's voters, and of those among them that have copies. They must not be modified.
type Voters struct{ All, WithCopies []id.Node }

func votersOf(group driver.Status) (v Voters) {
	for _, m := range group.Members {
		if m.Voter {
			v.All = append(v.All, m.Node)
		}
		if m.Voter && m.Kind == driver.Full {
			v.WithCopies = append(v.WithCopies, m.Node)
		}
	}
	return v
}

// CanElect reports whether those nodes alone could elect a leader.
func (v Voters) CanElect(nodes []id.Node) bool {
	among := func(node id.Node) bool { return slices.Contains(nodes, node) }
	votes := 0
	for _, node := range v.All {
		if among(node) {
			votes++
		}
	}
	return votes > len(v.All)/2 && slices.ContainsFunc(v.WithCopies, among)
}

// VotersIfServing returns its group's voters if the member leads, and has a request in progress.
// It takes no lock, since it is asked while the disk may hang.
func (m *Member) VotersIfServing() (_ Voters, serving bool) {
	return m.view.Load().standing.voters, m.serving.Load() > 0
}

// beginServing counts a request until end is called, if this member leads.
func (m *Member) beginServing() (end func()) {
	if m.view.Load().standing.leader.Node != m.node.Self {
		return func() {}
	}
	m.serving.Add(1)
	endWait := m.node.Requests.Begin()
	return func() { endWait(); m.serving.Add(-1) }
}
