package operator

import (
	"time"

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

// Excuse counts the time so far as a wait in a queue, which is no stall.
func (s *Stall) Excuse() { s.since = time.Now() }

// Over reports whether the patience has run out.
func (s *Stall) Over() bool { return time.Since(s.since) > s.Patience }

// PatienceFor allows for a service's slowest drain, stop and start, and for a wait behind other services' copies.
func PatienceFor(s spec.Spec) time.Duration {
	return s.Limits.RequestTimeout + s.StopTime() + s.Limits.StartTimeout + 10*time.Minute
}
