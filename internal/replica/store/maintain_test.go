package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// These entries leave no block in memory, so the volume itself never asks for a checkpoint.
func TestACheckpointFollowsALongLogAtOnceAndAShortOneInTime(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		v := testkit.Must(volume.Create(crashdisk.New(1), "/volume", volume.Options{}))
		defer func() { testkit.Check(t, v.Close()) }()
		testkit.Check(t, follow.Found(v, nil))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		checkpointed := make(chan struct{})
		s := Store{ctx: ctx, Volume: v, follower: testkit.Must(follow.New(v))}
		s.cfg.Checkpointed = func([]byte) { checkpointed <- struct{}{} }
		go func() { _ = s.keepCheckpointing() }() // If it fails, no checkpoint comes.

		for _, c := range []struct {
			logBytes int
			wait     time.Duration
		}{{checkpointLogBytes, 0}, {checkpointLogBytes / 2, checkpointInterval}, {checkpointLogBytes, 0}} {
			synctest.Wait()
			data, began := entry.Entry{Kind: entry.Barrier, Payload: make([]byte, c.logBytes)}.Encode(), time.Now()
			testkit.Must(s.Apply(driver.Entry{Data: data}))
			<-checkpointed
			if time.Since(began) != c.wait {
				t.Errorf("the checkpoint of %d bytes of log came after %v", c.logBytes, time.Since(began))
			}
		}
	})
}
