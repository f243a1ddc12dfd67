package replica

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/replica/reader"
	"github.com/driftwell/driftwell/internal/replica/wake"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// checkpointInterval bounds the log that a restarted member must replay.
	checkpointInterval = 5 * time.Second
	checkpointPoll     = 100 * time.Millisecond

	// A new primary's cache is warmed with what has changed in the last one or two
	// recentPeriods, up to maxWarmBytes.
	recentPeriod = 2 * time.Minute
	maxWarmBytes = 1 << 30
	// The first primary's is filled up to the machine's memory divided by importWarmShare.
	importWarmShare = 3

	// The scrub reads 16 MiB/s, and rests between passes for as long as the last
	// took, or scrubRest if that is longer.
	scrubStepBytes    = 4 << 20
	scrubStepInterval = 250 * time.Millisecond
	scrubRest         = 15 * time.Second
)

// store is an open volume, and the background work that keeps it sound.
type store struct {
	member   *member
	volume   *volume.Volume
	follower *follow.Follower
	encoder  *patch.Encoder
	reader   *reader.Reader
	indexing atomic.Bool
	shown    atomic.Uint64
	// quiet is the last version at which no write request was running.
	quiet atomic.Uint64
	// committed is broadcast after each entry that is applied.
	committed notify.Signal
	pins      pins
	edition   atomic.Pointer[edition]
	// released is broadcast when the edition changes.
	released notify.Signal

	closing    <-chan struct{}
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// newStore takes ownership of v, if it succeeds. Whatever makes the volume
// unusable later ends the stay.
func newStore(ctx context.Context, owner *stay, v *volume.Volume) (*store, error) {
	m := owner.member
	follower, err := follow.New(v)
	if err != nil {
		return nil, err
	}
	s := &store{
		member: m, volume: v, follower: follower,
		encoder: patch.NewEncoder(v, patch.Options{Logger: m.logger}),
		reader: reader.New(reader.Config{
			Volume: v, Dir: filepath.Join(m.host.mountsDir(m.id), "readers"), Logger: m.logger, OnEvent: m.record,
		}),
	}
	// Any full copy may be the next primary, which must not start with a cold index.
	follower.Warm(s.encoder)
	equipped, err := s.openBook(ctx)
	if err != nil {
		s.letGo()
		return nil, err
	}
	s.show()

	ctx, s.cancel = context.WithCancel(context.Background())
	s.closing = ctx.Done()
	for _, work := range []func() error{
		func() error { return s.checkpointLoop(ctx, owner.checkpointed) },
		func() error { return s.scrubLoop(ctx, &m.wakefulness) },
		func() error {
			if !m.wakefulness.Await(ctx) {
				return nil
			}
			s.indexing.Store(true)
			defer s.indexing.Store(false)
			return s.encoder.BuildIndex(ctx)
		},
		func() error { return s.watch(ctx) },
		func() error { return s.equipLoop(ctx, equipped, &owner.machine.mu) },
	} {
		s.goroutines.Go(func() {
			if err := work(); err != nil && ctx.Err() == nil {
				owner.fail(err)
			}
		})
	}
	return s, nil
}

// show tells the reader of the committed version. The caller has the follower to itself.
func (s *store) show() {
	moment := s.follower.Moment()
	if moment.Quiet {
		s.quiet.Store(uint64(s.follower.Version()))
	}
	s.shown.Store(uint64(s.follower.Version()))
	s.reader.Committed(s.follower.Version(), moment.Quiet, moment.Locks)
}

// version returns the committed version. No answer shows a later one.
func (s *store) version() id.Version { return id.Version(s.shown.Load()) }

func (s *store) watch(ctx context.Context) error {
	select {
	case <-s.volume.Failed():
		return s.volume.Err()
	case <-ctx.Done():
		return nil
	}
}

// checkpointLoop sleeps without a timer while nothing is committed.
func (s *store) checkpointLoop(ctx context.Context, checkpointed func(mark []byte)) error {
	for changed, aged := s.committed.Wait(), time.Now(); ; {
		var tidy <-chan time.Time
		if s.bloated() {
			tidy = time.After(checkpointInterval)
		}
		select {
		case <-changed:
		case <-tidy:
		case <-ctx.Done():
			return nil
		}
		for due := time.Now().Add(checkpointInterval); time.Now().Before(due) && !s.volume.Stats().CheckpointDue; {
			if !notify.Sleep(ctx, checkpointPoll) {
				return nil
			}
		}
		if time.Since(aged) >= recentPeriod {
			aged = time.Now()
			s.volume.Age()
		}
		changed = s.committed.Wait()
		mark, err := s.follower.Checkpoint()
		switch {
		case err == nil:
			checkpointed(mark)
		case errors.Is(err, syscall.ENOSPC) && s.volume.Err() == nil:
			// The last checkpoint still stands, and so does the log since.
			s.committed.Broadcast()
			notify.Sleep(ctx, time.Second)
		default:
			return fmt.Errorf("checkpoint: %w", err)
		}
	}
}

// bloated reports whether the volume takes much more disk than its files need.
// Old versions hold that until their views close, and a checkpoint then gives it back.
func (s *store) bloated() bool {
	const trifleBytes = 16 << 20
	stats := s.volume.Stats()
	return stats.DiskBytes > (stats.StateBytes+stats.SystemBytes)*9/8+trifleBytes
}

// scrubLoop leaves a sleeping member to the host's rounds.
func (s *store) scrubLoop(ctx context.Context, w *wake.State) error {
	for rest := scrubStepInterval; w.Await(ctx) && notify.Sleep(ctx, rest); {
		began := time.Now()
		if err := s.scrub(ctx); err != nil {
			return err
		}
		rest = max(scrubRest, time.Since(began))
	}
	return nil
}

// scrub makes one pass, looking for damage in the blocks that nobody reads (I5).
func (s *store) scrub(ctx context.Context) error {
	for {
		wrapped, err := s.volume.Scrub(scrubStepBytes)
		if err != nil {
			return fmt.Errorf("scrub: %w", err)
		}
		if wrapped || !notify.Sleep(ctx, scrubStepInterval) {
			return nil
		}
	}
}

func (s *store) isClosing() bool {
	select {
	case <-s.closing:
		return true
	default:
		return false
	}
}

// close drops whatever is not in a checkpoint.
func (s *store) close() error {
	s.cancel()
	s.goroutines.Wait()
	s.letGo()
	return s.volume.Close()
}

// letGo ends all use of the volume.
func (s *store) letGo() {
	s.member.edition.Store(nil)
	s.reader.Close()
	s.follower.Reset()
	s.encoder.Close()
}
