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

type allAlive struct{}

func (allAlive) Alive(id.Node) bool             { return true }
func (allAlive) Distance(id.Node) time.Duration { return time.Millisecond }

func TestACopyThatHoldsTheLogBackIsReplaced(t *testing.T) {
	for _, filling := range []bool{false, true} {
		f := Facts{Self: "a", Spec: &spec.Spec{F: 1, Copies: 5}, LogFilling: filling, Revoked: func(id.Node) bool { return false }, Peers: allAlive{}}
		for node, kind := range map[id.Node]driver.Kind{"a": driver.Full, "b": driver.Full, "c": driver.Witness} {
			f.Nodes = append(f.Nodes, catalog.Node{Name: node, Site: id.Site(node)})
			f.Members = append(f.Members, driver.MemberStatus{
				Member: group.Member{Node: node, Site: id.Site(node), Kind: kind, Voter: true}, Up: true, HasCopy: kind == driver.Full, CaughtUp: node != "b",
			})
		}
		s, began := Surveyor{DownSince: map[id.Node]time.Time{}}, time.Now()
		if step := mover.Next(s.Survey(began, f)); step.Action != mover.Wait {
			t.Errorf("at first the step is %+v", step)
		}
		step := mover.Next(s.Survey(began.Add(mover.ReplaceCopyAfter), f))
		if replaced := step.Action == mover.AddCopy && step.Node.Name == "c"; replaced != filling {
			t.Errorf("with filling = %t, the step is %+v", filling, step)
		}
	}
}

// A member counts as down from when it is added until it first answers, though its node is alive.
func TestAMoveIsGrantedWhileItsTargetIsStillJoining(t *testing.T) {
	f := Facts{Self: "a", Spec: &spec.Spec{F: 1, Copies: 5}, Revoked: func(id.Node) bool { return false }, Peers: allAlive{}}
	for node, kind := range map[id.Node]driver.Kind{"a": driver.Full, "b": driver.Full, "c": driver.Witness, "d": driver.Full} {
		joined := node != "d"
		f.Nodes = append(f.Nodes, catalog.Node{Name: node, Site: id.Site(node)})
		f.Members = append(f.Members, driver.MemberStatus{
			Member: group.Member{Node: node, Site: id.Site(node), Kind: kind, Voter: joined}, Up: joined, HasCopy: joined && kind == driver.Full, CaughtUp: joined,
		})
	}
	s := Surveyor{DownSince: map[id.Node]time.Time{}}
	if plan, err := s.Survey(time.Now(), f).Resolve(mover.Request{Verb: mover.MovePrimary, Site: "d"}); err != nil || plan.Primary != "d" {
		t.Errorf("the plan is %+v: %v", plan, err)
	}
}

func TestAMemberWhoseNodeKeepsCrashingIsReplaced(t *testing.T) {
	for every, wanted := range map[time.Duration]mover.Action{5 * time.Second: mover.AddCopy, time.Minute: mover.Rest} {
		f := Facts{Self: "a", Spec: &spec.Spec{F: 1, Copies: 5}, Revoked: func(id.Node) bool { return false }, Peers: allAlive{}}
		for i, kind := range []driver.Kind{driver.Full, driver.Full, driver.Witness} {
			node := id.Node(rune('a' + i))
			f.Nodes = append(f.Nodes, catalog.Node{Name: node, Site: id.Site(node)})
			f.Members = append(f.Members, driver.MemberStatus{
				Member: group.Member{Node: node, Site: id.Site(node), Kind: kind, Voter: true}, Up: true, HasCopy: kind == driver.Full, CaughtUp: true,
			})
		}
		s, now := Surveyor{DownSince: map[id.Node]time.Time{}}, time.Now()
		for range 2 * maxCrashes {
			f.Members[1].ID, now = f.Members[1].ID+1, now.Add(every)
			s.Survey(now, f)
		}
		if step := mover.Next(s.Survey(now, f)); step.Action != wanted {
			t.Errorf("with a crash every %v, the step is %+v", every, step)
		}
	}
}

// Between sites that are equally far, a group may change its mind about a new witness several times.
func TestAWitnessThatIsRemovedAndAddedAgainHasNotCrashed(t *testing.T) {
	f := Facts{Self: "a", Spec: &spec.Spec{F: 1, Copies: 5}, Revoked: func(id.Node) bool { return false }, Peers: allAlive{}}
	f.Nodes = []catalog.Node{{Name: "b", Site: "b"}}
	f.Members = []driver.MemberStatus{{Member: group.Member{Node: "b", Site: "b", Kind: driver.Witness}, Up: true}}
	s, now := Surveyor{DownSince: map[id.Node]time.Time{}}, time.Now()
	for round := range 2 * maxCrashes {
		f.Members[0].ID, f.Members[0].Up, now = f.Members[0].ID+1, round%2 == 0, now.Add(time.Second)
		witness := s.Survey(now, f).Nodes[0]
		if witness.Unfit != "" {
			t.Fatalf("after %d removals it is unfit, because %s", round, witness.Unfit)
		}
		s.Removing(now, witness, true)
	}
}

func TestAnOperatorsRequestForgivesAMembersCrashes(t *testing.T) {
	f := Facts{Self: "a", Spec: &spec.Spec{F: 1, Copies: 5}, Revoked: func(id.Node) bool { return false }, Peers: allAlive{}}
	f.Members = []driver.MemberStatus{{Member: group.Member{Node: "b", Site: "b", Kind: driver.Witness}, Up: true}}
	s, now := Surveyor{DownSince: map[id.Node]time.Time{}}, time.Now()
	for s.Survey(now, f).Nodes[0].Unfit == "" && f.Members[0].ID < 2*maxCrashes {
		f.Members[0].ID++
	}
	s.Forget()
	f.Members[0].ID++
	if s.Survey(now, f).Nodes[0].Unfit != "" {
		t.Error("it is still unfit")
	}
}

// It is unfit only after a while, and a handover meanwhile would stop the service.
func TestNoMoveGoesToACopyThatCouldNotRunTheApp(t *testing.T) {
	f := Facts{Self: "a", Spec: &spec.Spec{F: 0, Copies: 5}, Plan: mover.Plan{Primary: "b"}, Revoked: func(id.Node) bool { return false }, Peers: allAlive{}}
	for _, node := range []id.Node{"a", "b"} {
		f.Members = append(f.Members, driver.MemberStatus{
			Member: group.Member{Node: node, Site: id.Site(node), Kind: driver.Full, Voter: node == "a"}, Up: true, HasCopy: true, CaughtUp: true,
		})
	}
	s, now := Surveyor{DownSince: map[id.Node]time.Time{}}, time.Now()
	report := status.Report{}
	report.Group.HasCopy = true
	s.Heard(now, "b", report, true)
	for _, report.LacksImage = range []bool{true, false} {
		now = now.Add(reportTTL)
		g := s.Survey(now, f)
		if node, due := s.ToAsk(now, g, mover.Next(g), f.Peers.Alive); due {
			s.Heard(now, node, report, true)
		}
		if step := mover.Next(s.Survey(now, f)); (step.Action == mover.Wait) != report.LacksImage {
			t.Errorf("with LacksImage = %t, the step is %+v", report.LacksImage, step)
		}
	}
}

// b does not call itself unfit.
func TestADrainGivesUpOnACopyThatGoesOnLackingItsImage(t *testing.T) {
	f := Facts{Self: "a", Spec: &spec.Spec{F: 1, Copies: 5}, Peers: allAlive{}}
	f.Revoked = func(id.Node) bool { return false }
	for _, node := range []id.Node{"a", "b", "c"} {
		m := group.Member{Node: node, Site: id.Site(node), Kind: driver.Full, Voter: true}
		f.Nodes = append(f.Nodes, catalog.Node{Name: node, Site: m.Site, Draining: node == "a"})
		f.Members = append(f.Members, driver.MemberStatus{Member: m, Up: true, HasCopy: true, CaughtUp: true})
	}
	s, began := Surveyor{DownSince: map[id.Node]time.Time{}}, time.Now()
	for waited := time.Duration(0); waited <= awaitImageFor; waited += time.Second {
		s.Heard(began.Add(waited), "b", status.Report{LacksImage: true, RoomBytes: 1 << 40}, true)
		step := mover.Next(s.Survey(began.Add(waited), f))
		if goesOn := step.Action == mover.HandOver && step.Node.Name == "c"; goesOn != (waited == awaitImageFor) {
			t.Fatalf("after %v the step is %+v", waited, step)
		}
	}
}
