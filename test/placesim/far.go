package placesim

// What placement alone does to the main job's score, in a [HostedDay].

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/test/days"
)

const (
	// farBy is the seconds beyond its floor from which a read is far.
	farBy = 0.01
	// faultGrace is the time after a fault that the score leaves to the failover target.
	faultGrace = 5 * time.Second
)

// FarReads counts each continent's reads that a copy may serve, and those for which none was near.
// FarLater leaves out the day's first minute, in which a new service has no copies overseas.
type FarReads struct{ All, Far, FarLater [3]float64 }

// WorstShares are those of the continents with the most. Over 0.01, far reads are that continent's p99.
func (r FarReads) WorstShares() (far, farLater float64) {
	for continent, all := range r.All {
		far, farLater = max(far, r.Far[continent]/max(all, 1)), max(farLater, r.FarLater[continent]/max(all, 1))
	}
	return far, farLater
}

// servesReads allows for a partial copy, which real ones open after 4 s at 1 GiB, and after 9 s at 8.
func (h *hosted) servesReads(m *machine) bool {
	const opensAfter, openShare = 3 * time.Second, 16
	untilWhole := h.service.copyTime() - h.service.copyTime()/openShare - opensAfter
	return h.up(m) && m.kind == driver.Full && h.at >= m.wholeAt-max(untilWhole, 0)
}

// noteReads takes a second's reads from a site.
func (h *hosted) noteReads(site int, reads float64) {
	inGrace := func(o Outage) bool { return h.at >= o.At && h.at < o.At+faultGrace }
	if slices.ContainsFunc(h.Outages, inGrace) {
		return
	}
	rtt, name, floor := h.World.RTT[site], h.World.Sites[site].Continent, 0.0
	for _, neighbour := range h.World.On(name) {
		floor = max(floor, rtt[neighbour])
	}
	floor = min(floor, rtt[h.primary.site])
	continent := slices.Index(days.Continents, name)
	h.outcome.Reads.All[continent] += reads
	if !slices.ContainsFunc(h.machines, func(m *machine) bool { return h.servesReads(m) && rtt[m.site] <= floor+farBy }) {
		h.outcome.Reads.Far[continent] += reads
		if h.at > time.Minute {
			h.outcome.Reads.FarLater[continent] += reads
		}
	}
}

// Calm returns a day on hosts that withhold nothing, with the main job's two faults.
func Calm(day days.Day) HostedDay {
	third := (day.Length / 3).Round(time.Second)
	return HostedDay{
		Day: day, Withholds: func(int, time.Duration) float64 { return 0 },
		Outages: []Outage{{At: third, For: day.Length}, {At: 2 * third, For: 20 * time.Second}},
	}
}
