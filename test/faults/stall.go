package faults

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

// A very slow disk takes writes for stallGap, and then none for stallFor, which is half of --disk-timeout.
const (
	stallFor = 5 * time.Second
	stallGap = 50 * time.Millisecond
)

// Faults of disks that return no error.
var (
	// HungDisk makes every write to a node's disk wait until the fault is mended.
	HungDisk = Fault{Name: "hung-disk", harm: disables, occupies: true, sign: `node=NODE event=disk-hung`,
		strike: func(b *Blow) func() { b.do(b.cluster.HangDisk); return func() { b.do(b.cluster.ThawDisk) } }}
	// VerySlowDisk makes each wait for seconds, but never for long enough to count as hung.
	VerySlowDisk = Fault{Name: "very-slow-disk", harm: disables, occupies: true, sign: `msg="the disk is slow" node=NODE `, strike: slowDisk}
)

// Stalls lists those. They take seconds to bite, and so have storms of their own and are not in [All].
var Stalls = []Fault{HungDisk, VerySlowDisk}

func slowDisk(b *Blow) (mend func()) {
	ctx, stop := context.WithCancel(b.context())
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil && notify.Sleep(ctx, stallGap) {
			if err = b.cluster.HangDisk(b.context(), b.node); err == nil {
				notify.Sleep(ctx, stallFor)
				err = b.cluster.ThawDisk(b.context(), b.node)
			}
		}
		ended <- err
	}()
	return func() { stop(); b.cluster.Must(<-ended) }
}
