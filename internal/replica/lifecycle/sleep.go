package lifecycle

// A member falls asleep when its service has gone unused for as long as the spec
// says. It then stops its app, suspends its copy, and keeps only its place in the
// group, which needs neither messages nor timers. Each member decides for itself,
// and no promise rests on the decision: to the app it is a stop with nothing
// left to commit, and the group does not notice it.

import "time"

const (
	// suspendAfterTicks is how long a sleeping member's copy stays open after it was last
	// needed. It covers the gaps between the steps of a repair or of an operator's command.
	suspendAfterTicks = 4
	// crowdedSuspendAfterTicks takes its place while others wait for the copy's memory.
	crowdedSuspendAfterTicks = 2
	// busynessMemoryTicks is roughly how long a use counts towards [Member.Busyness].
	busynessMemoryTicks = 8
	// wakingTicks is for how long a member counts as having just woken.
	wakingTicks = 3
	// briefSleepAfter takes the place of a longer `sleep` for a member that only a job or a sweep has woken.
	briefSleepAfter = 10 * time.Second
)

// Need says why a copy is held open.
type Need int

const (
	// Request is a client's. It also keeps the member awake.
	Request Need = iota
	// Operation is other work that somebody is waiting for.
	Operation
	// Background work lets the copy wait for its turn to be opened. When a node starts
	// or a site is lost, many members have such work at once.
	Background
	// Inspection does not count as a use of the copy, which is suspended again straight after it.
	Inspection
)

// activity is how much a service is used.
type activity struct {
	awake   bool
	engaged int
	// brief is set while only [Member.EngageBriefly] has engaged the member since it woke.
	brief bool
	// working is set while the member's app is in the middle of a job.
	working bool
	dozing  bool
	// crowded is set while other sleepers wait for the memory of this one's copy.
	crowded bool
	// uses counts since the last tick, and earlierUses before it, fading.
	uses, earlierUses int64
	usedAt            time.Duration
	awakeTicks        int

	holds, urgentHolds int
	idleTicks          int
}

// Awake reports whether the service is in use.
func (m *Member) Awake() bool { return m.awake }

// HasJustWoken reports whether the member was asleep a moment ago.
func (m *Member) HasJustWoken() bool { return m.awakeTicks < wakingTicks }

// Use counts signs that the service is in use, and wakes the member.
func (m *Member) Use(count int64) { m.awake, m.uses, m.idleTicks = true, m.uses+count, 0 }

// Lull puts a member to sleep at once, unless it is engaged or busy. The next use wakes it.
func (m *Member) Lull() {
	const busyFrom = 5
	if m.engaged == 0 && UsesPerTick(m.Busyness()) < busyFrom {
		m.awake, m.brief, m.uses = false, false, 0
	}
}

// Engage wakes the member, and keeps it awake until Disengage is called.
func (m *Member) Engage() { m.engaged++; m.brief = false; m.Use(1) }

// EngageBriefly is Engage, but a member that it wakes goes back to sleep soon, unless something else engages it.
// Otherwise all the services whose jobs name one minute would be awake together.
func (m *Member) EngageBriefly() {
	brief := m.brief || !m.awake
	m.Engage()
	m.brief = brief
}

// Disengage undoes one Engage.
func (m *Member) Disengage() { m.engaged-- }

// Busyness ranks members that wait for the same thing. It is zero for one that sleeps.
func (m *Member) Busyness() int64 {
	if !m.awake {
		return 0
	}
	return 1 + m.uses + m.earlierUses
}

// UsesPerTick returns the steady rate of use that gives a [Member.Busyness].
func UsesPerTick(busyness int64) int64 { return busyness / busynessMemoryTicks }

// Alert reports that the group may need its leader's attention. It opens a sleeping leader's copy for a while.
func (m *Member) Alert() {
	if m.term != 0 {
		m.idleTicks = 0
	}
}

// SleepIsDue reports whether the service has gone unused for sleepAfter, as far as the last Tick knew.
func (m *Member) SleepIsDue(now, sleepAfter time.Duration) bool {
	if m.brief {
		sleepAfter = min(sleepAfter, briefSleepAfter)
	}
	return now-m.usedAt >= sleepAfter
}

// SetWorking says whether the member's app is in the middle of a job. That puts off sleep, but wakes nobody.
func (m *Member) SetWorking(working bool) { m.working = working }

// SetCrowded says whether other sleepers wait for the memory of this one's copy, which is then suspended sooner.
func (m *Member) SetCrowded(crowded bool) { m.crowded = crowded }

// Tick must be called about once a second. It puts the member to sleep once it has
// gone unused for sleepAfter, unless that is zero. Time in which the app is
// unavailable, as during an election, says nothing about its use and does not count.
func (m *Member) Tick(now, sleepAfter time.Duration, unavailable bool) {
	if sleepAfter == 0 || m.awake && unavailable {
		m.Use(1)
	}
	if m.awake {
		if m.uses > 0 || m.engaged > 0 {
			m.usedAt = now
		}
		m.earlierUses, m.uses = m.earlierUses*(busynessMemoryTicks-1)/busynessMemoryTicks+m.uses, 0
		m.awake = sleepAfter == 0 || m.working || !m.SleepIsDue(now, sleepAfter)
		m.brief = m.brief && m.awake
	}
	m.awakeTicks++
	if !m.awake {
		m.awakeTicks = 0
	}
	if !m.awake && m.copy == open {
		m.idleTicks++
		if m.crowded && m.idleTicks >= crowdedSuspendAfterTicks {
			m.idleTicks = max(m.idleTicks, suspendAfterTicks)
		}
	}
}

// Hold has a suspended copy opened, and keeps it from being suspended until Release.
// The caller may use the copy, if there is one, once [Member.Settled].
func (m *Member) Hold(need Need) {
	m.holds++
	if need != Background {
		m.urgentHolds++
	}
	if need == Request {
		m.Engage()
	}
}

// Release undoes a Hold.
func (m *Member) Release(need Need) {
	m.holds--
	if need != Background {
		m.urgentHolds--
	}
	if need == Request {
		m.Disengage()
	}
	if need != Inspection {
		m.idleTicks = 0
	}
}

// Settled reports whether the copy is open, with its leader if it should have one, or else there is no copy to open.
func (m *Member) Settled() bool {
	return m.copy != suspended && m.copyAction != Suspend && m.copyAction != StartLeader && m.runAction != Join
}

// Idle reports whether nothing needs the copy to be open.
func (m *Member) Idle() bool { return !m.awake && m.holds == 0 && m.idleTicks >= suspendAfterTicks }

// Urgent reports whether the outstanding Suspend or Resume should stop waiting for its
// turn among the node's other members, because something is now waiting for it.
func (m *Member) Urgent() bool {
	return m.cause != nil || m.fetchWanted || m.urgentHolds > 0 || m.copyAction == Suspend && (!m.Idle() || m.term != m.leaderTerm)
}
