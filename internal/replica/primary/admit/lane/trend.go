package lane

import "time"

const (
	// The queue is measured at this interval, or once the app has been given leastSamples
	// more requests if that takes longer. So a time in which the app stands still is one measurement.
	interval     = 100 * time.Millisecond
	leastSamples = 6
	// overloadGrowth is by how many intervals' work a queue must grow to be an overload.
	overloadGrowth = 5
	// leastDrain is the share of the app's work that must go towards shortening a backlog.
	leastDrain = 0.05
	// warmUp is how long an app that has just started may be slower than its load.
	warmUp = 4 * time.Second
	// A queue that its clients keep leaving does not grow, however far behind the app is. It is an overload
	// once twice as many have left as were served in this many seconds in a row, which is longer than a failover lasts.
	abandonedSeconds = 4
)

// trend tells an overload from a backlog, by adding up how much the queue grows while the app works.
type trend struct {
	overloaded bool
	// growth is in intervals' worth of the app's work. Overload begins at overloadGrowth and ends at zero.
	growth       float64
	excusedUntil time.Duration
	// usualServed is a moving average of the requests that are served in an interval. Without it, what a queue gains
	// in a slow interval would count for more than the same number that it loses in a quick one.
	usualServed float64

	// The present interval.
	began                   time.Duration
	length, served, refused int
	emptied                 bool

	abandonment abandonment
}

// abandonment compares, second by second, the requests that leave the queue with those that are served.
type abandonment struct {
	began        time.Duration
	left, served int
	seconds      int // in a row, in which far more left
}

// prevails ends the present second if it is time, and then reports whether clients have been giving up for too long.
func (a *abandonment) prevails(now time.Duration) bool {
	if now-a.began < time.Second {
		return false
	}
	a.seconds++
	if a.left < max(2*a.served, leastSamples) || now-a.began > 2*time.Second {
		a.seconds = 0
	}
	a.began, a.left, a.served = now, 0, 0
	return a.seconds >= abandonedSeconds
}

// update ends the present interval if it is time. excused says that the queue is not the app's fault.
// passing says that its growth is likely to end in time, so that no overload begins.
func (t *trend) update(now time.Duration, length int, excused, passing bool) {
	keptUp := (t.emptied || length == 0) && t.refused == 0
	switch elapsed := now - t.began; {
	case t.abandonment.prevails(now) && now >= t.excusedUntil:
		t.growth, passing = overloadGrowth, false
	case elapsed < interval, t.overloaded && t.served < leastSamples && elapsed < 10*interval:
		return
	case keptUp:
		t.growth -= float64(elapsed) / float64(2*interval)
	case t.served < leastSamples && length > 0:
		return
	case !excused && now >= t.excusedUntil:
		// A burst of any size counts as one interval, since it too is only a backlog.
		t.growth += min(float64(length-t.length+t.refused)/max(float64(t.served), t.usualServed, 1)+leastDrain, 1)
	}
	t.usualServed += (float64(t.served) - t.usualServed) / leastSamples
	t.growth = min(max(t.growth, 0), overloadGrowth)
	t.overloaded = t.growth == overloadGrowth && !passing || t.overloaded && t.growth > 0
	t.began, t.length, t.served, t.refused, t.emptied = now, length, 0, 0, false
}

func (t *trend) excuse(now time.Duration) {
	t.overloaded, t.growth, t.excusedUntil = false, 0, now+warmUp
}
