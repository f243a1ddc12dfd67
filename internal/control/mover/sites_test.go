package mover

import "testing"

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
