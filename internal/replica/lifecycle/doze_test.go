package lifecycle

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
)

// dozeModel carries out a Leader's actions in any order, on an app that can be frozen.
type dozeModel struct {
	t   *testing.T
	rng *rand.Rand
	l   Leader
	now time.Duration

	outstanding []Kind
	commands    []*Command
	// hasApp and isFrozen are the truth about the app.
	hasApp, isFrozen, isAwake bool
	seen                      map[Kind]int
}

func (m *dozeModel) step(event func()) {
	event()
	for a, ok := m.l.Next(m.now); ok; a, ok = m.l.Next(m.now) {
		m.seen[a.Kind]++
		m.outstanding = append(m.outstanding, a.Kind)
		if mustRun := a.Kind == Sleep || a.Kind == Doze; mustRun && (m.isFrozen || m.isAwake || !m.hasApp) {
			m.t.Fatalf("%q for an app that is frozen, in use or gone: %+v", a.Kind, m)
		}
	}
	if slices.ContainsFunc(m.commands, m.l.Running) && m.isFrozen && m.l.primary == serving {
		m.t.Fatalf("a command has its turn while the app is frozen: %+v", m)
	}
	if m.l.Deadline() <= m.now && len(m.outstanding) == 0 {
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
	switch {
	case kind == StopPrimary:
		m.hasApp, m.isFrozen = false, false
	case err != nil:
	case kind == StartPrimary:
		m.hasApp = true
	case kind == Doze, kind == Thaw:
		m.isFrozen = kind == Doze && m.hasApp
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

func TestAnAppIsFrozenOnlyWhileNothingNeedsItAndNotForEver(t *testing.T) {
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
				m.step([]func(){m.l.PrimaryFailed, m.l.EndDoze}[rng.IntN(2)])
			case 8:
				m.step(func() { m.now += []time.Duration{time.Second, longestDoze / 2}[rng.IntN(2)] })
			default:
				m.finish(true)
			}
		}
		m.setAwake(rng.IntN(2) == 0)
		if m.isAwake {
			m.settle(time.Second)
		} else {
			m.settle(longestDoze + time.Minute)
		}
		if m.hasApp != m.isAwake || m.isFrozen {
			t.Fatalf("in the end: %+v", m)
		}
	}
	if seen[Doze] < 100 || seen[Thaw] < 100 || seen[Sleep] < 100 {
		t.Errorf("the model met only %v", seen)
	}
}

func TestThoseThatHaveDozedLongestMakeRoom(t *testing.T) {
	for _, c := range []struct {
		room Room
		want []time.Duration
	}{
		{Room{MemoryBytes: 400, FreeBytes: 300, Apps: 9}, nil},
		{Room{Apps: 2}, []time.Duration{1}},
		{Room{MemoryBytes: 320, FreeBytes: 300, Apps: 9}, []time.Duration{1}},
		{Room{MemoryBytes: 400, FreeBytes: 60, Apps: 9}, []time.Duration{2}}, // The oldest is small, and still fits.
		{Room{MemoryBytes: 400, FreeBytes: 10, Apps: 9}, []time.Duration{3, 2, 1}},
	} {
		var got []time.Duration
		for _, d := range c.room.Excess([]Dozer{{Since: 2, Bytes: 50}, {Since: 1, Bytes: 20}, {Since: 3, Bytes: 30}}) {
			got = append(got, d.Since)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("in %+v those of %v sleep, want %v", c.room, got, c.want)
		}
	}
}
