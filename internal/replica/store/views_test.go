package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/capture/locks"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAVerificationDoesNotWaitForACopyThatHasGone(t *testing.T) {
	var s Store
	s.ctx, s.cancel = context.WithCancelCause(t.Context())
	s.cancel(ErrClosed)
	if _, err := s.PinnedView(t.Context(), "pin"); !errors.Is(err, ErrClosed) {
		t.Errorf("the error is %v", err)
	}
}

// A write may take all of its request_timeout, which is far longer than others can be held for it.
func TestASnapshotWaitsForAWriteThatOutlastsThePause(t *testing.T) {
	for _, took := range []time.Duration{29 * time.Second, time.Hour} {
		testkit.Bubble(t, func(t *testing.T) {
			v := testkit.Must(volume.Create(crashdisk.New(1), "/volume", volume.Options{}))
			defer func() { testkit.Check(t, v.Close()) }()
			s := Store{ctx: t.Context(), Volume: v, follower: new(follow.Follower)}
			defer time.AfterFunc(took, func() {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.giveQuietViews()
				s.committed.Broadcast()
			}).Stop()
			view, quiet := s.QuietView(t.Context(), func(context.Context) error { return errors.New("it is still running") })
			view.Close()
			if quiet != (took < time.Minute) {
				t.Errorf("with a write of %v, quiet is %v", took, quiet)
			}
		})
	}
}

// The first pause may meet a long write, or be another backup's, which is then given up. Short writes still overlap after it.
func TestASnapshotPausesAgainOnceALongWriteHasHadItsTime(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		v := testkit.Must(volume.Create(crashdisk.New(1), "/volume", volume.Options{}))
		defer func() { testkit.Check(t, v.Close()) }()
		s, began := Store{ctx: t.Context(), Volume: v, follower: new(follow.Follower)}, time.Now()
		view, quiet := s.QuietView(t.Context(), func(context.Context) error {
			if time.Since(began) < 10*time.Second {
				return errors.New("it is still running")
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.giveQuietViews()
			return nil
		})
		view.Close()
		if !quiet {
			t.Error("a write of ten seconds, amid short ones, left no quiet version")
		}
	})
}

// Every version that has the later write has the first half of the other too.
func TestASnapshotBesideAWriteThatNeverEndsHasAllThatCommittedAndSaysSo(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		v := testkit.Must(volume.Create(crashdisk.New(1), "/volume", volume.Options{}))
		defer func() { testkit.Check(t, v.Close()) }()
		head := testkit.Must(v.Head())
		for _, name := range []string{"half", "acknowledged"} {
			testkit.Must(head.Create(volume.RootInode, name, volume.NewFile{Mode: 0o644}, 1))
			cut := testkit.Must(head.Seal())
			testkit.Check(t, v.Commit(cut.Version(), nil))
			cut.Release()
		}
		s := Store{ctx: t.Context(), Volume: v, follower: new(follow.Follower)}
		view, quiet := s.QuietView(t.Context(), func(context.Context) error { return errors.New("it is still running") })
		defer view.Close()
		testkit.Must(view.Lookup(volume.RootInode, "acknowledged"))
		testkit.Must(view.Lookup(volume.RootInode, "half"))
		if quiet {
			t.Error("it holds half of a write, and is said to be quiet")
		}
	})
}

// halfDone returns a copy that has just committed half of a write, in a quiet version with that lock report, and a function that commits the rest.
func halfDone(t *testing.T, lockReport []byte) (_ *Store, finish func()) {
	v := testkit.Must(volume.Create(crashdisk.New(1), "/volume", volume.Options{}))
	t.Cleanup(func() { testkit.Check(t, v.Close()) })
	testkit.Check(t, follow.Found(v, nil))
	s, head := &Store{ctx: t.Context(), Volume: v, follower: testkit.Must(follow.New(v))}, testkit.Must(v.Head())
	commit := func(name string) {
		s.mu.Lock()
		defer s.mu.Unlock()
		testkit.Must(head.Create(volume.RootInode, name, volume.NewFile{Mode: 0o644}, 1))
		cut := testkit.Must(head.Seal())
		defer cut.Release()
		testkit.Check(t, v.Commit(cut.Version(), nil))
		s.noteUnanswered(lockReport)
		s.committed.Broadcast()
	}
	commit("half")
	return s, func() { commit("rest") }
}

// snapshotOf returns whether a snapshot has the rest of that write, and whether it is said to be quiet.
func snapshotOf(t *testing.T, s *Store) (whole, quiet bool) {
	view, quiet := s.QuietView(t.Context(), func(context.Context) error { t.Error("writes were held"); return nil })
	defer view.Close()
	_, err := view.Lookup(volume.RootInode, "rest")
	return err == nil, quiet
}

func TestASnapshotWaitsForAnUnansweredWriteAndSaysSo(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s, finish := halfDone(t, locks.Report{Unanswered: 1}.Encode())
		defer time.AfterFunc(29*time.Second, finish).Stop()
		if whole, quiet := snapshotOf(t, s); !whole || quiet {
			t.Errorf("whole is %v, and quiet %v", whole, quiet)
		}
		began := time.Now()
		if _, quiet := snapshotOf(t, s); quiet || time.Since(began) > 0 {
			t.Errorf("the next took %v, and quiet is %v", time.Since(began), quiet)
		}
	})
}

func TestASnapshotWaitsForNoUnansweredWriteOfAnAppThatHasStartedSince(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s, _ := halfDone(t, locks.Report{Unanswered: 1}.Encode())
		began := time.Now()
		time.AfterFunc(time.Second, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.noteUnanswered(nil)
			s.committed.Broadcast()
		})
		if _, quiet := snapshotOf(t, s); !quiet || time.Since(began) > time.Second {
			t.Errorf("it took %v, and quiet is %v", time.Since(began), quiet)
		}
	})
}

func TestASnapshotStopsWaitingForAnUnansweredWriteThatGoesOnForLongAndSaysSo(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s, finish := halfDone(t, locks.Report{Unanswered: 1}.Encode())
		defer time.AfterFunc(time.Minute, finish).Stop()
		if whole, quiet := snapshotOf(t, s); whole || quiet {
			t.Errorf("whole is %v, and quiet %v", whole, quiet)
		}
	})
}

// No write is running while the app works on a WebSocket's message, or goes on after it has answered.
func TestASnapshotHoldsWhatACrashWouldLeaveOfUnseenWork(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		s, finish := halfDone(t, nil)
		defer time.AfterFunc(time.Second, finish).Stop()
		if whole, quiet := snapshotOf(t, s); whole || !quiet {
			t.Errorf("whole is %v, and quiet %v", whole, quiet)
		}
	})
}
