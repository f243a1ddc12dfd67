package visibility

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"
)

// model is an app that knows when its files are half done.
type model struct {
	*testing.T
	*Judge
	rng *rand.Rand
	now time.Duration
	run *Run

	changes                     uint64
	writes, commands, lingering int
	messages                    int
	// messaged is set if one has been open since the present cut began.
	messaged bool
	// worked is set if any of those has run since the present cut began.
	worked bool
	// broken lasts until the app is healthy again, and ruined until it restarts.
	broken, ruined bool
	// watched says that the judge has asked for the run's recovery to be watched.
	watched bool
}

func TestNoReaderIsShownUnfinishedWorkAndAnIdleAppIsShown(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			cfg := Config{HasReaders: true, Live: seed%4 > 0, HasHealth: seed%2 == 0, Release: 1, LongestWrite: time.Minute}
			m := &model{T: t, Judge: New(cfg), rng: rand.New(rand.NewPCG(seed, 0)), run: new(Run)}
			for range 300 {
				m.work()
				m.cut(m.work)
			}
			for m.writes+m.commands+m.lingering+m.messages > 0 {
				m.end()
			}
			m.restart()
			for range 3 {
				m.now += time.Minute
				m.cut(func() {})
			}
			if m.reported != (Verdict{Quiet: true}) {
				t.Errorf("an idle app's verdict is %+v", m.reported)
			}
		})
	}
}

func (m *model) restart() { m.run, m.broken, m.ruined, m.watched = new(Run), false, false, false }

func (m *model) work() {
	m.now += time.Duration(m.rng.IntN(20)) * time.Millisecond
	switch m.rng.IntN(20) {
	case 0, 1, 2:
		m.BeginWrite(m.changes)
		m.writes, m.changes, m.worked = m.writes+1, m.changes+1, true
	case 3:
		m.BeginCommand(m.changes)
		m.commands, m.changes, m.worked = m.commands+1, m.changes+1, true
	case 4:
		if m.writes > 0 { // Its response has become a stream.
			m.BeginLingering()
			m.writes, m.lingering = m.writes-1, m.lingering+1
		}
	case 7:
		m.run.BeginMessage()
		m.messages, m.messaged = m.messages+1, true
	case 5, 6:
		if m.watched {
			m.broken, m.watched = false, !m.run.Recovered(m.run.Failures())
		}
	default:
		m.end()
	}
}

func (m *model) end() {
	switch {
	case m.writes > 0:
		m.writes--
		status := http.StatusOK
		switch m.rng.IntN(30) {
		case 0:
			status, m.ruined = 0, true
		case 1, 2:
			status, m.broken = http.StatusBadGateway, true
		}
		m.watched = m.EndWrite(m.now, m.run, status) || m.watched
	case m.commands > 0:
		m.commands--
		m.EndCommand()
	case m.lingering > 0:
		m.lingering--
		m.EndLingering()
	case m.messages > 0:
		m.messages--
		m.run.EndMessage()
	}
}

// cut lets the app do something between its beginning and its seal.
func (m *model) cut(meanwhile func()) {
	if m.writes+m.commands+m.lingering+m.messages == 0 && m.rng.IntN(20) == 0 {
		m.restart()
	}
	m.worked = m.writes+m.commands+m.lingering > 0
	m.messaged = m.messages > 0
	c := m.BeginCut(m.now, m.run, true, m.writes == 0)
	meanwhile()
	next := m.Sealed(m.now, c, Sighting{Changes: m.changes, Serving: true, Reported: true})
	if next.AskHealth {
		began := m.now
		m.now += time.Duration(m.rng.IntN(10)) * time.Millisecond
		next = m.HealthAnswered(c, Health{Began: began, Ended: m.now, Healthy: !m.broken, Unchanged: true})
	}
	m.watched = m.watched || next.WatchRecovery
	reminder := m.EndCut(m.now, c)

	switch v := c.Verdict; {
	case v.Quiet && m.worked:
		m.Fatal("a cut beside work is quiet")
	case v.Quiet && m.messaged && (!m.cfg.Live || v.Hold):
		m.Fatal("snapshots are shown a cut beside a message")
	case m.cfg.Live && v.Quiet && !v.Hold && (m.broken || m.ruined):
		m.Fatal("live readers are shown what a failed write has left")
	case (v.Unanswered != 0) != m.ruined:
		m.Fatalf("backups are told %+v", v)
	case v.HoldForRelease != 0:
		m.Fatal("an app that only works when asked has lost its live readers for good")
	case (m.lingering+m.commands > 0 || m.writes > 0 && m.hidesWrite) && !reminder.WantsCut:
		m.Fatal("readers will not hear that cuts are hidden from them")
	}
}
