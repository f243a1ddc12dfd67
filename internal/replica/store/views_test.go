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
