package placesim

// What noisy hosts and moves cost in a [HostedDay], in seconds. All of it is fitted to one day on real machines,
// and shares nothing with the nodes' own estimates. See journal/fleeing.md.

import (
	"math"
	"sort"
	"time"
)

// delay is what a machine adds to each message, on average.
func (m *machine) delay() float64 { return 0.0135 * m.withheld / (1 - m.withheld) }

// peakRate is the real day's, in requests a second.
const peakRate = 5700

// primaryDelay is what it adds to each request, if it is the primary and they come at that rate.
func (m *machine) primaryDelay(rate float64) float64 {
	return 0.047 * rate / peakRate * m.withheld / ((1 - m.withheld) * (1 - m.withheld))
}

// backlog is what a move adds to each request for a while after its stop.
type backlog struct {
	delay float64
	until time.Duration
}

// backlogOf grows with the requests a second, and with the trouble of both machines.
func backlogOf(from, to *machine, rate float64, now time.Duration) backlog {
	const atPeak, lasts = 0.035, 10 * time.Second
	load := rate / peakRate
	return backlog{atPeak*load*load + from.primaryDelay(rate) + to.primaryDelay(rate), now + lasts}
}

func (b backlog) at(now time.Duration) float64 {
	if now > b.until {
		return 0
	}
	return b.delay
}

// tail has what writes waited beyond network time, second by second. Within a second, waits are exponential.
type tail []tailSecond

type tailSecond struct{ writes, p99 float64 }

// add takes the mean delays from three causes.
func (t *tail) add(writes, primary, voter, backlog float64) {
	const calm = 0.027
	*t = append(*t, tailSecond{writes, calm + 7.5*primary + 3*voter + 15*backlog})
}

// p99 is that of all the writes, to the millisecond.
func (t tail) p99() time.Duration {
	const longestMillis = 60_000
	return time.Millisecond * time.Duration(sort.Search(longestMillis, func(millis int) bool {
		var all, longer float64
		for _, second := range t {
			all += second.writes
			longer += second.writes * math.Pow(0.01, float64(millis)/1000/second.p99)
		}
		return longer <= all/100
	}))
}
