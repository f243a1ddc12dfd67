package member

// After all nodes have restarted, each group must compare logs, inquire and elect, with a time limit on every step.
// If thousands did so at once, most would miss those limits and begin again, or replace voters that were only slow.
// So the members of instances rejoin in turn, and one that anybody asks for goes at once. A member's hello asks for the
// others of its group, so they rejoin together.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
)

const (
	// MostRejoining is how many turns a node has for each service's instances.
	MostRejoining = 16
	// rejoinPatience ends the turn of a member whose group may never go on.
	rejoinPatience = 5 * time.Second
)

// rejoinTurns has a semaphore for each service. Its zero value is ready.
type rejoinTurns struct{ byService sync.Map }

func (t *rejoinTurns) of(instance string) chan struct{} {
	turns, _ := t.byService.LoadOrStore(id.ParentOf(instance), make(chan struct{}, MostRejoining))
	return turns.(chan struct{})
}

// rejoinWait is one member's wait for its turn.
type rejoinWait struct {
	over chan struct{}
	end  func()
}

// RejoinInTurn has the member's first run wait for its turn, or for [Member.Want]. It must precede [Member.Start].
func (m *Member) RejoinInTurn() {
	over := make(chan struct{})
	m.rejoinWait = &rejoinWait{over, sync.OnceFunc(func() { close(over) })}
}

// Want reports that a request, a command or another member is waiting for this one. It never blocks.
func (m *Member) Want() {
	if m.rejoinWait != nil {
		m.rejoinWait.end()
	}
}

// awaitRejoinTurn fails only if the member is stopped meanwhile.
func (m *Member) awaitRejoinTurn() error {
	if m.rejoinWait == nil {
		return nil
	}
	turns := m.node.rejoinTurns.of(m.ID.Name)
	select {
	case turns <- struct{}{}:
		m.rejoinWait.end()
		go func() { m.keepRejoinTurn(); <-turns }()
	case <-m.rejoinWait.over:
	case <-m.ctx.Done():
		return m.ctx.Err()
	}
	return nil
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
