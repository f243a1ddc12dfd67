package group

// Members that have all restarted cannot tell among themselves whether they are still
// the group. It may have moved to other nodes, and the disks that knew so may be old or
// empty now. The limit of f lost disks does not help, because it counts present members
// only. So before they go on, they must hear from somebody outside. That is called an inquiry.
//
// An inquiry asks the catalog, and every node of the cluster, for the latest configuration
// that they know of. If anyone names a later one than this member knows, it may not go on.
// If nobody does, that settles the matter in either of two cases:
//
//   - The catalog answered, and so did the voters that it lists. A leader always keeps f+1
//     of those as voters (see record.go), so one with a sound disk has answered.
//   - Every node answered. All but f would not do, because the group may have moved to the
//     silent ones and to nodes that joined after these disks were copied.
//
// docs/guarantees.md says where this ends.

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/roster"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// findingsLifetime is how long after its end an inquiry may be acted on.
	findingsLifetime = 10 * time.Second
	// idleInquiryInterval separates the inquiries of a member that could not go on
	// anyway. They only serve to find a group that has left it behind.
	idleInquiryInterval = 30 * time.Second
)

// Findings are the result of an inquiry.
type Findings struct {
	// Latest is where the latest committed configuration that anyone named stands in the
	// log, Roster has its IDs, and Contacts are nodes that may have it.
	Latest   Position
	Roster   roster.Roster
	Contacts []id.Node
	// Ended says that somebody knows the service to be deleted, or recovered as a new incarnation.
	Ended bool
	// Silent lists the cluster's nodes, and the recorded voters, that did not answer.
	Silent []id.Node
	// NodesUnknown says that nobody had a whole list of the cluster's nodes, so any number may be missing from Silent.
	NodesUnknown bool
	// CatalogRead says that the catalog itself answered, and not a node's mirror of it, and that it had
	// been up long enough for leaders to correct a restored record. RecordedVoters are those that it lists.
	CatalogRead    bool
	RecordedVoters []id.Node
}

type inquiry struct {
	wanted, running bool
	passed          bool      // one has let this run go on
	findings        *Findings // of the last that ended
	endedAt         time.Duration
	again           retry
}

// NextInquiry reports whether the caller is to begin an inquiry now. Each must be
// ended by [Group.Inquired].
func (g *Group) NextInquiry() bool {
	begin := g.err == nil && g.inquiry.wanted
	if begin {
		g.inquiry.wanted, g.inquiry.running = false, true
	}
	return begin
}

// Inquired ends an inquiry.
func (g *Group) Inquired(now time.Duration, findings Findings) {
	g.run(now, func() {
		q := &g.inquiry
		q.running, q.findings, q.endedAt = false, &findings, now
		// A leader may have published a change, and crashed before its disk knew that the change had committed.
		if i := slices.IndexFunc(g.pending, func(r *Configuration) bool { return r.At == findings.Latest }); i >= 0 && reflect.DeepEqual(g.pending[i].Roster(), findings.Roster) {
			g.adopt(g.pending[i])
		}
		if g.configuration != nil && g.isLater(findings.Latest, findings.Roster) {
			g.rejoin.resend.reset() // to greet the new contacts
			if !slices.Equal(findings.Roster.Voters, g.configuration.Roster().Voters) {
				g.rejoin.claim = claim{}
			}
		}
	})
}

// confirmCurrent reports whether a recent inquiry shows that the group has not
// moved on from the configurations that this member knows. If not, it asks for another.
func (g *Group) confirmCurrent() bool {
	q := &g.inquiry
	if q.findings != nil && g.now-q.endedAt < findingsLifetime {
		if g.rejoin.problem = g.objection(q.findings); g.rejoin.problem == "" {
			q.passed = true
			return true
		}
	}
	if !q.running && g.retryDue(&q.again, 0) {
		q.wanted = true
	}
	return false
}

// objection says why findings do not let this member go on, or is empty if they do.
func (g *Group) objection(f *Findings) string {
	known := !g.isLater(f.Latest, f.Roster) || slices.ContainsFunc(g.knownConfigurations(), func(r *Configuration) bool { return r.At == f.Latest })
	recordedVoterSilent := slices.ContainsFunc(f.RecordedVoters, func(node id.Node) bool { return slices.Contains(f.Silent, node) })
	switch {
	case f.Ended:
		return "the service has been deleted or recovered"
	case !known:
		return fmt.Sprintf("the group changed its members at entry %d, which the disks of the members that it knows have forgotten", f.Latest.Index)
	case f.CatalogRead && !recordedVoterSilent, len(f.Silent) == 0 && !f.NodesUnknown:
		return ""
	case f.CatalogRead:
		return "after a restart it must make sure that the group has not moved, and has not heard from " + listNodes(f.Silent)
	case f.NodesUnknown:
		return "after a restart it must make sure that the group has not moved, and needs the catalog because its list of the nodes is not whole"
	}
	return "after a restart it must make sure that the group has not moved, and needs the word of the catalog or of " + listNodes(f.Silent)
}

// lookForGroup keeps a former member from waiting for ever for others that have left too.
func (g *Group) lookForGroup() {
	q := &g.inquiry
	at := g.rejoin.leaderSeen + electionTimeout
	if q.findings != nil {
		at = max(at, q.endedAt+idleInquiryInterval)
	}
	if !q.running && g.due(at) {
		q.wanted = true
	}
}

func listNodes(nodes []id.Node) string {
	const most = 8
	var names []string
	for _, node := range nodes[:min(len(nodes), most)] {
		names = append(names, string(node))
	}
	if len(nodes) > most {
		names = append(names, fmt.Sprintf("and %d more", len(nodes)-most))
	}
	return strings.Join(names, ", ")
}

// VoterNodes returns the sorted nodes of the voters, and of the members that are
// about to get their votes back after a crash. It is what the catalog records.
func (r *Configuration) VoterNodes() []id.Node {
	var nodes []id.Node
	for _, m := range r.Members {
		if m.Voter || m.Returning {
			nodes = append(nodes, m.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// SavedConfiguration returns the committed configuration in the state that a Group keeps beside
// its log, or nil. It is how a node answers an inquiry, even if it runs no Group.
func SavedConfiguration(state []byte) *Configuration {
	var saved durable
	if decode(state, &saved) != nil {
		return nil
	}
	return saved.configuration
}
