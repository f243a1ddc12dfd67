package group

// Raft's bound on what is in flight to a follower is fixed, and has to suit the
// longest and fastest link. On a narrow one that much is many seconds of queue,
// held in the leader's memory and in front of every ping. So Raft's appends pass a
// second window, sized by what the follower has lately taken, and what does not fit
// waits where it already is: in the log.

import (
	"math"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// The window is [Options.BurstBytes], and what was acknowledged in about the last
// windowSpan. That is several round trips of any link, so it grows until the link is full.
const windowSpan = time.Second

// flow tracks one follower. Entries through sent have left. Raft believes that those
// through owed have, and the rest of them are waiting for the window to open, or for more (pace.go).
type flow struct {
	sent, owed id.Index
	postedAt   time.Duration
	// presumed is set from an election until the follower first takes or rejects an append.
	presumed bool
	// takenBytes is the size of the acknowledged entries, each fading with its age at takenAt.
	takenBytes float64
	takenAt    time.Duration
}

// bytesBetween is the size of the entries after one index, through another.
func (g *Group) bytesBetween(after, through id.Index) int64 {
	return g.log.Bytes(after+1) - g.log.Bytes(through+1)
}

func (g *Group) noteMatch(f *follower, match id.Index) {
	if match > f.match && f.match != 0 && f.owed > f.sent {
		f.takenBytes = f.takenBytes*math.Exp(-float64(g.now-f.takenAt)/float64(windowSpan)) + float64(g.bytesBetween(f.match, match))
		f.takenAt = g.now
	}
	f.match = match
}

func (g *Group) windowOpen(f *follower) bool {
	return g.bytesBetween(f.match, f.sent) <= g.options.BurstBytes+int64(f.takenBytes)
}

// sendAppend drops the empty append that Raft sends after every commit, and with
// it the acknowledgement. advanceNotice makes up for it.
func (g *Group) sendAppend(to *Member, a *appendEntries) {
	f := g.lead.followers[to.ID]
	if len(a.entries) == 0 && f.replicating && !f.probe {
		return
	}
	streaming, behind := f.replicating && a.prev.Index == f.owed, f.sent < f.owed
	f.probe, f.owed = false, a.prev.Index+id.Index(len(a.entries))
	if streaming && (behind || len(a.entries) > 0 && (!g.windowOpen(f) || g.gathers(to, f))) {
		return
	}
	g.post(to.contact(), f, a)
}

func (g *Group) post(to contact, f *follower, a *appendEntries) {
	f.sent = a.prev.Index + id.Index(len(a.entries))
	f.told, f.noticeAt, f.postedAt = min(a.commit, f.sent), 0, g.now
	g.send(to, a)
}

// probeFlow looks for a gap in what was sent. Raft's own probe would only find what is being held back.
func (g *Group) probeFlow(to contact, f *follower) {
	if prev := g.position(f.sent); f.replicating && f.sent < f.owed && prev.Index != 0 {
		g.post(to, f, &appendEntries{prev: prev, commit: g.commit})
	}
}

// sendPresumed sends a new leader's entries to a follower that has yet to answer the first, as if it had
// taken that. Raft would wait, which keeps a distant copy a round trip behind the answers that its clients get.
// Once the follower does answer, Raft sends these again, so there is at most one burst of them.
func (g *Group) sendPresumed(m *Member, f *follower) {
	f.presumed = f.presumed && f.match == 0
	for first, last := g.lead.first, g.log.Last(); f.presumed && first <= f.sent && f.sent < last && g.live(m); {
		prev := g.position(f.sent)
		entries, err := g.log.Entries(f.sent+1, last+1, maxAppendBytes)
		f.presumed = err == nil && prev.Index != 0 && g.bytesBetween(first, last) <= g.options.BurstBytes
		if f.presumed {
			g.post(m.contact(), f, &appendEntries{prev: prev, commit: g.commit, entries: entries})
		}
	}
}

// advanceFlow sends what was held back, as far as the window has opened.
func (g *Group) advanceFlow(m *Member, f *follower) {
	g.sendPresumed(m, f)
	for f.replicating && f.sent < f.owed && g.live(m) && g.windowOpen(f) && !g.gathers(m, f) {
		prev := g.position(f.sent)
		entries, err := g.log.Entries(f.sent+1, f.owed+1, maxAppendBytes)
		if err != nil || prev.Index == 0 {
			// The log has moved on. Raft finds that out, or the damage, when it starts over.
			g.raft.ReportUnreachable(uint64(m.ID))
			f.replicating, f.owed = false, f.sent
			return
		}
		g.post(m.contact(), f, &appendEntries{prev: prev, commit: g.commit, entries: entries})
	}
}
