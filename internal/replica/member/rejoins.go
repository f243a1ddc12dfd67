package member

// After all nodes have restarted, each group must compare logs, inquire and elect, with a time limit on every step.
// If thousands did so at once, most would miss those limits and begin again, or replace voters that were only slow.
// And the few services that have clients would wait among them. So members rejoin in turn, and one that anybody asks
// for goes at once. A member's hello asks for the others of its group, so they rejoin together.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
)

const (
	// MostRejoining is how many turns a node has for each service's instances.
	MostRejoining = 16
	// LeastRejoining is how many it has for services however busy it is.
	LeastRejoining = 4
	// rejoinPatience ends the turn of a member whose group may never go on.
	rejoinPatience = 5 * time.Second
)

// rejoinTurns has a semaphore for each service's instances, and one pacer for all services.
type rejoinTurns struct {
	instances sync.Map
	services  *fair.Pacer
}

// enter returns at the member's turn, or when ctx ends. Either way leave must be called.
func (t *rejoinTurns) enter(ctx context.Context, name string) (leave func()) {
	if !id.IsInstance(name) {
		return t.services.Enter(ctx, func() int64 { return 0 })
	}
	stored, _ := t.instances.LoadOrStore(id.ParentOf(name), make(chan struct{}, MostRejoining))
	turns := stored.(chan struct{})
	select {
	case turns <- struct{}{}:
		return func() { <-turns }
	case <-ctx.Done():
		return func() {}
	}
}

// rejoinWait is one member's wait for its turn.
type rejoinWait struct {
	ctx context.Context
	end context.CancelFunc
}

// RejoinInTurn has the member's first run wait for its turn, or for [Member.Want]. It must precede [Member.Start].
// A service does not wait if it has work with no request: if it never sleeps, or has scheduled jobs.
func (m *Member) RejoinInTurn() {
	if !id.IsInstance(m.ID.Name) && (m.life.Awake() || len(m.Spec().Schedule) > 0) {
		return
	}
	ctx, end := context.WithCancel(m.ctx)
	m.rejoinWait = &rejoinWait{ctx, end}
}

// Want reports that a request, a command or another member is waiting for this one. It never blocks.
func (m *Member) Want() {
	if m.rejoinWait != nil && m.rejoinWait.ctx.Err() == nil { // Every request comes this way.
		m.rejoinWait.end()
	}
}

// HasYetToLoad reports whether a service's member has not looked at its copy, which may name images that the catalog
// does not.
func (m *Member) HasYetToLoad() bool { return !id.IsInstance(m.ID.Name) && !m.hasLoaded.Load() }

// awaitRejoinTurn fails only if the member is stopped meanwhile.
func (m *Member) awaitRejoinTurn() error {
	if m.rejoinWait == nil {
		return nil
	}
	leave := m.node.rejoinTurns.enter(m.rejoinWait.ctx, m.ID.Name)
	m.yieldToStarts(m.rejoinWait.ctx)
	if m.rejoinWait.ctx.Err() != nil {
		leave()
		return m.ctx.Err()
	}
	m.rejoinWait.end()
	go func() { m.keepRejoinTurn(); leave() }()
	return nil
}

// yieldToStarts leaves a busy machine to the apps that clients are waiting for, but not for long.
func (m *Member) yieldToStarts(ctx context.Context) {
	const poll = 100 * time.Millisecond
	for began := time.Now(); !id.IsInstance(m.ID.Name) && time.Since(began) < rejoinPatience; {
		if m.node.wantedStarts.Load() == 0 {
			return
		}
		end := m.node.Idle()
		if !notify.Sleep(ctx, poll) || end().Idle >= 1 {
			return
		}
	}
}

// keepRejoinTurn has patience for as long as the directory is down. Every inquiry needs that, so all the members would
// otherwise be waiting for it when it came back.
func (m *Member) keepRejoinTurn() {
	for {
		patience, cancel := context.WithTimeout(m.ctx, rejoinPatience)
		err := m.changed.Until(patience, m.hasRejoined)
		cancel()
		if err == nil || m.ctx.Err() != nil {
			return
		}
		if _, err := m.node.Catalog.FetchStored(m.ctx, m.ID.Name); !errors.Is(err, catalog.ErrUnavailable) {
			return
		}
	}
}

func (m *Member) hasRejoined() bool {
	v := m.view.Load()
	return v.state != lifecycle.Joining && v.standing.leader.Node != ""
}
