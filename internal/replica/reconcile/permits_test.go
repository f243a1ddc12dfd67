package reconcile

import (
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/mover"
)

func TestAServiceThatIsDownGoesWithoutAPermitOnceItHasTriedElsewhere(t *testing.T) {
	isDown := true
	p := permits{cfg: &Config{IsDown: func() bool { return isDown }}}
	if p.waive("b") || p.waive("c") {
		t.Error("it took a crowded link before it had tried the others")
	}
	if _, crowded := p.need(); len(crowded) != 2 || !p.waive("b") {
		t.Errorf("it still waits, having tried %v", crowded)
	}
	if isDown = false; p.waive("b") {
		t.Error("a service that takes writes went without a permit")
	}
}

func TestACopyThatCannotArriveHoldsNoPermit(t *testing.T) {
	var p permits
	g := mover.Group{Nodes: []mover.Node{
		{Name: "full", Full: true, NoRoom: true}, {Name: "unfit", Full: true, Unfit: "it keeps failing"},
		{Name: "arriving", Full: true},
	}}
	var members []driver.MemberStatus
	for _, n := range g.Nodes {
		m := driver.MemberStatus{Up: true}
		m.Node, m.Kind = n.Name, driver.Full
		members = append(members, m)
	}
	p.noteSurvey(g)
	if held := p.inTransit(members); len(held) != 1 || held[0].Node != "arriving" {
		t.Errorf("permits are kept for %+v", held)
	}
}
