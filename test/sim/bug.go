package sim

import "time"

// Bug is a mistake that a simulated node can be told to make, to show that the
// checks would find it.
type Bug int

// The bugs, each with the promise that it breaks.
const (
	NoBug                Bug = iota
	AnswersEarly             // I2: answers leave when their cut is sealed
	SkipsConfirm             // I2: a read that found nothing to cut asks for no lease
	ForgetsRunningWrites     // I3: a cut lists only the writes that have finished
	IgnoresLedger            // at most once: a retry runs again
	CommitsEarly             // I4: a checkpoint takes in cuts that are only sealed
	SkipsBarrier             // I6: a restarted primary does not wait out its proposals
	SkipsSyncs               // I7: entries are acknowledged before they are durable
	SkipsCheckpoints         // I7: checkpoints are reported and not made
	DriftsTooFar             // I9: clocks run at half speed, or at double
	SkipsInquiries           // I8: members that have all restarted ask nobody whether the group has moved
)

// provoke adds the circumstances in which a bug shows, if they are otherwise so
// rare that finding it would take hundreds of seeds.
func (w *world) provoke() {
	switch w.Bug {
	case SkipsConfirm, DriftsTooFar:
		w.every(time.Second, func() {
			if leader := w.leader(); leader != nil && w.storm {
				w.suspect(leader)
			}
		})
	case SkipsCheckpoints:
		w.every(200*time.Millisecond, w.checker.drill)
	}
}
