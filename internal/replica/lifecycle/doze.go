package lifecycle

// A service that has fallen asleep may doze: its app is started again at once, but with no primary. So nothing that the
// app writes is cut, and nothing that it sends leaves. The next primary takes it over, and is spared the start. To end
// a doze is to kill the app and drop its writes, which leaves the service just as it fell asleep. So no promise rests
// on this, no command waits for it, and no barrier follows it. See journal/dozing.md.

import (
	"cmp"
	"slices"
	"time"
)

// longestDoze spans a night.
const longestDoze = 12 * time.Hour

// These are a Leader's actions while it has no primary.
const (
	// Doze starts the app, and does not wait until it is healthy. If it fails, it must leave the copy as EndDoze would.
	// It should give up once [Leader.WantsDoze] is false.
	Doze Kind = "doze"
	// EndDoze kills that app, and takes the copy back to its committed version.
	EndDoze Kind = "end doze"
)

type dozePhase int

const (
	notDozing dozePhase = iota
	dozeIsDue
	dozingOff // a Doze is outstanding
	dozing
	endingDoze // an EndDoze is outstanding
)

// doze is a Leader's part in this.
type doze struct {
	phase  dozePhase
	endsAt time.Duration
}

// SetMayDoze reports whether a doze is to follow the next sleep.
func (l *Leader) SetMayDoze(may bool) { l.mayDoze = may }

// Dozing reports whether the copy has an app with no primary, or is about to.
func (l *Leader) Dozing() bool { return l.phase != notDozing }

// WantsDoze reports whether a Doze that is outstanding is still of use.
func (l *Leader) WantsDoze() bool { return !l.awake && !l.finished }

// StopDozing has the service merely sleep.
func (l *Leader) StopDozing() { l.endsAt = 0 }

// nextForDoze returns no action once the primary may start, which then takes over any app that dozes.
func (l *Leader) nextForDoze(now time.Duration) (_ Action, blocksPrimary bool) {
	isOver := l.finished || now >= l.endsAt
	switch {
	case l.phase == dozeIsDue && (isOver || l.awake):
		l.phase = notDozing
	case l.phase == dozeIsDue:
		l.phase = dozingOff
		return Action{Kind: Doze}, true
	case l.phase == dozing && isOver:
		l.phase = endingDoze
		return Action{Kind: EndDoze}, true
	}
	return Action{}, l.phase == dozingOff || l.phase == endingDoze
}

func (l *Leader) dozeDone(kind Kind, err error) {
	l.phase = notDozing
	if kind == Doze && err == nil {
		l.phase = dozing
	}
}

// SetDozing says whether the member's app dozes, which keeps its copy open.
func (m *Member) SetDozing(dozing bool) { m.dozing = dozing }

const (
	// dozersShare is the part of a node's memory, one in so many, that dozing apps may hold, and must leave free.
	dozersShare = 4
	// mostWakes bounds what a service's past counts for.
	mostWakes = 8
	// leastIdle keeps an app that has only just begun to doze from outranking all others.
	leastIdle = 5 * time.Minute
)

// Dozer is an app that dozes, or would.
type Dozer struct {
	// Start is the wait that it saves its next client.
	Start time.Duration
	// Idle is for how long it has dozed, and Wakes how often its service has been woken at this node.
	Idle  time.Duration
	Wakes int
	// Bytes and CPUs are what it takes.
	Bytes int64
	CPUs  float64
	// End stops it.
	End func()
}

// Room is what a node has for dozing apps. A MemoryBytes of zero means any amount.
type Room struct {
	MemoryBytes, FreeBytes int64
	CPUs                   float64
	Apps                   int
}

// worth is the wait that a dozer can be expected to save, for the largest part that it takes of any kind of room.
func (r Room) worth(d Dozer) float64 {
	part := max(1/float64(r.Apps), d.CPUs/r.CPUs)
	if r.MemoryBytes > 0 {
		part = max(part, float64(d.Bytes*dozersShare)/float64(r.MemoryBytes))
	}
	likelihood := float64(1+min(d.Wakes, mostWakes)) / (leastIdle + d.Idle).Seconds()
	return d.Start.Seconds() * likelihood / part
}

// Excess returns those that must be stopped for the rest to fit: the ones that are quickest to start again, are least
// likely to be wanted, and take the most.
func (r Room) Excess(dozers []Dozer) []Dozer {
	var heldBytes int64
	for _, d := range dozers {
		heldBytes += d.Bytes
	}
	share := r.MemoryBytes / dozersShare
	leftBytes, leftCPUs, leftApps := min(share, heldBytes+r.FreeBytes-share), r.CPUs, r.Apps
	dozers = slices.Clone(dozers)
	slices.SortStableFunc(dozers, func(a, b Dozer) int { return cmp.Compare(r.worth(b), r.worth(a)) })
	return slices.DeleteFunc(dozers, func(d Dozer) (fits bool) {
		fits = leftApps > 0 && d.CPUs <= leftCPUs && (r.MemoryBytes == 0 || d.Bytes <= leftBytes)
		if fits {
			leftBytes, leftCPUs, leftApps = leftBytes-d.Bytes, leftCPUs-d.CPUs, leftApps-1
		}
		return fits
	})
}

// Admits reports whether an app would be kept, if it began to doze beside some others.
func (r Room) Admits(dozers []Dozer, newcomer Dozer) (isKept bool) {
	isKept, r.FreeBytes = true, r.FreeBytes-newcomer.Bytes
	others := slices.Clone(dozers)
	for i := range others {
		others[i].End = func() {}
	}
	newcomer.End = func() { isKept = false }
	for _, d := range r.Excess(append(others, newcomer)) {
		d.End()
	}
	return isKept
}
