package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// readAhead is how many segments are fetched while one is applied.
const readAhead = 16

// ErrNoBase is the damage of a timeline that has no state at all.
var ErrNoBase = errors.New("it has no base")

// Rebuild takes a new volume to the plan's point. It tells fetched of each part of [Plan.Bytes], one call at a time.
func (p Plan) Rebuild(ctx context.Context, v *volume.Volume, fetched func(bytes int)) error {
	t := p.Timeline
	restsOnListing := p.EndsAt != 0 && !p.Retired && !p.IsEndConfirmed
	if restsOnListing {
		err := t.checkEnd(ctx, p.EndsAt)
		if err != nil {
			return err
		}
	}
	for _, s := range p.steps {
		if name := s.timeline.snapshotObject(s.snapshot); s.snapshot.Kind != Start {
			if err := t.read(ctx, name, fetched, func(r io.Reader) error { return ApplyLeap(r, v) }); err != nil {
				return t.blame(name, err)
			}
		}
		if err := s.timeline.replay(ctx, v, s, fetched); err != nil {
			return err
		}
	}
	if version, _, _ := v.Committed(); version != p.Version {
		return t.damaged(t.object(), fmt.Errorf("it leads to version %d, and not to %d", version, p.Version))
	}
	return nil
}

// blame names an object that was sound by itself, if the error is that it did not fit those before it.
func (t Timeline) blame(name string, err error) error {
	if errors.Is(err, volume.ErrDiverged) || errors.Is(err, volume.ErrVersion) || errors.Is(err, follow.ErrDiverged) {
		return t.damaged(name, err)
	}
	return err
}

func (t Timeline) replay(ctx context.Context, v *volume.Volume, s step, fetched func(bytes int)) (err error) {
	follower, err := follow.New(v)
	if err != nil {
		return err
	}
	defer follower.Reset()
	// Without checkpoints, blocks that are about to be replaced would go to the disk. They
	// run in the background, because their syncs take longer than the decoding does.
	var checkpoints errgroup.Group
	checkpoints.SetLimit(1)
	defer func() { err = errors.Join(err, checkpoints.Wait()) }()
	checkpoint := func() error {
		_, err := v.Checkpoint()
		return err
	}
	at := s.snapshot.Index
	return t.eachSegment(ctx, s.segments, func(segment Segment, c content) error {
		for _, e := range c.entries {
			if e.Index <= at || e.Index > s.through {
				continue
			}
			if v.Stats().CheckpointDue {
				checkpoints.TryGo(checkpoint)
			}
			if _, err := follower.Apply(e.Term, e.Data, e.Mark); err != nil {
				return t.blame(t.object("segments", segment.name()), err)
			}
			at = e.Index
		}
		fetched(int(segment.Bytes))
		return nil
	})
}

// eachSegment gives use the content of each, in order, and fetches ahead of it.
func (t Timeline) eachSegment(ctx context.Context, segments []Segment, use func(Segment, content) error) error {
	type result struct {
		content
		err error
	}
	var fetching sync.WaitGroup
	defer fetching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []chan result
	for i, s := range segments {
		for _, next := range segments[i+len(ahead) : min(i+readAhead, len(segments))] {
			done := make(chan result, 1)
			ahead = append(ahead, done)
			fetching.Go(func() {
				c, err := t.readSegment(ctx, next)
				done <- result{c, err}
			})
		}
		got := <-ahead[0]
		if ahead = ahead[1:]; got.err != nil {
			return got.err
		}
		if err := use(s, got.content); err != nil {
			return err
		}
	}
	return nil
}
