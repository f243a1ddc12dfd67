package group

// Under load, most of what a small entry costs a member is being woken for it. So work that nobody is waiting for
// gathers, and is done for many entries at once:
//
//   - The leader syncs its own log only so often, since a commit waits a round trip for the nearest voter in any case.
//   - A follower that is farther away than a commit takes syncs in batches. A learner is also sent batches.
//   - A copy that nobody reads hears of commits with the next entries, and applies them in batches.
//
// Each is a limit on a rate, so an entry that comes alone never waits. None bears on safety: it is as if
// a disk or a link were a little slower. See journal/wake-ups.md.

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// A gap between batches that is shorter than minGap would not pay for its timer.
	// maxGap is the most that each kind of batch adds to one commit, when a nearer voter falls silent.
	minGap, maxGap = time.Millisecond, 10 * time.Millisecond
	// maxGatheredBytes of entries make a batch by themselves.
	maxGatheredBytes = 64 << 10

	// A copy is unread once entries have come for unreadAfter, with no read and no pause as long as maxPause.
	unreadAfter, maxPause = 2 * time.Second, 100 * time.Millisecond
	// unreadGap is the time between the batches that an unread copy applies.
	unreadGap = 20 * time.Millisecond
)

// pace is what a Group knows of the flow of entries under one leader.
type pace struct {
	leader contact
	last   id.Index
	grewAt time.Duration
	// One entry at a time is timed, from its arrival here until it is known to be committed.
	timed      id.Index
	timedAt    time.Duration
	commitTime time.Duration // of the last one, or Never

	wantedAt  time.Duration // of the last read, or the end of the last pause
	syncedAt  time.Duration // when the last sync began
	appliedAt time.Duration // when the last Apply task began
	unread    bool
	// Each input decides these anew.
	syncWaits, applyWaits bool
}

// measurePace follows each input, before anything asks what may wait.
func (g *Group) measurePace() {
	p, last := &g.pace, g.log.Last()
	if p.leader != g.leader {
		*p = pace{leader: g.leader, last: last, commitTime: Never, wantedAt: g.now}
	}
	if last > p.last {
		if g.now-p.grewAt >= maxPause {
			p.wantedAt = g.now
		}
		if p.timed == 0 {
			p.timed, p.timedAt = last, g.now
		}
		p.grewAt = g.now
	}
	p.last = last
	if p.timed != 0 && g.commit >= p.timed {
		p.timed, p.commitTime = 0, g.now-p.timedAt
	}
	followsWithCopy := g.leader.id != 0 && g.lead == nil && g.copy.present
	p.unread = followsWithCopy && p.grewAt-p.wantedAt >= unreadAfter
}

// Read tells the Group that its copy has been asked for a read.
func (g *Group) Read(now time.Duration) { g.run(now, func() { g.pace.wantedAt = now }) }

// IsUnread reports whether the copy is putting off work, until the next [Group.Read].
func (g *Group) IsUnread() bool { return g.pace.unread }

// gapFor returns the time between batches on a path with that round trip. It is a third of the time by
// which the path misses commits anyway, so one that would stand in for a slow voter still does so.
func (g *Group) gapFor(rtt time.Duration) time.Duration {
	p := &g.pace
	commitTime := p.commitTime
	if p.timed != 0 {
		commitTime = max(commitTime, g.now-p.timedAt)
	}
	return boundGap((rtt - commitTime) / 3)
}

func boundGap(gap time.Duration) time.Duration {
	if gap < minGap {
		return 0
	}
	return min(gap, maxGap)
}

// isSteady reports whether the group is only adding ordinary entries.
func (g *Group) isSteady() bool {
	if g.leader.id == 0 || len(g.pending) > 0 || g.election.accepted != nil || !g.catchUp.admitted {
		return false
	}
	return g.lead == nil || g.established() && g.lead.transferee == 0
}

// advancePace decides whether this member's own work waits.
func (g *Group) advancePace() {
	if !g.isSteady() {
		return
	}
	p := &g.pace
	onlyEntries := g.written > g.synced && g.pressing <= g.synced && g.UnsyncedBytes() < maxGatheredBytes
	if onlyEntries && !slices.ContainsFunc(g.held, held.isPressing) {
		gap := g.syncGap()
		p.syncWaits = gap > 0 && !g.due(p.syncedAt+gap)
	}
	if applied := g.copy.applied.Index; p.unread && applied < g.commit && g.now < p.appliedAt+unreadGap {
		p.applyWaits = g.bytesBetween(applied, g.commit) < maxGatheredBytes && !g.due(p.appliedAt+unreadGap)
	}
}

// isPressing reports whether it is anything but an acknowledgement.
func (h held) isPressing() bool { return h.local == nil && h.acks.Index == 0 }

func (g *Group) syncGap() time.Duration {
	if g.lead == nil {
		return g.gapFor(g.options.Peers.RTT(g.leader.node))
	}
	nearest := Never
	for i := range g.configuration.Members {
		if m := &g.configuration.Members[i]; m.Voter && m.ID != g.self {
			nearest = min(nearest, g.options.Peers.RTT(m.Node))
		}
	}
	if nearest == Never {
		return 0
	}
	return boundGap(nearest / 2)
}

// gathers reports whether the entries that a follower is owed should wait for more. A voter's never do:
// if the leader died, the survivors' logs would end differently, which costs the next leader two round trips.
func (g *Group) gathers(m *Member, f *follower) bool {
	if m.Voter {
		return false
	}
	gap := g.gapFor(g.options.Peers.RTT(m.Node))
	if f.isRead(m) {
		// They go with the next notice, and soon enough to be decoded before their own.
		if gap = boundGap(min(gap, g.pace.commitTime/2)); min(g.commit, f.owed) > f.told {
			return false
		}
	}
	if g.now >= f.postedAt+gap || !g.isSteady() || g.bytesBetween(f.sent, f.owed) >= maxGatheredBytes {
		return false
	}
	return !g.due(f.postedAt + gap)
}

// isRead reports whether reads may be waiting for the follower to hear of commits.
func (f *follower) isRead(m *Member) bool { return m.Kind == Full && !f.progress.unread }
