package fusedev

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// An app that makes or removes a file waits for some ten answers in a row. So for
	// namingTime after a name has changed, the next request is expected within namingGap.
	namingTime, namingGap = 2 * time.Millisecond, 150 * time.Microsecond
	// Two misses within missGap are a cold cache, and another is expected as soon.
	missGap = 700 * time.Microsecond

	// processorsPerVigil keeps most of a node for its other work, whatever its tenants do.
	processorsPerVigil = 4
	// A yield that takes crowdedYield gave the processor to a stranger, and requests waited
	// for it where they would have woken a sleeper. No vigil begins for crowdedRest after it.
	crowdedYield, crowdedRest = time.Millisecond, 50 * time.Millisecond
)

var (
	epoch     = time.Now()
	vigils    atomic.Int32 // in all mounts
	restUntil atomic.Int64 // since the epoch
)

// vigil decides when the server waits for a request awake. Being woken takes
// several times as long as most answers do, and the app waits for both.
type vigil struct {
	until, namedAt, missedAt atomic.Int64 // since the epoch
}

func (v *vigil) answered(op Op) {
	now := int64(time.Since(epoch))
	if op == opUnlink || op == opRename || op == opCreate {
		v.namedAt.Store(now)
	}
	switch {
	case op == opRead && now-v.missedAt.Swap(now) < int64(missGap):
		v.until.Store(now + int64(missGap))
	case now-v.namedAt.Load() < int64(namingTime):
		v.until.Store(max(v.until.Load(), now+int64(namingGap)))
	}
}

// cancel ends the expectation of a request.
func (v *vigil) cancel() { v.until.Store(0) }

func (v *vigil) due() bool { return int64(time.Since(epoch)) < v.until.Load() }

// begin reports whether to stay awake, and if so end must follow.
func (v *vigil) begin() bool {
	if !v.due() || int64(time.Since(epoch)) < restUntil.Load() {
		return false
	}
	if int(vigils.Add(1)) > runtime.GOMAXPROCS(0)/processorsPerVigil {
		v.end()
		return false
	}
	return true
}

func (v *vigil) end() { vigils.Add(-1) }

// pause lets the app run, if it was woken on this processor, and reports whether to look again.
func (v *vigil) pause() bool {
	began := time.Since(epoch)
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // never fails
	if now := time.Since(epoch); now-began > crowdedYield {
		restUntil.Store(int64(now + crowdedRest))
		v.cancel()
	}
	return v.due()
}
