package node

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/watchdog"
)

// watchDisk takes the node out of the cluster for as long as its disk hangs. Its
// members would otherwise count as up, and keep their places, while they do nothing.
func (n *node) watchDisk(ctx context.Context) {
	why := fmt.Errorf("its disk has not finished a read or a write in %v", n.DiskTimeout)
	watchdog.Run(ctx, watchdog.Config{
		FS: disk.OS{}, Path: filepath.Join(n.Dir, "disk-probe"), Calls: &n.diskCalls, Timeout: n.DiskTimeout, Logger: n.Logger,
		OnSlow: func(slow bool) {
			if n.host.DiskIsSlow.Store(slow); slow {
				n.events.Record("", "disk-slow", "the disk takes seconds for each write, so the node's members are replaced where that is possible")
			} else {
				n.events.Record("", "disk-recovered", "the disk is no longer slow, so the node takes members again")
			}
		},
		OnChange: func(hung bool) {
			if n.gateway.SetDiskHung(hung); hung {
				n.peers.Withdraw(why)
				n.events.Record("", "disk-hung", fmt.Sprintf("the node counts as down, because %v", why))
			} else {
				n.peers.Return()
				n.events.Record("", "disk-recovered", "the disk works again, so the node returns to the cluster")
			}
		},
	})
}
