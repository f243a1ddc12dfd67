package e2e_test

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/test/rig"
)

// opsStall lets a disk work for 50 ms in every 5 s, until the test ends.
func opsStall(c *rig.Cluster, node string) {
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for notify.Sleep(ctx, 50*time.Millisecond) && c.HangDisk(context.Background(), node) == nil {
			notify.Sleep(ctx, 5*time.Second)
			_ = c.ThawDisk(context.Background(), node) // the cluster's end thaws it too
		}
	}()
	c.T.Cleanup(func() { stop(); <-ended })
}
