package queue

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Live requests keep a standing queue at the primary, which never refuses any.
func TestWritesDoNotExpireForYieldingToLiveRequests(t *testing.T) {
	yieldToLiveRequests(t, 200*time.Millisecond)
	yieldToLiveRequests(t, time.Second) // as a gateway reports while it refuses live writes
}

func yieldToLiveRequests(t *testing.T, reportedWait time.Duration) {
	const lifetime, standingWait, perWait = 10 * time.Minute, 200 * time.Millisecond, 10
	s, holders := newSchedule("a"), []id.Node{"a"}
	var mostYielded time.Duration
	for now := time.Duration(0); now < 2*lifetime; now += standingWait {
		for range perWait {
			s.add(&entry{released: true, status: status{
				state: Waiting, holders: holders, origin: origin{lifetime: lifetime}, since: now,
			}})
		}
		var sent []*entry
		for e := s.next(now); e != nil; e = s.next(now) {
			sent, mostYielded = append(sent, e), max(mostYielded, now-e.since)
		}
		for _, e := range sent {
			e.gone = true
			s.finished(e, now, now+standingWait, reportedWait, false)
		}
	}
	if mostYielded < time.Minute || mostYielded > lifetime/4 {
		t.Errorf("writes that can wait for %v have yielded for up to %v", lifetime, mostYielded)
	}
}
