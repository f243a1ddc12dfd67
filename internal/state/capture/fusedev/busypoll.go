package fusedev

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/threads"
)

const (
	// An app that makes or removes a file waits for some ten answers in a row. So for
	// namingTime after a name has changed, the next request is expected within namingGap,
	// which allows for the app's own work between two of them.
	// The same goes for an app that visits one file or directory within missGap of another.
	namingTime, namingGap = 2 * time.Millisecond, 400 * time.Microsecond
	// Two misses within missGap are a cold cache, and another is expected as soon.
	missGap = 700 * time.Microsecond

	// processorsPerBusyPoll keeps most of a node for its other work, whatever its tenants do.
	processorsPerBusyPoll = 4
	// A yield that takes crowdedYield gave the processor to a stranger, and requests waited
	// for it where they would have woken a sleeper. That happens now and then beside idle processors too.
	// But if it comes within crowdedGap of the last, or of a rest, no busy poll begins for crowdedRest.
	crowdedYield, crowdedGap, crowdedRest = time.Millisecond, 5 * time.Millisecond, 50 * time.Millisecond
)

var (
	epoch     = time.Now()
	busyPolls atomic.Int32 // in all mounts

	restUntil, suspectUntil atomic.Int64 // since the epoch
)

// busyPoll decides when the server waits for a request awake. Being woken takes
// several times as long as most answers do, and the app waits for both.
type busyPoll struct {
	until, namedAt, missedAt, visitedAt, endedAt atomic.Int64 // since the epoch
}

// visits reports whether a request is to find, open or list something, or for chown or chmod.
func visits(request []byte) bool {
	const access = fuse.FATTR_UID | fuse.FATTR_GID | fuse.FATTR_MODE
	switch Op(headerOf(request).Opcode) {
	case OpLookup, OpOpen, OpOpenDir, OpReadDir, OpReadDirPlus, opMkdir, opRmdir, opSymlink, opLink, opReadlink:
		return true
	case OpGetAttr: // One with a handle may be a write's.
		return (*fuse.GetAttrIn)(unsafe.Pointer(&request[0])).Flags()&fuse.FUSE_GETATTR_FH == 0
	case OpSetAttr:
		return (*fuse.SetAttrIn)(unsafe.Pointer(&request[0])).Valid&access != 0
	}
	return false
}

func (p *busyPoll) answered(request []byte) {
	now, op := int64(time.Since(epoch)), Op(headerOf(request).Opcode)
	walking := visits(request) && now-p.visitedAt.Swap(now) < int64(missGap)
	if walking || op == opUnlink || op == opRename || op == opCreate {
		p.namedAt.Store(now)
	}
	switch {
	case op == opRead && now-p.missedAt.Swap(now) < int64(missGap):
		p.until.Store(now + int64(missGap))
	case now-p.namedAt.Load() < int64(namingTime):
		p.until.Store(max(p.until.Load(), now+int64(namingGap)))
	}
}

// cancel ends the expectation of a request.
func (p *busyPoll) cancel() { p.until.Store(0) }

func (p *busyPoll) due() bool { return int64(time.Since(epoch)) < p.until.Load() }

// begin reports whether to stay awake, and if so end must follow.
func (p *busyPoll) begin() bool {
	if !p.due() || resting() {
		return false
	}
	if int(busyPolls.Add(1)) > min(threads.Most()/processorsPerBusyPoll, runtime.GOMAXPROCS(0)/2) {
		busyPolls.Add(-1)
		return false
	}
	return true
}

func (p *busyPoll) end() {
	busyPolls.Add(-1)
	p.endedAt.Store(int64(time.Since(epoch)))
}

// hadProcessor reports whether a busy poll has ended within that time, and none has found the machine crowded.
func (p *busyPoll) hadProcessor(within time.Duration) bool {
	return !resting() && int64(time.Since(epoch)-within) < p.endedAt.Load()
}

func resting() bool { return int64(time.Since(epoch)) < restUntil.Load() }

// pause lets the app run, if it was woken on this processor, and reports whether to look again.
func (p *busyPoll) pause() bool {
	began := time.Since(epoch)
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // never fails
	if now := time.Since(epoch); now-began > crowdedYield && restIfCrowded(began, now) {
		p.cancel()
	}
	return p.due()
}

// restIfCrowded takes the times of a yield that went to a stranger, and reports whether busy polls now rest.
func restIfCrowded(began, ended time.Duration) bool {
	crowded := int64(began) < suspectUntil.Load()
	if crowded {
		ended += crowdedRest
		restUntil.Store(int64(ended))
	}
	suspectUntil.Store(int64(ended + crowdedGap))
	return crowded
}
