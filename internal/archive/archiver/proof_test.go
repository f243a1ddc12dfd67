package archiver

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/archive"
	"github.com/driftwell/driftwell/internal/archive/restore"
	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/lineage"
	"github.com/driftwell/driftwell/internal/testkit"
)

// expectUnproven wants a refusal that names the times of two other states.
func (r *rig) expectUnproven(m, before, after moment) {
	r.t.Helper()
	text, err := r.restore(m.at)
	refusal, ok := errors.AsType[*archive.Unproven](err)
	if !ok {
		r.t.Fatalf("the state %s was restored as %q: %v", m.text, text, err)
	}
	r.expect(moment{refusal.Before, before.text}, moment{refusal.After, after.text})
}

// behind makes writes, of which one member hears only when catchUp is called.
func (r *rig) behind(late *Archiver, n int) (moments []moment, catchUp func()) {
	var points []archive.Point
	r.members = r.others(late)
	for range n {
		moments = append(moments, r.write(true))
		version, _, _ := r.volume.Committed()
		points = append(points, archive.Point{Index: r.last, Version: version, Release: r.current().Number, Quiet: true})
	}
	r.members = append(r.members, late)
	return moments, func() {
		for _, p := range points {
			p.Time = r.now()
			late.Applied(p)
		}
	}
}

func (r *rig) others(a *Archiver) (others []*Archiver) {
	for _, other := range r.members {
		if other != a {
			others = append(others, other)
		}
	}
	return others
}

// crash ends a member, which stores nothing more. The store then works.
func (r *rig) crash(a *Archiver) {
	r.store.fill()
	a.Stop()
	r.store.fault.Store(nil)
	r.members = r.others(a)
}

// unshipped makes writes that cannot be stored until the next crash.
func (r *rig) unshipped(n int) []moment {
	r.store.fill()
	return r.writes(n)
}

func (r *rig) restart() {
	for _, a := range r.members {
		r.crash(a)
	}
	r.beginTerm()
	r.commit(nil)
	r.locked(func() {
		r.restarts = r.restarts.With(lineage.Restart{Nonce: 1, Term: r.term})
		r.places = append(r.places, group.RestartPlace{Position: r.log[r.last].Position(), Elections: 1})
	})
}

func TestAShortSegmentHidesNoLongerOne(t *testing.T) {
	r := newRig(t)
	old, next := r.lead(), r.member()
	_, catchUp := r.behind(old, 1) // A follower may have an entry before its leader has applied it.
	catchUp()
	r.must(r.flush(old, false))
	r.crash(old)
	short := r.objects("segments/*")[0]
	r.must(os.Rename(short, r.dir+"/on-its-way"))
	r.members = []*Archiver{next}
	last := r.writes(5)[4]
	r.elect(next)
	r.must(errors.Join(r.flush(next, false), os.Rename(r.dir+"/on-its-way", short)))
	r.expect(last, moment{r.now(), last.text}, moment{archive.Latest, last.text})
}

func TestUndatedCutsAtTheEndAreRestored(t *testing.T) {
	r := newOldRig(t)
	a := r.lead()
	before, undated := r.shipped(a)[2], r.unshipped(4)
	r.crash(a)
	r.lead()
	r.expect(moment{r.now(), undated[3].text})
	r.expectUnproven(undated[3], before, undated[3])
}

func TestAFollowersLateDatesProveNothing(t *testing.T) {
	for name, elect := range map[string]func(*rig, *Archiver){
		"its term has begun": (*rig).elect,
		"it leads before its first entry": func(r *rig, a *Archiver) {
			a.Lead(true)
			r.awaitRound(a)
			r.beginTerm()
		},
		"it is deposed before its first entry": func(r *rig, a *Archiver) {
			a.Lead(true)
			a.Lead(false)
			r.awaitRound(a)
			r.elect(a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newOldRig(t)
			old, next := r.lead(), r.member()
			before := r.shipped(old)[2]
			r.store.fill()
			late, catchUp := r.behind(next, 2)
			r.crash(old)
			catchUp()
			elect(r, next)
			r.expect(r.shipped(next)...)
			r.expectUnproven(late[0], before, late[1])
		})
	}
}

func (r *rig) awaitRound(a *Archiver) {
	a.mu.Lock()
	before := a.begun
	a.mu.Unlock()
	a.rounds.Raise()
	r.must(a.roundEnded.Until(r.t.Context(), func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.ended > before
	}))
}

func TestARestartThatDropsWritesIsAGap(t *testing.T) {
	r := newOldRig(t)
	whole := r.shipped(r.lead())[2]
	r.restart()
	before, dropped := r.shipped(r.lead())[2], r.unshipped(2)
	r.restart()
	r.lead()
	r.expect(whole)
	r.expectUnproven(dropped[0], before, dropped[1])
}

func TestTheLogFromBeforeARestartIsArchived(t *testing.T) {
	r := newRig(t)
	r.lead()
	dropped := r.unshipped(2)
	r.restart()
	r.lead()
	r.expect(dropped...)
}

func TestAnIncarnationsFirstMomentsAreNotItsPredecessors(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	undone := r.shipped(a)[2]
	r.retire(a)
	r.reincarnate(true)
	early := r.writes(2) // while the store is down
	r.lead()
	r.expect(undone)
	r.expectUnproven(early[0], undone, early[1])
}

// restoreDeleted also goes by the catalog's record, as a node does.
func (r *rig) restoreDeleted(choose func(*restore.Origin) (*restore.Moment, error)) (string, error) {
	o := testkit.Must(new(restore.Restorer).Find(r.t.Context(), r.record))
	o.Archive = r.archive
	m, err := choose(o)
	if err != nil {
		return "", err
	}
	return r.rebuild(*m.Plan)
}

func TestADeletedServiceIsRestoredWholeOrByForce(t *testing.T) {
	r := newRig(t)
	a := r.lead()
	before := r.shipped(a)[2]
	early := len(r.objects("segments/*"))
	r.wall.Add(int64(5 * time.Minute)) // The primary's clock is ahead.
	r.write(true)
	last := r.write(false)
	r.retire(a)
	restoreNow := func(force bool) (string, error) {
		return r.restoreDeleted(func(o *restore.Origin) (*restore.Moment, error) {
			m, _, err := o.Now(t.Context(), time.Now(), force)
			return m, err
		})
	}
	if text, err := restoreNow(false); text != last.text {
		t.Errorf("got %q: %v", text, err)
	}
	for len(r.objects("segments/*")) > early {
		r.must(os.Remove(r.objects("segments/*")[0]))
	}
	if text, err := restoreNow(false); !errors.Is(err, archive.ErrNotArchived) {
		t.Errorf("without its end, got %q: %v", text, err)
	}
	if text, err := restoreNow(true); text != before.text {
		t.Errorf("by force, got %q: %v", text, err)
	}
}

func TestAHistoryThatTheDisksHaveAbandonedIsNotTheLatest(t *testing.T) {
	r := newRig(t)
	r.restart()
	r.restart()
	abandoned := r.shipped(r.lead())[1]
	r.stopAll()
	r.restarts, r.places = lineage.Restarts{}, nil
	r.restart()
	live := r.shipped(r.lead())[2]
	r.expect(abandoned, live, moment{archive.Latest, live.text})
}
