package mover

import (
	"testing"

	"github.com/driftwell/driftwell/internal/id"
)

// Two copies at one site are lost together, so they count as one.
func TestTwoCopiesAtOneSiteDoNotStandInForTwoSites(t *testing.T) {
	for name, lose := range map[string]func(w *world){
		"dropped": func(w *world) { w.Plan.Drop = "b1" },
		"lost":    func(w *world) { w.at("b1").Down = ForgetCopyAfter },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, "a1", "a2", "b1", "c1", "d1")
			w.expect("a1:P b1:V c1:W")
			*w.at("a2") = Node{Name: "a2", Site: "a", Member: true, Full: true, HasCopy: true, CaughtUp: true}
			if _, err := w.Resolve(Request{Verb: DropCopyAt, Site: "b"}); err == nil {
				t.Error("an operator may drop the only copy away from the primary's site")
			}

			w.MaxCopies = 2
			lose(w)
			w.settle()
			if b1, c1, a2 := w.at("b1"), w.at("c1"), w.at("a2"); b1.Full || !c1.HasCopy || a2.Member || w.Plan != (Plan{}) {
				t.Errorf("the group is %q with plan %+v, after %q", w.shape(), w.Plan, w.steps)
			}
		})
	}
}

// withoutTheCatalog returns a group of which the catalog lists only a1 and b1, so that neither may lose its vote. b2 has a copy.
func withoutTheCatalog(t *testing.T) *world {
	w := newWorld(t, 1, "a1", "a2", "b1", "b2", "c1")
	w.expect("a1:P b1:V c1:W")
	*w.at("b2") = Node{Name: "b2", Site: "b", Member: true, Full: true, HasCopy: true, CaughtUp: true, Unrecorded: true}
	w.CatalogDown, w.at("c1").Unrecorded = true, true
	return w
}

func TestNoVoteGoesBesideOneThatMustStay(t *testing.T) {
	for name, want := range map[string]func(w *world){
		"a repair":             func(w *world) { w.at("b1").Down = ReplaceCopyAfter },
		"a drain":              func(w *world) { w.at("b1").Draining = true },
		"a move":               func(w *world) { w.Plan.Primary = "b2" },
		"a move that is late":  func(w *world) { w.Plan.Primary, w.TransfereeWaited = "b2", ArrangeFor },
		"a move within a site": func(w *world) { w.Plan = Plan{Add: "a2", Primary: "a2"} },
	} {
		t.Run(name, func(t *testing.T) {
			w := withoutTheCatalog(t)
			want(w)
			w.settle()
			if w.at("a2").Voter || w.at("b2").Voter {
				t.Fatalf("the group is %q, after %q", w.shape(), w.steps)
			}
			w.CatalogDown, w.at("c1").Unrecorded = false, false
			w.settle()
			if w.at("a2").Voter == w.at("b2").Voter || w.count(Node.isVoter) != 3 {
				t.Errorf("with the catalog back the group is %q, after %q", w.shape(), w.steps)
			}
		})
	}
}

// An earlier version has left the group so, or a leader without a copy, which gives a vote to any copy.
func TestASecondVoterAtASiteGivesWayToOneThatMustStay(t *testing.T) {
	for _, primary := range []id.Node{"a1", "b2"} {
		w := withoutTheCatalog(t)
		w.Primary, w.at("b2").Voter, w.at("b1").Full, w.at("b1").HasCopy = primary, true, false, false
		if w.Redundant() {
			t.Errorf("%q passes for redundant", w.shape())
		}
		w.settle()
		if w.at("b2").Voter || !w.at("b1").Voter {
			t.Errorf("the group is %q, after %q", w.shape(), w.steps)
		}
	}
}

// A handover may wait for minutes for a long write.
func TestAVotePassesWithinASiteOnlyWithTheHandover(t *testing.T) {
	w := newWorld(t, 1, "a1", "a2", "b1", "c1")
	w.expect("a1:P b1:V c1:W")
	*w.at("a2") = Node{Name: "a2", Site: "a", Member: true, Full: true, HasCopy: true, CaughtUp: true}
	w.Plan.Primary = "a2"
	if step := Next(w.Group); step.Action != HandOver || step.In != "a2" {
		t.Errorf("the first step is %+v", step)
	}
}

// To pass the vote within the site would need the catalog, and leave the group open to the site's loss for a moment.
func TestAMoveToASitePrefersTheCopyThatVotes(t *testing.T) {
	w := newWorld(t, 1, "a1", "b1", "b2", "c1")
	w.expect("a1:P b1:V c1:W")
	*w.at("b1") = Node{Name: "b1", Site: "b", Member: true, Full: true, HasCopy: true, CaughtUp: true}
	*w.at("b2") = Node{Name: "b2", Site: "b", Member: true, Full: true, HasCopy: true, CaughtUp: true, Voter: true}
	if plan, err := w.Resolve(Request{Verb: MovePrimary, Site: "b"}); err != nil || plan.Primary != "b2" {
		t.Errorf("got %+v, %v", plan, err)
	}
}

// The nearest copy is beside the primary, whose vote cannot pass until the catalog is back.
func TestAnUnfitPrimaryHandsOverWithoutTheCatalog(t *testing.T) {
	w := withoutTheCatalog(t)
	*w.at("a2") = Node{Name: "a2", Site: "a", Member: true, Full: true, HasCopy: true, CaughtUp: true, Unrecorded: true}
	w.at("a1").Draining, w.at("a1").Unfit = true, "it cannot run the app"
	w.settle()
	if w.Primary != "b1" {
		t.Errorf("the group is %q, after %q", w.shape(), w.steps)
	}
}
