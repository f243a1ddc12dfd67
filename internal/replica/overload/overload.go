// Package overload tells a tenant that a member or a gateway is refusing requests for want of capacity,
// and what it has run out of. It also tells gateways how short of CPU a node is. It decides nothing.
//
// A [Watch] has a goroutine only from a refusal until refusals have ceased.
package overload

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	interval = time.Second
	// An overload has ended after this many intervals without a refusal.
	calmIntervals = 5
	// A resource is the bottleneck if it is in use, or is waited for, for these shares of an interval.
	busyCPU, diskWait, commitWait = 0.8, 0.4, 0.25
)

// Usage holds counters that only grow.
type Usage struct {
	// CPUBusy and CPUIdle add up over the processors that the node may use.
	CPUBusy, CPUIdle time.Duration
	// DiskWait is the part of CPUIdle for which a task was waiting for a disk.
	DiskWait time.Duration
	// CommitWait is the time for which the primary took no writes, because too many were uncommitted.
	CommitWait time.Duration
}

// Watch follows one member's overloads. It is safe for concurrent use.
type Watch struct {
	// Usage reads the counters, and Report records an event.
	Usage  func() Usage
	Report func(kind, message string)

	refusals   atomic.Uint64
	watching   atomic.Bool
	bottleneck atomic.Pointer[status.Bottleneck]
}

// Refused notes that a request was refused as overloaded. The watch lasts no longer than ctx.
func (w *Watch) Refused(ctx context.Context) {
	if n := w.refusals.Add(1); !w.watching.Load() && w.watching.CompareAndSwap(false, true) {
		go w.watch(ctx, n-1)
	}
}

// Bottleneck returns what the member has run out of, or nothing if it is not overloaded.
func (w *Watch) Bottleneck() status.Bottleneck {
	if b := w.bottleneck.Load(); b != nil {
		return *b
	}
	return ""
}

func (w *Watch) watch(ctx context.Context, before uint64) {
	defer w.watching.Store(false)
	defer w.bottleneck.Store(nil)
	began, last, seen := time.Now(), w.Usage(), before
	reported := map[status.Bottleneck]bool{}
	for calm := 0; calm < calmIntervals; calm++ {
		if !notify.Sleep(ctx, interval) {
			return
		}
		usage := w.Usage()
		if n := w.refusals.Load(); n > seen {
			b := bottleneck(last, usage)
			seen, calm = n, -1
			w.bottleneck.Store(&b)
			if !reported[b] {
				reported[b] = true
				w.Report("overloaded", "refusing requests, because "+b.Advice())
			}
		}
		last = usage
	}
	length := time.Since(began).Round(time.Second) - calmIntervals*interval
	w.Report("overload-ended", fmt.Sprintf("refused %d requests in %v, besides those that gateways refused", seen-before, length))
}

// bottleneck judges one interval.
func bottleneck(from, to Usage) status.Bottleneck {
	busy, idle := to.CPUBusy-from.CPUBusy, to.CPUIdle-from.CPUIdle
	switch {
	case busy > 0 && float64(busy) >= busyCPU*float64(busy+idle):
		return status.BottleneckCPU
	case float64(to.DiskWait-from.DiskWait) >= diskWait*float64(interval):
		return status.BottleneckDisk
	case float64(to.CommitWait-from.CommitWait) >= commitWait*float64(interval):
		return status.BottleneckLink
	}
	return status.BottleneckApp
}
