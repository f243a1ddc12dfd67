package sim

import "time"

// Bug is a mistake that a simulated node can be told to make, to show that the
// checks would find it. Bugs in the code that ships are planted by planted_test.go.
type Bug int

// The bugs, each with the promise that it breaks.
const (
	NoBug            Bug = iota
	CommitsEarly         // I4: a checkpoint takes in cuts that are only sealed
	SkipsSyncs           // I7: entries are acknowledged before they are durable
	SkipsCheckpoints     // I7: checkpoints are reported and not made
	DriftsTooFar         // I9: clocks run at half speed, or at double
	SkipsInquiries       // I8: members that have all restarted ask nobody whether the group has moved
	CountsNoNodes        // I8: they go by the catalog, however few nodes have answered
)

// provoke adds the circumstances in which a bug shows, if they are otherwise so
// rare that finding it would take hundreds of seeds.
func (w *world) provoke() {
	switch {
	case w.Suspicious:
		w.every(time.Second, func() {
			if leader := w.leader(); leader != nil && w.storm {
				w.suspect(leader)
			}
		})
	case w.Bug == CountsNoNodes:
		w.every(time.Second, func() {
			if w.storm {
				w.restoreCatalog(nil)
			}
		})
		// A former member that is alone hears of nothing later, and has too few answers.
		w.every(100*time.Millisecond, func() {
			for _, n := range w.nodes {
				if !w.storm || !w.isFormer(n) {
					continue
				}
				for _, other := range w.nodes {
					if w.f == 0 || !w.isFormer(other) {
						w.cut(n, other, 200*time.Millisecond)
					}
				}
			}
		})
	case w.Bug == SkipsCheckpoints:
		w.every(200*time.Millisecond, w.checker.drill)
	}
}
