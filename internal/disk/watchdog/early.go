package watchdog

// The timeout of [Run] must outlast the stalls of a busy or shared disk, which is long for a client to wait.
// [Early] gives a verdict sooner, but only where that helps, and only on more evidence.

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// An early tick is this part of the timeout, but no shorter than minEarlyTick.
	earlyTicksPerTimeout, minEarlyTick = 50, 200 * time.Millisecond
	// stallTicks is how long both a request and a probe must have waited.
	stallTicks = 7
	// The probe gets a tick more for each bytesPerTick that was written in about the last recentTicks before it.
	bytesPerTick, recentTicks = 8 << 20, 10
	// A call that is overdue is a hang only beside promptProbes in a row. Otherwise the whole disk is just slow.
	promptProbes = 4
	// restTicks is how long a disk that has stalled gets the full timeout: ten minutes, by default.
	restTicks = 3000
)

// Early watches a disk closely while a request waits. Its fields must not change once it is in use.
type Early struct {
	// Path names a file of the watchdog's own, and Timeout is [Config.Timeout].
	FS      disk.FS
	Path    string
	Timeout time.Duration
	// Calls are the disk's other users', and Requests those that primaries are serving. Nothing else may tick either.
	Calls, Requests *Calls
	// OthersCanServe reports whether nodes whose disks are prompt now could take over a request that waits.
	OthersCanServe func(context.Context) bool
	// OnChange is as [Config.OnChange].
	OnChange func(hung bool)

	mu      sync.Mutex
	running *trial
}

// trial is one probe. Its err is set before done is closed.
type trial struct {
	done chan struct{}
	err  error
}

func (e *Early) tick() time.Duration { return max(e.Timeout/earlyTicksPerTimeout, minEarlyTick) }

// probe begins one, or returns the one that is running.
func (e *Early) probe() *trial {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.running == nil || notify.Closed(e.running.done) {
		t := &trial{done: make(chan struct{})}
		e.running = t
		go func() { t.err = probe(e.FS, e.Path); close(t.done) }()
	}
	return e.running
}

// IsPrompt reports whether the disk takes a write within a tick. It is for another node's OthersCanServe.
func (e *Early) IsPrompt(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, e.tick())
	defer cancel()
	t := e.probe()
	notify.Await(ctx, t.done)
	return notify.Closed(t.done) && t.err == nil
}

// Run watches until ctx ends. A probe that hangs outlives it.
func (e *Early) Run(ctx context.Context) {
	ticker := time.NewTicker(e.tick())
	defer ticker.Stop()
	var seen evidence
	for hung, resting := false, 0; notify.Await(ctx, ticker.C); resting = max(resting-1, 0) {
		e.Requests.tick()
		waitedTicks := e.Requests.oldestTicks()
		if stalled := seen.update(e.Calls); stalled {
			resting = restTicks
		}
		switch {
		case hung:
			if resting = restTicks; seen.probe == nil && !seen.callIsOverdue {
				hung = false
				e.OnChange(hung)
			}
		case resting > 0 || waitedTicks == 0:
		case waitedTicks >= stallTicks && seen.showsHang() && e.OthersCanServe(ctx) && seen.showsHang():
			hung = true
			e.OnChange(hung)
		case seen.probe == nil:
			seen.begin(e.probe(), e.Calls)
		}
	}
}

// evidence is what [Early.Run] knows of the disk.
type evidence struct {
	// probe is nil unless one was running at the last tick, for probeTicks of the allowedTicks.
	probe                    *trial
	probeTicks, allowedTicks int
	// prompt counts the probes in a row that took less than a tick.
	prompt        int
	callIsOverdue bool
	// syncs and writtenBytes are the counts of [Calls] at the last tick. recentBytes fades with its age.
	syncs, writtenBytes, recentBytes int64
}

func (v *evidence) begin(probe *trial, calls *Calls) {
	v.probe, v.probeTicks, v.syncs = probe, 0, calls.syncs.Load()
	v.allowedTicks = stallTicks + int(v.recentBytes/bytesPerTick)
}

// update takes a tick, and reports whether a stall has just ended by itself.
func (v *evidence) update(calls *Calls) (stalled bool) {
	writtenBytes, syncs := calls.writtenBytes.Load(), calls.syncs.Load()
	v.recentBytes += writtenBytes - v.writtenBytes - v.recentBytes/recentTicks
	otherWriteEnded := syncs != v.syncs
	v.writtenBytes, v.syncs, v.callIsOverdue = writtenBytes, syncs, calls.tick()
	switch {
	case v.probe == nil:
		v.prompt = 0
	case notify.Closed(v.probe.done):
		v.probe = nil
		if v.probeTicks == 0 {
			v.prompt++
		}
		return v.probeTicks >= stallTicks
	default:
		v.probeTicks, v.prompt = v.probeTicks+1, 0
		if otherWriteEnded { // The disk is only slow so far.
			v.allowedTicks = max(v.allowedTicks, v.probeTicks+stallTicks)
		}
	}
	return false
}

func (v *evidence) showsHang() bool {
	if v.probe == nil {
		return v.callIsOverdue && v.prompt >= promptProbes
	}
	return v.probeTicks >= v.allowedTicks && !notify.Closed(v.probe.done)
}
