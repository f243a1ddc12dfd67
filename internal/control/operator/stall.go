package operator

import (
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/spec"
)

// Stall tells when a command should stop waiting. Work that starts over is no progress until it has passed where it was.
type Stall struct {
	// Patience is how long the command may go without progress.
	Patience time.Duration
	since    time.Time
	furthest map[Progress]int64 // by phase and node
}

// NewStall begins the wait.
func NewStall(patience time.Duration) *Stall {
	return &Stall{Patience: patience, since: time.Now(), furthest: map[Progress]int64{}}
}

// Advances reports whether p is progress.
func (s *Stall) Advances(p Progress) bool {
	key := Progress{Phase: p.Phase, Node: p.Node}
	if done, seen := s.furthest[key]; seen && p.Done <= done {
		return false
	}
	s.furthest[key], s.since = p.Done, time.Now()
	return true
}

// Heed takes in what no [Progress] shows: that a copy's bytes arrive, or that it waits for those of other services.
// It reports whether one does wait.
func (s *Stall) Heed(reports *status.Reports) (isQueued bool) {
	for node, r := range reports.Reports {
		if isQueued = isQueued || r.AwaitsPermit; r.ReceivedBytes > 0 {
			s.Advances(Progress{Phase: "receiving", Node: node, Done: r.ReceivedBytes})
		}
	}
	if isQueued {
		s.since = time.Now()
	}
	return isQueued
}

// Over reports whether the patience has run out.
func (s *Stall) Over() bool { return time.Since(s.since) > s.Patience }

// PatienceFor allows for a service's slowest drain, stop and start, and for a wait behind other services' copies.
func PatienceFor(s spec.Spec) time.Duration {
	return s.Limits.RequestTimeout + s.StopTime() + s.Limits.StartTimeout + 10*time.Minute
}
