package placement

import (
	"slices"
	"time"
)

// delaysKept is how many seconds of reports a move's cost is worked out from.
const delaysKept = 64

// delays is the last minute of what requests have waited beyond their trip to the primary.
type delays struct {
	seconds []delaySecond // a ring, made at the first report
}

type delaySecond struct {
	unix                   int64
	requests, trips, delay float32
}

func (d *delays) add(now time.Time, count Count) {
	if d.seconds == nil {
		d.seconds = make([]delaySecond, delaysKept)
	}
	second := &d.seconds[uint64(now.Unix())%delaysKept]
	if second.unix != now.Unix() {
		*second = delaySecond{unix: now.Unix()}
	}
	second.requests += float32(count.Total())
	second.trips += float32(count.trips())
	second.delay += float32(count.Delay)
}

// added returns the seconds that requests have waited since from beyond what they do in the
// median second, for each request a second that needed the primary. It takes enough of those to know.
func (d *delays) added(from, now time.Time) (cost float64, known bool) {
	var usual []float32
	var sum delaySecond
	for _, second := range d.seconds {
		if second.requests > 0 && now.Unix()-second.unix < delaysKept {
			usual = append(usual, second.delay/second.requests)
		}
		if second.unix >= from.Unix() {
			sum = delaySecond{0, sum.requests + second.requests, sum.trips + second.trips, sum.delay + second.delay}
		}
	}
	span := now.Sub(from).Seconds()
	if sum.trips < enoughRequests || span >= delaysKept {
		return 0, false
	}
	slices.Sort(usual)
	return float64((sum.delay-usual[len(usual)/2]*sum.requests)/sum.trips) * span, true
}
