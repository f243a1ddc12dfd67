package store

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// These two bound the log that a restarted member must replay, and that the group must therefore keep.
	checkpointLogBytes = 8 << 20
	checkpointInterval = 5 * time.Second

	checkpointPoll = 100 * time.Millisecond
	// The volume remembers which blocks have changed in the last one or two recentPeriods, to warm a new primary's cache.
	recentPeriod = 2 * time.Minute

	// The scrub reads scrubStepBytes in each ScrubStepInterval. Between passes it
	// rests for as long as the last one took, and at least for ScrubRest.
	scrubStepBytes    = 4 << 20
	ScrubStepInterval = 250 * time.Millisecond
	ScrubRest         = 15 * time.Second
	// One pass in diskScrubInterval goes past the kernel's cache.
	diskScrubInterval = 10 * time.Minute
)

func (s *Store) maintain(prepared id.Release) {
	works := []func() error{s.watchVolume, func() error { return s.keepReaderPrepared(prepared) }}
	if !s.Volume.IsPartial() {
		works = append(works, s.keepCheckpointing, s.keepScrubbing, s.buildIndex)
	}
	for _, work := range works {
		s.goroutines.Go(func() {
			if err := work(); err != nil && s.ctx.Err() == nil {
				s.cfg.Fail(err)
			}
		})
	}
}

func (s *Store) watchVolume() error {
	if !notify.Await(s.ctx, s.Volume.Failed()) {
		return nil
	}
	return s.Volume.Err()
}

func (s *Store) buildIndex() error {
	if !s.cfg.AwaitAwake(s.ctx) {
		return nil
	}
	s.indexing.Store(true)
	defer s.indexing.Store(false)
	return s.Encoder.BuildIndex(s.ctx)
}

// Checkpoint makes the committed version durable, tells the group, and returns the log's mark for it.
func (s *Store) Checkpoint() (mark []byte, err error) {
	s.unsavedLogBytes.Store(0)
	if mark, err = s.follower.Checkpoint(); err == nil {
		s.cfg.Checkpointed(mark)
	}
	return mark, err
}

func (s *Store) checkpointDue() bool {
	return s.Stats().CheckpointDue || s.unsavedLogBytes.Load() >= checkpointLogBytes
}

// awaitCheckpoint returns when one is due, or false if the store closes first. It looks again only after a
// commit, so one write alone does not have it wake fifty times.
func (s *Store) awaitCheckpoint() bool {
	deadline := time.Now().Add(checkpointInterval)
	timer := time.NewTimer(checkpointInterval)
	defer timer.Stop()
	for changed := s.committed.Wait(); !s.checkpointDue(); changed = s.committed.Wait() {
		if !notify.Sleep(s.ctx, min(checkpointPoll, time.Until(deadline))) {
			return false
		} else if !time.Now().Before(deadline) {
			return true
		}
		select {
		case <-changed:
		case <-timer.C:
			return true
		case <-s.ctx.Done():
			return false
		}
	}
	return true
}

// keepCheckpointing has no timer while nothing is committed.
func (s *Store) keepCheckpointing() error {
	for changed, aged := s.committed.Wait(), time.Now(); ; {
		var reclaim <-chan time.Time
		if s.bloated() {
			reclaim = time.After(checkpointInterval)
		}
		select {
		case <-changed:
		case <-reclaim:
		case <-s.ctx.Done():
			return nil
		}
		if !s.awaitCheckpoint() {
			return nil
		}
		if time.Since(aged) >= recentPeriod {
			aged = time.Now()
			s.Volume.Age()
		}
		changed = s.committed.Wait()
		if _, err := s.Checkpoint(); errors.Is(err, syscall.ENOSPC) && s.Volume.Err() == nil {
			// The last checkpoint still stands, and so does the log since. Try again.
			s.committed.Broadcast()
			notify.Sleep(s.ctx, time.Second)
		} else if err != nil {
			return fmt.Errorf("checkpoint: %w", err)
		}
	}
}

// bloated reports whether the volume takes much more disk than its files need.
// Old versions hold that space until their views close, and a checkpoint then gives it back.
func (s *Store) bloated() bool {
	const negligibleBytes = 16 << 20
	stats := s.Stats()
	return stats.DiskBytes > (stats.StateBytes+stats.SystemBytes)*9/8+negligibleBytes
}

// keepScrubbing pauses while the member sleeps. The host scrubs sleeping members, one at a time.
func (s *Store) keepScrubbing() error {
	rest := ScrubStepInterval
	if s.cfg.IsResumed {
		rest = ScrubRest
	}
	for s.cfg.AwaitAwake(s.ctx) && notify.Sleep(s.ctx, rest) {
		began := time.Now()
		s.Scrub(s.ctx)
		rest = max(ScrubRest, time.Since(began))
	}
	return nil
}

// ScrubImage reads the current release's image from the disk without a pause, and restores it if it is damaged.
func (s *Store) ScrubImage(ctx context.Context) (wasDamaged bool) {
	return s.cfg.Sandbox.ScrubImage(ctx, s.Releases().Current.ImageDigest, nil)
}

// Scrub reads the whole volume once, to find damage in the blocks that nothing else reads (I5).
func (s *Store) Scrub(ctx context.Context) {
	step := s.Volume.Scrub
	// The only copy could not be rebuilt, so it is better off with what the cache has.
	if last := s.diskScrubbedAt.Load(); !s.cfg.Sole && (last == nil || time.Since(*last) >= diskScrubInterval) {
		step = s.Volume.ScrubDisk
		defer func() { s.diskScrubbedAt.Store(new(time.Now())) }()
	}
	for {
		wrapped, err := step(scrubStepBytes)
		if err != nil && s.ctx.Err() == nil {
			s.cfg.Fail(fmt.Errorf("scrub: %w", err))
		}
		if err != nil || wrapped || !notify.Sleep(ctx, ScrubStepInterval) {
			return
		}
	}
}
