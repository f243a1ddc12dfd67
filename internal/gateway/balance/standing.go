package balance

import (
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// MinRest and MaxRest bound how long a member is spared the reads that it could not answer.
	// A copy that is behind or starting soon catches up. A witness never answers.
	MinRest = 100 * time.Millisecond
	MaxRest = 4 * time.Second
	// forgivenAfter is how many answers in a row bring a member's next rest back to MinRest.
	forgivenAfter = 50
	// provenFor is shorter than the time after which an unused reader stops.
	provenFor = 30 * time.Second
)

// Lapse is why a member could not answer a read.
type Lapse struct {
	// Passing says that the member expects to answer soon.
	Passing bool
	// If Behind is set, the member can still answer reads up to Reached.
	Behind  bool
	Reached id.Version
}

// standing remembers that a member could not answer a read, so that others do not pay for the same trip.
type standing struct {
	lapsed bool
	lapse  Lapse
	// onTrial is set while a read is on its way to see whether that has changed.
	onTrial bool
	triedAt time.Duration
	// rest doubles with each lapse, until the member is forgiven.
	rest time.Duration
	// streak counts the answers since the last lapse. The latest was at answeredAt.
	streak     int
	answeredAt time.Duration
}

// Lapsed notes that the member could not answer a read.
func (s *standing) Lapsed(now time.Duration, lapse Lapse) {
	// The reads that were in flight together count once.
	if !s.lapsed || s.onTrial {
		s.rest = min(max(2*s.rest, MinRest), MaxRest)
	}
	s.lapsed, s.onTrial, s.lapse, s.triedAt, s.streak = true, false, lapse, now, 0
}

// Served notes that the member answered a read that had that need, and showed that version.
func (s *standing) Served(now time.Duration, need consistency.Need, shown id.Version) {
	if s.doubts(need) {
		s.lapsed = false
	}
	s.onTrial = s.onTrial && s.lapsed
	s.lapse.Reached, s.answeredAt = max(s.lapse.Reached, shown), now
	s.streak++
	if s.streak >= forgivenAfter && !s.lapsed {
		s.rest = 0
	}
}

// Try must be called for a copy that has been chosen. It reports whether the read is a trial: one that the copy may
// well refuse, and that goes alone to find out. A linearizable read that is refused pays for a second trip to the
// primary, so for such a read a copy must also have answered lately.
func (s *standing) Try(now time.Duration, need consistency.Need) (isTrial bool) {
	unproven := s.streak == 0 || now-s.answeredAt >= provenFor
	if isTrial = s.doubts(need) || need.Linearizable && unproven; isTrial {
		s.onTrial, s.triedAt = true, now
	}
	return isTrial
}

func (s *standing) doubts(need consistency.Need) bool {
	return s.lapsed && (!s.lapse.Behind || !need.MetBy(s.lapse.Reached, consistency.Unconfirmed))
}

func (s *standing) rests(now time.Duration, read Read) bool {
	switch since := now - s.triedAt; {
	case read.Need.Linearizable && s.onTrial:
		return since < MaxRest // or until that trial has ended
	case !s.doubts(read.Need), s.lapse.Behind && read.Patient:
		return false
	case read.NoPrimary, s.lapse.Passing && !read.Need.Linearizable:
		return since < MinRest
	default:
		return since < s.rest
	}
}
