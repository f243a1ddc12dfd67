package sim

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/primary/drain"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// Ticks come ten times as often as in production, so that a run sees many copies suspended.
	tickInterval = 100 * time.Millisecond
	pollInterval = 2 * time.Millisecond
)

var errFailed = errors.New("it was made to fail")

// member carries out what the real lifecycle says, as packages replica/member and
// replica/leader do in production, but with events in place of goroutines. Each action
// takes a while, and anything may happen meanwhile. It makes no decision of its own.
type member struct {
	*replica
	life lifecycle.Member
	// started is set once the node has a member, and not only a disk.
	started    bool
	sleepAfter time.Duration
	alarmAt    time.Duration
	// summary is the last of the group's, and suspendedAt the mark of a suspended copy.
	summary     group.Summary
	suspendedAt []byte

	leader *lifecycle.Leader // nil unless it leads with its copy open
	term   id.Term

	fetchesEnded int
}

// later runs an action unless the member or its process has ended by then. Unlike [node.later], it outlives a run.
func (m *member) later(delay time.Duration, do func()) {
	m.w.after(delay, func() {
		m.n.input(func() {
			if m.n.member == m {
				do()
				m.step()
			}
		})
	})
}

// await calls then once a condition holds.
func (m *member) await(holds func() bool, then func()) {
	m.step()
	if holds() {
		then()
		m.step()
	} else {
		m.later(pollInterval, func() { m.await(holds, then) })
	}
}

// hold calls use while the copy, if there is one, is open.
func (m *member) hold(need lifecycle.Need, use func()) {
	m.life.Hold(need)
	m.await(m.life.Settled, func() { use(); m.life.Release(need) })
}

// step begins the actions that are due.
func (m *member) step() {
	if !m.started || m.n.member != m {
		return
	}
	now := m.n.now()
	for a, ok := m.life.Next(now); ok; a, ok = m.life.Next(now) {
		m.later(m.actionDelay(), func() { m.perform(a) })
	}
	at := m.life.Deadline()
	if l := m.leader; l != nil {
		l.SetAwake(m.life.Awake())
		for a, ok := l.Next(now); ok; a, ok = l.Next(now) {
			delay := m.actionDelay()
			if a.Kind == lifecycle.StopPrimary && m.w.oneIn(3) {
				delay = m.w.upTo(500 * time.Millisecond) // a container can be slow to die
			}
			m.later(delay, func() { m.performAsLeader(l, a) })
		}
		at = min(at, l.Deadline())
	}
	if at < m.alarmAt {
		m.alarmAt = at
		m.later(time.Duration(float64(at-now)/m.n.rate)+time.Microsecond, func() { m.alarmAt = lifecycle.Never })
	}
}

func (m *member) actionDelay() time.Duration {
	return m.w.upTo(pick(m.w, time.Millisecond, time.Millisecond, 30*time.Millisecond))
}

// begin starts the member of a node whose volume has just been opened, and whose group has just been started.
func (m *member) begin() {
	m.started, m.alarmAt, m.sleepAfter = true, lifecycle.Never, pick(m.w, 0, 0, tickInterval, 5*tickInterval)
	for _, outcome := range []error{m.loadOutcome(), nil} {
		a, _ := m.life.Next(m.n.now()) // Load, and then Join
		m.life.Done(m.n.now(), a.Kind, outcome)
	}
	m.tick()
}

func (m *member) loadOutcome() error {
	if m.volume == nil {
		return lifecycle.ErrNoCopy
	}
	return nil
}

func (m *member) tick() {
	m.life.Tick(m.n.now(), m.sleepAfter, false)
	m.later(tickInterval, m.tick)
}

// observe follows each step of the group.
func (m *member) observe(s group.Summary) {
	if s != m.summary {
		m.summary = s
		m.life.Observe(m.n.now(), lifecycle.Standing{Witness: s.Kind == group.Witness, Admitted: s.Admitted, Removed: s.Removed})
		m.step()
	}
}

// prepare calls then when the member is ready for one of the group's tasks, unless the run has ended.
func (m *member) prepare(task group.Task, then func()) {
	run := m.n.run
	proceed := func() {
		if m.n.run == run {
			then()
		} else if task.Kind == group.Fetch {
			m.fetched()
		}
	}
	switch task.Kind {
	case group.Apply:
		m.hold(lifecycle.Background, proceed)
	case group.Lead:
		m.life.Lead(task.Term)
		m.await(func() bool { return true }, proceed)
	case group.Follow:
		m.life.Follow()
		m.await(func() bool { return !m.life.HasLeader() }, proceed)
	case group.Fetch:
		// As the real one does, it waits for its turn even if the run has ended, since it must give that back.
		m.life.WantFetch()
		ended := m.fetchesEnded
		m.await(func() bool { return m.life.Fetching() || m.fetchesEnded != ended }, proceed)
	}
}

// fetched ends a fetch, if one is under way.
func (m *member) fetched() {
	if m.life.Fetching() {
		m.fetchesEnded++
		m.life.Fetched(m.volume != nil)
		m.step()
	}
}

// fail ends the run at once, as a driver that halts does.
func (m *member) fail(err error) {
	if n := m.n; n.group != nil {
		m.w.network.send(n, n.group.Absences())
		n.drop()
	}
	m.life.Fail(err)
	m.step()
}

func (m *member) perform(a lifecycle.Action) {
	n, w := m.n, m.w
	var outcome error
	done := func() { m.life.Done(n.now(), a.Kind, outcome) }
	switch a.Kind {
	case lifecycle.Load:
		var mark []byte
		if mark, outcome = m.open(); !n.opened(mark, outcome) {
			return
		}
		outcome, m.summary = m.loadOutcome(), group.Summary{}
	case lifecycle.Join:
		done()
		n.attach(group.Start(n.config(), n.now()))
		return
	case lifecycle.HandOverToStop:
		m.stepDown()
		m.later(w.upTo(time.Second), done)
		return
	case lifecycle.Leave:
		m.leave(a.Clean, done)
		return
	case lifecycle.Announce:
		for _, other := range w.hints {
			if other != n.name {
				w.network.send(n, []group.Packet{{To: other, Data: group.Absence()}})
			}
		}
	case lifecycle.Exit:
		m.exit(a.Removed)
		return
	case lifecycle.StartLeader:
		m.leader, m.term = &lifecycle.Leader{}, a.Term
	case lifecycle.StopLeader:
		m.leader.Stop()
		m.await(m.leader.Stopped, func() { m.leader = nil; done() })
		return
	case lifecycle.Close:
		if a.Clean && m.volume != nil {
			n.checkpoint()
		}
		if n.member == m { // the checkpoint may have ended the process
			n.check(m.close())
		}
	case lifecycle.Erase:
		n.mark = nil
		n.check(m.erase())
	case lifecycle.Suspend:
		outcome = m.suspend()
	case lifecycle.Resume:
		outcome = m.resume()
	}
	done()
}

func (m *member) leave(clean bool, done func()) {
	n := m.n
	left := func() {
		m.fail(nil)
		if m.copying != nil {
			n.check(m.close())
		}
		m.fetched()
		done()
		m.step()
	}
	if !clean || n.group == nil {
		left()
		return
	}
	m.w.checker.leaving(n)
	n.whenLeft = n.drop
	n.step(func(g *group.Group) { g.Leave(n.now()) })
	m.await(func() bool { return n.group == nil }, left)
}

func (m *member) exit(removed bool) {
	n := m.n
	if !removed {
		m.w.note("shut down", "%s", n.name)
		n.halt()
		m.w.whileDown(n)
	} else {
		n.mark = nil
		if n.check(m.erase()) {
			m.w.note("exited", "%s", n.name)
			n.openMachine()
		}
	}
}

// tidy takes a checkpoint. It opens a suspended copy only to scrub it, if it may have rotted.
func (m *member) tidy() {
	if n := m.n; m.volume != nil || n.disk.rotten {
		m.hold(lifecycle.Inspection, func() {
			if m.volume != nil && n.group != nil && !n.busy && m.summary.HasCopy {
				m.checkpointForGroup()
			}
		})
	}
}

func (m *member) checkpointForGroup() bool {
	n := m.n
	ok := n.checkpoint()
	if ok {
		n.step(func(g *group.Group) { g.Checkpointed(n.now(), n.mark) })
	}
	return ok
}

func (m *member) suspend() error {
	n := m.n
	if !m.life.Idle() || m.follower.MidCut() || n.group == nil || !m.summary.HasCopy || !m.checkpointForGroup() || m.leader != nil && (!m.appliedAll() || !m.leader.StopIfIdle()) {
		return lifecycle.ErrBusy
	}
	if n.member != m { // A clean stop has finished in that step, and ended the process.
		return lifecycle.ErrBusy
	}
	m.w.note("suspended", "%s", n.name)
	m.leader, m.suspendedAt = nil, n.mark
	n.check(m.close())
	return nil
}

func (m *member) resume() error {
	mark, err := m.open()
	if err == nil && !bytes.Equal(mark, m.suspendedAt) {
		err = errors.Join(fmt.Errorf("%w: it is not as it was left", volume.ErrDamaged), m.close())
	}
	m.n.check(err)
	return err
}

func (m *member) appliedAll() bool {
	if m.n.group == nil {
		return false
	}
	s := m.n.group.Status()
	return s.Applied == s.Last
}

func (m *member) performAsLeader(l *lifecycle.Leader, a lifecycle.Action) {
	var outcome error
	switch a.Kind {
	case lifecycle.StartPrimary:
		if outcome = m.startPrimary(); a.Trial && m.w.oneIn(2) {
			outcome = errors.Join(outcome, lifecycle.ErrRejected)
		}
		if outcome != nil {
			m.stopPrimary()
		}
	case lifecycle.StopPrimary:
		m.stopPrimary()
		if a.Clean {
			m.w.note("asleep", "%s", m.n.name)
		}
	case lifecycle.ProposeBarrier:
		if outcome = errFailed; m.n.group != nil {
			outcome = m.n.propose(m.term, entry.Entry{Kind: entry.Barrier}.Encode())
		}
	case lifecycle.StepDown:
		m.stepDown()
		outcome = errFailed // if it succeeds, the term ends anyway
	case lifecycle.Sleep:
		m.drain(l, drain.Pause, func() { l.Done(m.n.now(), a.Kind, nil) })
		return
	}
	l.Done(m.n.now(), a.Kind, outcome)
}

// deploy has the primary replaced by a trial start. All releases are the same here.
func (m *member) deploy() {
	l := m.leader
	c := l.Enqueue(lifecycle.Deploy)
	m.life.Use(1)
	m.await(func() bool { return l.Running(c) || m.leader != l }, func() {
		if m.leader == l {
			m.w.note("deploy", "%s", m.n.name)
			m.drain(l, drain.Deploy, func() { l.Finish(c, nil) })
		}
	})
}

func (m *member) stepDown() {
	if n := m.n; n.group != nil && n.group.Summary().Leader == n.name {
		m.w.handOver(n, m.w.anyNode().name, group.Swap{})
	}
}

// failPrimary ends a primary at once, as a broken mount or a refused proposal does.
func (m *member) failPrimary() {
	m.w.note("primary failed", "%s", m.n.name)
	m.primary = nil
	m.leader.PrimaryFailed()
	m.step()
}

// serve gives a request to the primary, and waits a little for one if it has woken the member.
func (m *member) serve(a *attempt) {
	deadline := m.w.now + 200*time.Millisecond
	m.life.Hold(lifecycle.Request)
	m.await(func() bool { return m.primary != nil || m.w.now >= deadline }, func() {
		m.life.Release(lifecycle.Request)
		if m.primary != nil && m.n.group != nil && m.w.now < a.expires {
			m.n.check(m.primary.serve(a))
		}
	})
}
