package reconcile

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

// busyMove is a group that commits an entry each millisecond, while its primary is to go from a to b.
type busyMove struct {
	Facts
	surveyor Surveyor
	now      time.Time
	// unapplied is how many entries b has yet to apply, and source is the one that d's copy is bound to.
	unapplied id.Index
	source    id.Node
}

func newBusyMove(reason string) *busyMove {
	m := &busyMove{now: time.Now(), surveyor: Surveyor{DownSince: map[id.Node]time.Time{}}, Facts: Facts{
		Self: "a", Spec: &spec.Spec{F: 1, Copies: 5}, Plan: mover.Plan{Primary: "b", Reason: reason}, Commit: 10_000,
		Revoked: func(id.Node) bool { return false }, Peers: allAlive{}, CatalogConnected: true,
	}}
	for _, node := range []id.Node{"a", "b", "c", "d"} {
		whole := node != "d"
		m.Nodes = append(m.Nodes, catalog.Node{Name: node, Site: id.Site(node)})
		m.Members = append(m.Members, driver.MemberStatus{
			Member: group.Member{Node: node, Site: id.Site(node), Kind: driver.Full, Voter: whole},
			Up:     true, HasCopy: whole, CaughtUp: whole, Recorded: whole,
		})
	}
	return m
}

// expect looks at the group as a reconciler does, until there is a step or so long has passed.
func (m *busyMove) expect(t *testing.T, want mover.Action, within time.Duration) {
	t.Helper()
	for end := m.now.Add(within); ; {
		g := m.surveyor.Survey(m.now, m.Facts)
		step := mover.Next(g)
		if node, ok := m.surveyor.ToAsk(m.now, g, step, m.Peers.Alive); ok {
			report := status.Report{RoomBytes: 1 << 40, BoundToSource: m.source}
			report.Group.Applied = m.Commit - m.unapplied
			m.surveyor.Heard(m.now, node, report, true)
			continue
		}
		if step.Action != mover.Wait || !m.now.Before(end) {
			if step.Action != want {
				t.Fatalf("the step is %+v, want the action %d", step, want)
			}
			return
		}
		m.now, m.Commit = m.now.Add(awakePoll), m.Commit+id.Index(awakePoll.Milliseconds())
	}
}

func TestAHandoverWaitsUntilItsTransfereeHasAppliedNearlyAll(t *testing.T) {
	m := newBusyMove("demand")
	m.unapplied = 900
	m.expect(t, mover.Wait, 5*time.Second)
	m.unapplied = 30
	m.expect(t, mover.HandOver, time.Second)
}

func TestAHandoverWaitsForTheEndOfACopyThatItsTransfereeSends(t *testing.T) {
	m := newBusyMove("demand")
	m.source = "b"
	m.expect(t, mover.Wait, 20*time.Second)
	m.Members[3].HasCopy = true
	m.expect(t, mover.HandOver, time.Second)
}

func TestOnlyThePlannerGivesUpOnATransfereeThatStaysBusy(t *testing.T) {
	for reason, want := range map[string]mover.Action{"demand": mover.Abandon, "": mover.HandOver} {
		m := newBusyMove(reason)
		m.unapplied = 900
		m.expect(t, mover.Wait, mover.AwaitBusyFor-time.Second)
		m.expect(t, want, 2*time.Second)
	}
}

func TestADrainWaitsForNoBusyTransferee(t *testing.T) {
	m := newBusyMove("")
	m.unapplied, m.Nodes[0].Draining = 900, true
	m.expect(t, mover.HandOver, 0)
}
