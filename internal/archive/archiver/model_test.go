package archiver

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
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
	// proven are those that must not be refused: all that have stamps, and any other after which its own primary has
	// stored another cut.
	proven []moment
}

func (m *model) note(moments ...moment) {
	m.moments = append(m.moments, moments...)
	if m.hasStamps() {
		m.proven = append(m.proven, moments...)
	}
}

func (m *model) failOver() {
	m.elect(m.backup)
	m.primary, m.backup = m.backup, m.member()
}

// upgrade has a new primary take over, as the restart of each node does.
func (m *model) upgrade() {
	if m.primary == nil {
		m.store.isOld.Store(false)
		return
	}
	m.crash(m.primary)
	m.store.isOld.Store(false)
	m.failOver()
}

func (m *model) step() {
	m.note(m.writes(m.rng.IntN(3))...)
	switch m.rng.IntN(10) {
	case 0:
		m.crash(m.primary)
		m.failOver()
	case 1: // The backup was stalled.
		late, catchUp := m.behind(m.backup, 1+m.rng.IntN(3))
		m.note(late...)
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
	case 4: // The store may be down through several restarts.
		for range 1 + m.rng.IntN(2) {
			m.restart()
			m.note(m.writes(m.rng.IntN(2))...)
		}
		m.primary, m.backup = m.lead(), m.member()
	case 5:
		m.retire(m.primary)
		m.reincarnate(m.rng.IntN(2) == 0)
		m.store.fill()
		m.primary, m.backup = m.found(), m.member()
		m.settle(m.primary)
		m.note(m.writes(m.rng.IntN(2))...)
		m.store.fault.Store(nil)
	case 6:
		m.must(m.flush(m.primary, true))
	case 7: // The clock was ahead for one write.
		m.wall.Add(int64(time.Second))
		m.write(true)
		m.wall.Add(-int64(time.Second))
		last := m.write(true)
		m.wall.Add(int64(2 * time.Second))
		m.note(moment{m.now(), last.text})
	case 8:
		m.note(m.write(false))
	}
	m.must(m.flush(m.primary, false))
	m.settle(m.primary)
	if m.rng.IntN(2) == 0 {
		shipped := m.shipped(m.primary)
		m.note(shipped...)
		m.proven = append(m.proven, shipped[:2]...)
	}
}

// restorable returns the moments that are not refused, each of which must give its own state.
func (r *rig) restorable(moments []moment) []moment {
	r.t.Helper()
	return slices.DeleteFunc(slices.Clone(moments), func(want moment) bool {
		text, err := r.restoreDeleted(func(o *restore.Origin) (*restore.Moment, error) {
			return o.At(r.t.Context(), want.at, false)
		})
		refused := errors.Is(err, archive.ErrNotArchived) || errors.Is(err, archive.ErrDamaged)
		if !refused && text != want.text {
			r.t.Fatalf("the state %s was restored as %q: %v", want.text, text, err)
		}
		return refused
	})
}

// loseEach takes some objects or directories away, one at a time. A loss that no check finds must cost no moment.
func (m *model) loseEach(pattern string, restorable []moment) {
	paths, away := m.objects(pattern), filepath.Join(m.t.TempDir(), "lost")
	for _, i := range m.rng.Perm(len(paths))[:min(len(paths), 2)] {
		m.must(os.Rename(paths[i], away))
		if _, err := m.restore(archive.Latest); err == nil && m.survey().IsWhole() {
			m.t.Logf("no check misses %s", paths[i])
			m.expect(restorable...)
		}
		m.must(os.Rename(away, paths[i]))
	}
}

func TestEveryTimeGivesItsWritesOrIsRefused(t *testing.T) {
	const steps = 40
	for name, upgradeAt := range map[string]int{"at version 4": 0, "across the upgrade": steps / 2, "at version 3": -1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := &model{rig: newOldRig(t), rng: testkit.NewRand(t)}
			for step := range steps {
				if step == upgradeAt {
					m.upgrade()
				}
				if step == 0 {
					m.primary, m.backup = m.lead(), m.member()
					m.note(m.write(true))
				}
				m.step()
				m.expect(moment{m.now(), m.moments[len(m.moments)-1].text})
			}
			m.judge(upgradeAt == 0)
		})
	}
}

func (m *model) judge(hasAllRecords bool) {
	m.retire(m.primary)
	m.expect(m.proven...)
	if survey := m.survey(); !survey.IsWhole() {
		m.t.Fatalf("nothing was lost, but the survey has %v and %v", survey.Damage, survey.Gaps)
	}
	if restorable := m.restorable(m.moments); hasAllRecords {
		for _, pattern := range []string{"segments/*", "snapshots/*base", "segments", "snapshots"} {
			m.loseEach(pattern, restorable)
		}
	}
	for _, path := range append(m.objects("segments/*"), m.objects("records/*")...) {
		if m.rng.IntN(5) == 0 {
			m.must(os.Remove(path))
		}
	}
	m.restorable(m.moments)
}
