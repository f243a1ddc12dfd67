package exchange

import "time"

// A queued write's date is an age of the ledger, and ages repeat when a group goes back to an earlier state. So a date
// also names a milestone, by which a ledger tells whether the date is of its own history (I13). The name is the date's
// last seven digits, so whatever stores or sends a date carries it, in any version.

// DateNames is how many names there are, and the most by which naming a date can make it earlier.
const DateNames = 10 * time.Millisecond

// SameName reports whether two dates name the same milestone.
func SameName(a, b time.Duration) bool { return (a-b)%DateNames == 0 }

// NamedLike returns the latest date that has the name of like and is not after age, or zero if there is none.
func NamedLike(age, like time.Duration) time.Duration {
	return max(age-((age-like)%DateNames+DateNames)%DateNames, 0)
}

// OnlyByName returns the [Request.AcceptedAt] for a date that must count for nothing unless the ledger has the milestone
// that it names. It is negative, so a ledger that has no milestones finds it too late.
func OnlyByName(date time.Duration) time.Duration { return -date }
