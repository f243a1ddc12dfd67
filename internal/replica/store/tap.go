package store

import (
	"context"
	"slices"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Tap is a committed version, and every entry that the Store has applied since.
type Tap struct {
	Base    *volume.View
	Entries *notify.Queue[driver.Entry]
}

// WithTap calls use with a tap that lets at most maxBytes of entries wait. Its context ends when the Store closes.
func (s *Store) WithTap(ctx context.Context, maxBytes int, use func(context.Context, *Tap) error) error {
	tap := &Tap{Entries: notify.NewQueue[driver.Entry](maxBytes)}
	if err := s.Await(ctx, func() bool { return s.addTap(tap) }); err != nil {
		return err
	}
	defer s.removeTap(tap)
	ctx, stop := notify.Either(ctx, s.ctx)
	defer stop()
	return use(ctx, tap)
}

// addTap fails in the middle of a cut, whose first parts the tap would miss.
func (s *Store) addTap(tap *Tap) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if tap.Base == nil && !s.follower.MidCut() {
		tap.Base, s.taps = s.Volume.View(), append(s.taps, tap)
	}
	return tap.Base != nil
}

func (s *Store) removeTap(tap *Tap) {
	defer tap.Base.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taps = slices.DeleteFunc(s.taps, func(t *Tap) bool { return t == tap })
}
