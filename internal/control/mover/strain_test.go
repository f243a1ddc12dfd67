package mover

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/limp"
)

func strained(strain float64) limp.Health { return limp.Health{Strain: strain, Peak: strain} }

func TestNewMembersGoToTheCalmerNodeOfTheirSite(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "b2", "c1", "c2")
	w.at("b1").Health.Peak, w.at("c1").Health.Peak = 0.2, 0.2
	w.expect("a1:P b2:V c2:W")
}

func TestAStrainedCopyLendsItsVoteOnlyIfAnotherCopyCanVote(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "b2", "x1", "y1")
	w.settle()
	w.Busy, w.at("b1").Health = true, strained(0.5)
	w.expect("a1:P b1:V x1:W")
	w.Busy = false
	w.ask(AddCopyAt, "y")
	w.expect("a1:P b1:V x1:W y1:C")
	w.Busy, w.at("b1").Health = true, strained(0.35)
	w.expect("a1:P b1:V x1:W y1:C")
	w.at("b1").Health = limp.Health{Strain: 0.1, Peak: 0.4}
	for range 10 {
		w.step()
		if w.count(func(n Node) bool { return n.Voter && n.HasCopy }) <= w.F {
			t.Fatalf("the group is %q", w.shape())
		}
		w.catchUp()
	}
	w.at("b1").Health = strained(0.35)
	w.expect("a1:P b1:C b2:W y1:V")
	w.at("b1").Health = strained(0.2)
	w.expect("a1:P b1:V y1:V")
	w.at("b1").Health = strained(0.35)
	w.expect("a1:P b1:V y1:V")
}

func TestNewMembersAvoidANodeThatIsCalmOnlyForBeingIdle(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "b2", "c1", "c2")
	w.at("b1").Health.Forecast, w.at("c1").Health.Forecast = 0.2, 0.2
	w.expect("a1:P b2:V c2:W")
}

func TestANodeThatWouldBeAsStrainedWithTheWorkIsNoRefuge(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "c1")
	w.settle()
	w.at("a1").Health = limp.Health{Strain: 0.3, Peak: 0.3, Why: "its host stalls it"}
	if w.IsRefuge(*w.at("b1")) {
		t.Error("the primary flees, though no client has waited")
	}
	for second := range int64(60) {
		waits := limp.Waits{Requests: 100 * second, Queue: time.Duration(second) * 10 * time.Second}
		w.Toll.Observe(time.Unix(second, 0), waits, 0, 0.3)
	}
	for forecast, want := range map[float64]bool{0: true, 0.3: false} {
		w.at("b1").Health.Forecast = forecast
		if w.IsRefuge(*w.at("b1")) != want {
			t.Errorf("with a forecast of %v, IsRefuge is %t", forecast, !want)
		}
	}
}
