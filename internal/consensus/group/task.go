package group

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/id"
)

// TaskKind says what a [Task] asks of the state machine.
type TaskKind uint8

// The kinds of task.
const (
	// Apply some or all of the entries From..Through, and call [Group.Applied].
	Apply TaskKind = iota + 1
	// Lead in Term: the copy holds every entry of earlier terms.
	Lead
	// Follow ends a Lead. It comes before any entry of a later term.
	Follow
	// Fetch a copy from one of Sources, and call [Group.Fetched].
	Fetch
)

// Task is the next step for the state machine.
type Task struct {
	Kind          TaskKind
	From, Through id.Index
	Term          id.Term
	Sources       []id.Node // best first
}

// localCopy is what the Group knows of the state on this node.
type localCopy struct {
	present    bool
	applied    Position
	checkpoint id.Index

	led        id.Term  // of the last Lead, until its Follow
	ledThrough id.Index // the commit when that leadership ended

	// awaitsLeader stops the applying of entries from an inferred commit until a later leader is known. Until then
	// the old leader may win its quorum back, and confirm a read that lacks entries which this copy had shown.
	awaitsLeader bool

	fetching bool
	fetches  int // begun since a copy last proved usable
	fetchAt  time.Duration
}

// HasTask reports whether [Group.NextTask] would return one.
func (g *Group) HasTask() bool { return g.nextTask().Kind != 0 }

// NextTask hands out a task, if there is one. The caller finishes it before
// asking for another.
func (g *Group) NextTask() (Task, bool) {
	task := g.nextTask()
	switch c := &g.copy; task.Kind {
	case Apply:
		g.pace.appliedAt = g.now
	case Lead:
		c.led, g.catchUp.admitted = task.Term, true
	case Follow:
		c.led = 0
	case Fetch:
		c.fetching = true
		c.fetches++
		if c.fetches == 1 {
			g.event("fetching", "%s has no copy that the log can catch up, and fetches one", g.options.Self)
		}
	}
	return task, task.Kind != 0
}

func (g *Group) nextTask() Task {
	c := &g.copy
	next := c.applied.Index + 1
	deposed := c.led != 0 && (g.lead == nil || g.term != c.led || !c.present)
	switch {
	case g.err != nil || c.fetching:
	case deposed && c.present && next <= c.ledThrough:
		return Task{Kind: Apply, From: next, Through: c.ledThrough}
	case deposed:
		return Task{Kind: Follow}
	case g.self == 0 || g.kind() != Full:
	case !c.present:
		if sources := g.sources(); len(sources) > 0 && g.now >= c.fetchAt {
			return Task{Kind: Fetch, Sources: sources}
		}
	case c.led == 0 && g.lead != nil && g.holdsEarlierTerms(next) && g.lead.transferee == 0 && !g.restarting():
		return Task{Kind: Lead, Term: g.term}
	case next <= g.commit && !g.copy.awaitsLeader && !g.pace.applyWaits:
		return Task{Kind: Apply, From: next, Through: g.commit}
	}
	return Task{}
}

// holdsEarlierTerms reports whether a copy that has applied all before next has
// every entry that earlier terms will ever commit (I6). A leader knows so from
// the commit of its own first entry, or a round trip sooner if its whole log was committed already.
func (g *Group) holdsEarlierTerms(next id.Index) bool {
	return next <= g.commit+1 && (next > g.lead.first || next == g.lead.first && g.lead.inherited)
}

// sources lists where a copy may be had, nearest first. Each attempt begins with
// another, in case the nearest has one that is too old.
func (g *Group) sources() []id.Node {
	var nodes []id.Node
	for _, m := range g.configuration.Members {
		if m.Kind == Full && m.ID != g.self && g.alive(m.Node) {
			nodes = append(nodes, m.Node)
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	slices.SortStableFunc(nodes, func(a, b id.Node) int { return cmp.Compare(g.options.Peers.RTT(a), g.options.Peers.RTT(b)) })
	first := g.copy.fetches % len(nodes)
	return slices.Concat(nodes[first:], nodes[:first])
}

// Uncommitted returns the entries after taken that a follower's copy can expect to apply once
// they commit. There are none, and from is past through, while committed ones come first
// or nobody reads the copy.
func (g *Group) Uncommitted(taken id.Index) (from, through id.Index) {
	c := &g.copy
	readable, follows := g.err == nil && !g.damaged, g.lead == nil && c.led == 0 && c.present && !g.pace.unread
	if taken = max(taken, c.applied.Index); !readable || !follows || taken < g.commit {
		return 1, 0
	}
	return taken + 1, g.log.Last()
}

// Followed returns the end of the log, or nothing unless this member is a follower with a copy.
func (g *Group) Followed() Position {
	if g.lead != nil || !g.copy.present {
		return Position{}
	}
	return g.last()
}

// Applied tells the Group how far an [Apply] task got.
func (g *Group) Applied(now time.Duration, through Position) {
	g.run(now, func() {
		if g.copy.present {
			g.copy.applied = through
		}
	})
}

// Fetching reports whether the result of a [Fetch] task is still wanted.
func (g *Group) Fetching() bool { return g.copy.fetching }

// Fetched ends a [Fetch] task with the mark of a durable copy, or nil if it failed.
func (g *Group) Fetched(now time.Duration, mark []byte) {
	g.run(now, func() {
		c := &g.copy
		if !c.fetching {
			return
		}
		c.fetching = false
		c.fetchAt = now + min(time.Duration(c.fetches)*retryInterval, maxRetryInterval)
		if at, err := ParseMark(mark); err == nil {
			c.present, c.applied, c.checkpoint = true, at, at.Index
		}
	})
}

// Checkpointed tells the Group that the copy is durable as of a mark.
func (g *Group) Checkpointed(now time.Duration, mark []byte) {
	g.run(now, func() {
		if at, err := ParseMark(mark); err == nil && g.copy.present {
			g.copy.checkpoint = max(g.copy.checkpoint, at.Index)
			g.compact()
		}
	})
}

func (g *Group) dropCopy() {
	c := g.copy
	g.copy = localCopy{led: c.led, awaitsLeader: c.awaitsLeader, fetches: c.fetches, fetchAt: c.fetchAt}
}

// advanceCopy gives up a copy that the log does not continue.
func (g *Group) advanceCopy() {
	c := &g.copy
	if g.self != 0 && c.present && c.applied.Index <= g.commit {
		if g.holds(c.applied) {
			c.fetches = 0
		} else if g.agreesWith(g.position(c.applied.Index)) {
			g.dropCopy()
		}
	}
	if !c.present {
		g.due(c.fetchAt)
	}
}

// Entry is a log entry as the state machine sees it.
type Entry struct {
	Index id.Index
	Term  id.Term
	Data  []byte // nil for the group's own entries
	Mark  []byte // to be stored atomically with the state that includes this entry
}

// Position returns where the entry stands.
func (e Entry) Position() Position { return Position{e.Index, e.Term} }

// maxReadBytes bounds the memory of one [ReadEntries], and how long a Follow waits.
const maxReadBytes = 1 << 20

// ReadEntries returns the first of the entries from..through, or none if the log
// no longer holds them. It may be called while the Group is in use.
func ReadEntries(log *wal.Log, from, through id.Index) ([]Entry, error) {
	stored, err := log.Entries(from, through+1, maxReadBytes)
	if errors.Is(err, wal.ErrCompacted) || errors.Is(err, wal.ErrUnavailable) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read entry %d: %w", from, err)
	}
	entries := make([]Entry, len(stored))
	for i, e := range stored {
		entries[i] = Entry{Index: e.Index, Term: e.Term, Mark: Position{e.Index, e.Term}.Mark()}
		if e.Type != entryConfiguration && len(e.Data) > 0 {
			entries[i].Data = e.Data
		}
	}
	return entries, nil
}
