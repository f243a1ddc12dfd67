package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// streamPrice is about how long the client of a stream takes to connect again, in seconds.
	streamPrice = 1.0
	// slowRestart is the time to stop and start from which an app is not restarted for one client's sake.
	slowRestart = 2 * time.Second
	// oneClient is the most waiting, in seconds each second, that a move can save a client
	// who sends one request at a time.
	oneClient = 1.0
	// A smaller gain earns such a restart once it has added up to enough, beyond the move's price. That grows as the
	// square of the restart, and is mostHardship seconds from longRestart on.
	mostHardship, longRestart = 300.0, 30 * time.Second
	// To close those clients' own streams counts as streamRestart more.
	streamRestart = 3 * time.Second
)

// Restart is what has been measured of the app that a move would restart.
type Restart struct {
	// Start and Stop are how long its last took. Hidden is how much of a start can be made beforehand.
	Start, Stop, Hidden time.Duration
	// Streams counts those that are open at the primary, and Queued the requests that wait there.
	Streams, Queued int
	// RunsJob is set while a command or a scheduled job is running. A move would kill it, and nothing runs it again.
	RunsJob bool
	// StreamsWrite is set while a write has streamed its response for longer than the request timeout.
	StreamsWrite bool
	// ReadsLong is set during a download, and while a long poll is too old to be run again elsewhere.
	ReadsLong bool
	// WritesLong is set while a write streams its response, or looks like a long poll.
	WritesLong bool
	// CPUs is how many processors it has lately kept busy.
	CPUs float64
}

// price returns the seconds of waiting that a move adds, while so many requests a second need the
// primary. moveCost is [Memory.MoveCost]. Only a busy service's moves can be measured, and only
// afterwards, so the app's own pause sets the least that one is taken to cost.
func (r Restart) price(moveCost, trips float64) float64 {
	pause := (r.Stop + max(r.Start-r.Hidden, 0)).Seconds()
	arrivals := trips * max(cmp.Or(moveCost, assumedMoveCost), pause*pause/2)
	return movePrice + arrivals + float64(r.Queued)*pause + float64(r.Streams)*(streamPrice+pause)
}

// whyNotFor says why the app is not restarted for a gain, or is empty if it may be.
func (s *survey) whyNotFor(gain float64) string {
	isOrdered := math.IsInf(gain, 1)
	switch {
	case s.RunsJob:
		return "a command or a scheduled job is running"
	case s.StreamsWrite && !isOrdered: // Any client can keep one open, so it must not defeat a pin.
		return "a write is streaming its response"
	case s.ReadsLong && !isOrdered:
		return "a download or an old long poll would be broken off"
	}
	return s.whyTooFew(gain)
}

// whyTooFew is empty unless a gain is too small for what the restart loses. Waits do not show all that is lost with
// a stream, or with a slow app's memory.
func (s *survey) whyTooFew(gain float64) string {
	switch {
	case gain > oneClient:
	case s.Streams > s.visitorsStreams:
		return "too few clients would gain to close the open streams"
	case s.Streams > 0 && !s.hardshipLasts:
		return "too few clients would gain to close their own streams, unless they stay"
	case s.Start+s.Stop >= slowRestart && !s.hardshipLasts:
		return "too few clients would gain to restart an app that is slow to start or stop, unless they stay"
	}
	return ""
}

// hardship is the waiting that earns a restart for a few clients. They hardly notice a short one.
func (r Restart) hardship() float64 {
	restart := r.Start + r.Stop
	if r.Streams > 0 {
		restart += streamRestart
	}
	share := min(restart.Seconds()/longRestart.Seconds(), 1)
	return mostHardship * share * share
}

// countVisitorsStreams counts those that were lately open in a far region which sends nearly all requests.
// Demand does not show what a stream carries, so any other may belong to somebody who would lose by a move.
func (s *survey) countVisitorsStreams(present *model) (count int) {
	const nearlyAll, lately = 0.9, time.Minute
	for _, reported := range s.History.sites {
		site, known := s.Network.index[reported.site]
		isFar := known && s.Network.rtt[s.primary][site] > regionRTT
		if isFar && reported.streams > 0 && s.Now.Sub(reported.at) < lately && present.share(site) >= nearlyAll {
			count += reported.streams
		}
	}
	return count
}

// noteHardship finds out whether the primary would move to the best site, if that had a copy.
// If it would not, no copy may be made for the sake of that move.
func (p *Planner) noteHardship(s *survey, present *model) {
	gains := make([]float64, len(s.holder))
	for site := range gains {
		if s.holder[site] != nil || s.vacancy[site] != nil {
			gains[site] = present.primary[s.primary] - present.primary[site]
		}
	}
	p.hardships = p.hardships.renew(s, gains, minTripSaving*present.total.trips())
	enough := s.hardship() + s.price(p.Memory.MoveCost, present.total.trips())
	for _, w := range p.hardships {
		s.hardshipLasts = s.hardshipLasts || w.saved >= enough
	}
	s.visitorsStreams = s.countVisitorsStreams(present)
	// A busy service is free to move as soon as its demand does.
	mostGain := present.total.trips() * slices.Max(s.Network.rtt[s.primary])
	s.primaryStays = s.pin < 0 && s.whyTooFew(mostGain) != ""
}

// wouldStarve reports whether a node lacks the processors for the primary,
// and has fewer idle than the one that runs it now.
func (r Restart) wouldStarve(to, from *Node) bool {
	// Driftwell takes about as much again as the app. A difference within the margin is noise.
	const withDriftwell, margin = 2, 1
	return to.Free.CPUs+margin < min(withDriftwell*r.CPUs, from.Free.CPUs)
}
