package lifecycle

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// dozeModel carries out a Leader's actions in any order.
type dozeModel struct {
	t   *testing.T
	rng *rand.Rand
	l   Leader
	now time.Duration

	outstanding []Kind
	commands    []*Command
	// These are the truth. isClean says that the last primary fell asleep, and so left nothing to commit.
	hasPrimary, hasDozer, isAwake, isClean bool
	seen                                   map[Kind]int
}

func usesTheCopy(kind Kind) bool {
	return slices.Contains([]Kind{StartPrimary, StopPrimary, Doze, EndDoze, ProposeBarrier}, kind)
}

func (m *dozeModel) step(event func()) {
	event()
	for a, ok := m.l.Next(m.now); ok; a, ok = m.l.Next(m.now) {
		switch {
		case usesTheCopy(a.Kind) && slices.ContainsFunc(m.outstanding, usesTheCopy):
			m.t.Fatalf("%q overlaps another action on the copy: %+v", a.Kind, m)
		case a.Kind == Doze && (m.hasPrimary || m.hasDozer || m.isAwake || !m.isClean):
			m.t.Fatalf("a doze that does not follow a sleep: %+v", m)
		case a.Kind == EndDoze && !m.hasDozer, a.Kind == ProposeBarrier && m.hasDozer:
			m.t.Fatalf("%q is out of place: %+v", a.Kind, m)
		case a.Kind == StartPrimary && m.hasDozer:
			m.seen["rouse"]++
		case a.Kind == StopPrimary:
			m.isClean = a.Clean
		}
		m.seen[a.Kind]++
		m.outstanding = append(m.outstanding, a.Kind)
	}
	mayHaveApp := m.hasDozer || slices.Contains(m.outstanding, Doze)
	if idle := m.l; mayHaveApp && (m.l.Stopped() || idle.StopIfIdle()) {
		m.t.Fatalf("the copy is given up beneath an app that dozes: %+v", m)
	}
	if m.l.Deadline() <= m.now && len(m.outstanding) == 0 && m.hasDozer {
		m.t.Fatalf("it spins: %+v", m)
	}
}

// finish ends an action, if there is one.
func (m *dozeModel) finish(mayFail bool) {
	if len(m.outstanding) == 0 {
		return
	}
	i := m.rng.IntN(len(m.outstanding))
	kind, err := m.outstanding[i], error(nil)
	m.outstanding = slices.Delete(m.outstanding, i, i+1)
	if mayFail && m.rng.IntN(8) == 0 || kind == StepDown || kind == Sleep && !m.l.Drained() {
		err = errBroken
	}
	switch kind {
	case StartPrimary:
		m.hasPrimary, m.hasDozer, m.isClean = err == nil, false, false
	case StopPrimary:
		m.hasPrimary = false
	case Doze, EndDoze:
		m.hasDozer = kind == Doze && err == nil
	default:
	}
	m.step(func() { m.l.Done(m.now, kind, err) })
	if kind == ProposeBarrier && err == nil {
		m.step(m.l.BarrierApplied)
	}
}

func (m *dozeModel) finishCommand() {
	if i := slices.IndexFunc(m.commands, m.l.Running); i >= 0 {
		c := m.commands[i]
		m.commands = slices.Delete(m.commands, i, i+1)
		m.step(func() { m.l.Finish(c, errBroken) })
	}
}

// settle lets so much time pass with no fault.
func (m *dozeModel) settle(wait time.Duration) {
	for until := m.now + wait; ; {
		if len(m.outstanding) > 0 || slices.ContainsFunc(m.commands, m.l.Running) {
			m.finish(false)
			m.finishCommand()
		} else if m.l.Deadline() <= until {
			m.step(func() { m.now = m.l.Deadline() })
		} else {
			return
		}
	}
}

func (m *dozeModel) setAwake(awake bool) {
	m.step(func() { m.isAwake = awake; m.l.SetAwake(awake) })
}

func TestAnAppDozesOnlyAfterASleepAndNotForEver(t *testing.T) {
	rng, seen := testkit.NewRand(t), map[Kind]int{}
	for range 2000 {
		m := &dozeModel{t: t, rng: rng, seen: seen}
		for range 100 {
			switch rng.IntN(16) {
			case 0, 1, 2:
				m.setAwake(!m.isAwake)
			case 3:
				m.step(func() { m.l.SetMayDoze(rng.IntN(5) > 0) })
			case 4:
				m.step(func() { m.commands = append(m.commands, m.l.Enqueue([]Kind{HandOver, Pause}[rng.IntN(2)])) })
			case 5, 6:
				m.finishCommand()
			case 7:
				m.step([]func(){m.l.PrimaryFailed, m.l.StopDozing}[rng.IntN(2)])
			case 8:
				m.step(func() { m.now += []time.Duration{time.Second, longestDoze / 2}[rng.IntN(2)] })
			default:
				m.finish(true)
			}
		}
		m.setAwake(rng.IntN(2) == 0)
		switch stops := rng.IntN(3) == 0; {
		case stops:
			m.step(m.l.Stop)
			m.settle(0)
			m.isAwake = !m.l.Stopped()
		case m.isAwake:
			m.settle(time.Second)
		default:
			m.settle(longestDoze + time.Minute)
		}
		if m.hasPrimary != m.isAwake || m.hasDozer {
			t.Fatalf("in the end: %+v", m)
		}
	}
	if seen[Doze] < 100 || seen[EndDoze] < 100 || seen["rouse"] < 100 {
		t.Errorf("the model met only %v", seen)
	}
}

func TestTheDozersThatAreWorthLeastMakeRoom(t *testing.T) {
	usual := Dozer{Start: time.Second, Idle: time.Hour, Wakes: 2, Bytes: 40, CPUs: 0.001}
	one := Room{MemoryBytes: 400, FreeBytes: 300, CPUs: 0.1, Apps: 1}
	roomy := Room{MemoryBytes: 400, FreeBytes: 300, CPUs: 0.1, Apps: 9}
	for name, c := range map[string]struct {
		room   Room
		worsen func(*Dozer)
	}{
		"quick to start":     {one, func(d *Dozer) { d.Start /= 10 }},
		"long idle":          {one, func(d *Dozer) { d.Idle *= 5 }},
		"never woken":        {one, func(d *Dozer) { d.Wakes = 0 }},
		"large":              {roomy, func(d *Dozer) { d.Bytes = 70 }},
		"beyond what's free": {Room{MemoryBytes: 400, FreeBytes: 60, CPUs: 0.1, Apps: 9}, func(d *Dozer) { d.Bytes++ }},
		"restless":           {roomy, func(d *Dozer) { d.CPUs = 0.1 }},
	} {
		worse := usual
		c.worsen(&worse)
		for _, both := range [][]Dozer{{usual, worse}, {worse, usual}} {
			if excess := c.room.Excess(both); len(excess) != 1 || !reflect.DeepEqual(excess[0], worse) {
				t.Errorf("beside one that is %s, these are stopped: %+v", name, excess)
			}
		}
		if name != "beyond what's free" && !c.room.Admits([]Dozer{worse}, usual) || c.room.Admits([]Dozer{usual}, worse) {
			t.Errorf("one that is %s is preferred as a newcomer", name)
		}
	}
	if len(roomy.Excess([]Dozer{usual, usual})) > 0 || (Room{CPUs: 1}).Admits(nil, usual) {
		t.Error("the room is misjudged")
	}
}
