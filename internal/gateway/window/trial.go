package window

// A fixed number of clients that retry at once look like an overload for as long as they are refused, though all of
// them would fit in a backlog. So an overload whose clients do not leave is put on trial now and then: nothing is
// refused for a moment, and if the queue stops growing, the overload is over.

import "time"

const (
	// A trial lasts for trialTime. The first comes after firstTrialGap, which doubles.
	trialTime, firstTrialGap = 500 * time.Millisecond, 2 * time.Second
	// There is none for patientAfter once two clients have left within leaverGap. One always does now and then.
	patientAfter, leaverGap = 20 * time.Second, 500 * time.Millisecond
)

type trial struct {
	isOn                bool
	dueAt, gap          time.Duration
	barredUntil, leftAt time.Duration
	halfWayLength       int
}

func (t *trial) noteLeaver(now time.Duration) {
	if t.leftAt > 0 && now-t.leftAt < leaverGap {
		t.barredUntil = now + patientAfter
	}
	t.leftAt = now
}

// isRefusing reports whether the excess is to be refused now.
func (w *Window) isRefusing() bool { return w.IsOverloaded() && !w.trial.isOn }

func (w *Window) advanceTrial(now time.Duration) {
	t, rate := &w.trial, max(w.limit.rate, w.demand.Best())
	switch {
	case !w.IsOverloaded() || now < t.barredUntil || w.flood.Exists(now):
		t.isOn, t.gap, t.dueAt = false, firstTrialGap, now+firstTrialGap
	case now < t.dueAt:
	case !t.isOn:
		t.isOn, t.dueAt, t.halfWayLength = true, now, w.Waiting()
	case now-t.dueAt < trialTime:
		if now-t.dueAt < trialTime/2 {
			t.halfWayLength = w.Waiting()
		}
	case float64(w.Waiting()-t.halfWayLength) < rate*trialTime.Seconds()/8:
		t.isOn = false
		w.demand.Acquit()
	default:
		t.isOn, t.gap = false, 2*max(t.gap, firstTrialGap)
		t.dueAt = now + t.gap
	}
}
