package archiver

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/testkit"
)

// model is two members, and all that their clients have seen.
type model struct {
	*rig
	rng             *rand.Rand
	primary, backup *Archiver
	moments         []moment
	// proven are the moments after which their own primary has stored another cut.
	proven []moment
}

func (m *model) found() { m.primary, m.backup = m.lead(), m.member() }

func (m *model) failOver() {
	m.elect(m.backup)
	m.primary, m.backup = m.backup, m.member()
}

func (m *model) step() {
	m.moments = append(m.moments, m.writes(m.rng.IntN(3))...)
	switch m.rng.IntN(9) {
	case 0:
		m.crash(m.primary)
		m.failOver()
	case 1: // The backup was stalled.
		late, catchUp := m.behind(m.backup, 1+m.rng.IntN(3))
		m.moments = append(m.moments, late...)
		m.crash(m.primary)
		catchUp()
		m.failOver()
	case 2: // The backup has slept, and so forgotten its dates.
		m.backup.Tick(true)
		m.crash(m.primary)
		m.failOver()
	case 3: // A move, in which both store the same entries.
		m.elect(m.backup)
		m.must(m.flush(m.backup, false))
		m.primary.Lead(false)
		m.awaitRound(m.primary)
		m.primary, m.backup = m.backup, m.primary
	case 4:
		m.restart()
		m.found()
	case 5:
		m.retire(m.primary)
		m.reincarnate(m.rng.IntN(2) == 0)
		m.moments = append(m.moments, m.writes(m.rng.IntN(2))...)
		m.found()
	case 6:
		m.must(m.flush(m.primary, true))
	case 7: // The clock was ahead for one write.
		m.wall.Add(int64(time.Second))
		m.write(true)
		m.wall.Add(-int64(time.Second))
		last := m.write(true)
		m.wall.Add(int64(2 * time.Second))
		m.moments = append(m.moments, moment{m.now(), last.text})
	}
	m.must(m.flush(m.primary, false))
	m.settle(m.primary)
	if m.rng.IntN(2) == 0 {
		shipped := m.shipped(m.primary)
		m.moments, m.proven = append(m.moments, shipped...), append(m.proven, shipped[:2]...)
	}
}

func (m *model) expectRightOrRefused() {
	m.t.Helper()
	for _, want := range m.moments {
		text, err := m.restoreDeleted(func(o *restore.Origin) (*restore.Moment, error) {
			return o.At(m.t.Context(), want.at, false)
		})
		if refused := errors.Is(err, archive.ErrNotArchived) || errors.Is(err, archive.ErrDamaged); !refused &&
			text != want.text {
			m.t.Fatalf("the state %s was restored as %q: %v", want.text, text, err)
		}
	}
}

func TestEveryTimeGivesItsWritesOrIsRefused(t *testing.T) {
	m := &model{rig: newRig(t), rng: testkit.NewRand(t)}
	m.found()
	m.moments = m.writes(1)
	for range 40 {
		m.step()
		m.expect(moment{m.now(), m.moments[len(m.moments)-1].text})
	}
	m.retire(m.primary)
	m.expect(m.proven...)
	m.expectRightOrRefused()
	for _, path := range m.objects("segments/*") {
		if m.rng.IntN(5) == 0 {
			m.must(os.Remove(path))
		}
	}
	m.expectRightOrRefused()
}
