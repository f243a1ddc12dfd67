package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/replica/follow"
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
			if view.Close(); quiet != (took < time.Minute) {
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
		if view.Close(); !quiet {
			t.Error("a write of ten seconds, amid short ones, left no quiet version")
		}
	})
}

// Every version that has the later write has the first half of the other too.
func TestASnapshotHoldsNoPartOfAWriteThatNeverEnds(t *testing.T) {
	if testkit.KnownBug(t, "it holds half of a write") {
		return
	}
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
		view, _ := s.QuietView(t.Context(), func(context.Context) error { return errors.New("it is still running") })
		defer view.Close()
		testkit.Must(view.Lookup(volume.RootInode, "acknowledged"))
		if _, err := view.Lookup(volume.RootInode, "half"); err == nil {
			t.Error("it holds half of a write")
		}
	})
}
