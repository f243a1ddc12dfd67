package lifecycle

// An app may doze before it sleeps: it is frozen, and keeps its memory, its mount and its primary. To everything else
// it is then only slow, so no promise rests on this. It is thawed before anything that needs it to run, which is a
// use of the service, any command, and the stop with which it sleeps in the end.

import (
	"cmp"
	"slices"
	"time"
)

// longestDoze spans a night.
const longestDoze = 12 * time.Hour

// These are commands too, and actions.
const (
	// Doze freezes the app. If it fails, the app runs, and sleeps instead.
	Doze Kind = "doze"
	// Thaw undoes it. If it fails, the primary is stopped.
	Thaw Kind = "thaw"
)

// doze is a Leader's part in this, for one primary.
type doze struct {
	isFrozen bool
	// hasDozed is set from the first Doze until the member wakes, and endsAt is valid meanwhile.
	hasDozed bool
	endsAt   time.Duration
}

// SetMayDoze reports whether the app may doze, as far as its spec and its node go.
func (l *Leader) SetMayDoze(may bool) { l.mayDoze = may }

// Dozing reports whether the app is frozen, and is to stay so.
func (l *Leader) Dozing(now time.Duration) bool { return l.isFrozen && !l.mustThaw(now) }

// EndDoze has an app that dozes sleep instead.
func (l *Leader) EndDoze() { l.endsAt = 0 }

func (l *Leader) prefersDoze(now time.Duration) bool {
	return l.mayDoze && (!l.hasDozed || now < l.endsAt)
}

func (l *Leader) mustThaw(now time.Duration) bool {
	hasWoken := !l.hasDozed
	return hasWoken || len(l.queue) > 0 || !l.prefersDoze(now)
}

// rest returns the command for an app that runs, and is not needed.
func (l *Leader) rest(now time.Duration) Kind {
	if !l.prefersDoze(now) {
		return Sleep
	}
	if !l.hasDozed {
		l.hasDozed, l.endsAt = true, now+longestDoze
	}
	return Doze
}

func (l *Leader) dozeDone(kind Kind, err error) {
	l.isFrozen = kind == Doze && err == nil && l.primary == serving
	if err != nil && kind == Doze {
		l.EndDoze()
	} else if err != nil {
		l.PrimaryFailed()
	}
	l.Finish(l.current, err)
}

// SetDozing says whether the member's app dozes, which keeps its copy open.
func (m *Member) SetDozing(dozing bool) { m.dozing = dozing }

// dozersShare is the part of a node's memory, one in so many, that dozing apps may hold, and must leave free.
const dozersShare = 4

// Dozer is an app that dozes.
type Dozer struct {
	Since time.Duration
	Bytes int64
	// End has it sleep.
	End func()
}

// Room is what a node has for dozing apps. A MemoryBytes of zero means any amount.
type Room struct {
	MemoryBytes, FreeBytes int64
	Apps                   int
}

// Excess returns those that must sleep for the rest to fit: the ones that have dozed for longest.
func (r Room) Excess(dozers []Dozer) []Dozer {
	var heldBytes int64
	for _, d := range dozers {
		heldBytes += d.Bytes
	}
	share := r.MemoryBytes / dozersShare
	leftBytes, leftApps := min(share, heldBytes+r.FreeBytes-share), r.Apps
	slices.SortFunc(dozers, func(a, b Dozer) int { return cmp.Compare(b.Since, a.Since) })
	return slices.DeleteFunc(dozers, func(d Dozer) (fits bool) {
		fits = leftApps > 0 && (r.MemoryBytes == 0 || d.Bytes <= leftBytes)
		if fits {
			leftBytes, leftApps = leftBytes-d.Bytes, leftApps-1
		}
		return fits
	})
}
