package capture

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/fusedev"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The kernel writes a file's times back without its lock, so it can read them while a truncation
// waits for its answer. The old times then arrive after the new ones, and the file counts as clean.
func TestOldTimesDoNotOverwriteThoseOfATruncation(t *testing.T) {
	t.Parallel()
	// Longer than the kernel's tick, and time enough for a call to reach the mount. A slower call only misses the race.
	const pause = 50 * time.Millisecond
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	closer := startApp(t, "puppet", p.Dir())
	p.must(call{Op: "open", Path: "f", Flags: os.O_RDWR | os.O_CREATE | syscall.O_DIRECT, Mode: 0o666})
	for _, truncation := range []call{
		{Op: "ftruncate", Len: 100},
		{Op: "truncate", Path: "f", Len: 200},
		{Op: "open", Slot: 1, Path: "f", Flags: os.O_RDWR | os.O_TRUNC},
	} {
		func() {
			p.flushMu.Lock() // keeps the probe from flushing first
			defer p.flushMu.Unlock()
			closer.must(call{Op: "open", Path: "f"})
			p.must(call{Op: "write", Len: 4096}) // being direct, leaves the times dirty, and no page
			time.Sleep(pause)
			p.fs.gate.Lock()
			defer p.fs.gate.Unlock()
			p.send(truncation)
			time.Sleep(pause)
			closer.send(call{Op: "close"})
			time.Sleep(pause)
		}()
		if truncated, closed := p.receive(), closer.receive(); truncated.Errno != 0 || closed.Errno != 0 {
			t.Fatalf("%s gave %q, and close %q", truncation.Op, truncated.Errno, closed.Errno)
		}
		p.commit()
		sameTree(t, "after "+truncation.Op+" the volume, against the mount,", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
	}
}

// Nothing in a writeback of times says when the kernel read them. Later ones come from a store through mmap that overlaps
// the call, or from before the clock was put back. The test makes up that request, since the kernel sends it once in some hundred tries.
func TestACutHasTheKernelsTimesWhateverOverlappedTheCall(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(create(0, "f"))
	file := testkit.Must(p.head.Lookup(volume.RootInode, "f")).Inode
	for _, calls := range [][]call{
		{{Op: "ftruncate", Len: 100}},
		{{Op: "utimes", Path: "f", Offset: 1e18}},
		{{Op: "mtime", Path: "f", Offset: 2e18}},
		{{Op: "chmod", Path: "f", Mode: 0o600}},
		{{Op: "close"}, {Op: "truncate", Path: "f", Len: 200}},
	} {
		p.must(calls...)
		var in fuse.SetAttrIn
		in.NodeId, in.Valid = uint64(file), fuse.FATTR_MTIME|fuse.FATTR_CTIME|fuse.FATTR_FH
		in.Mtime, in.Ctime = uint64(time.Now().Unix()+1), uint64(time.Now().Unix()+1)
		if status := p.fs.SetAttr(nil, &in, new(fuse.AttrOut)); !status.Ok() {
			t.Fatal(status)
		}
		p.commit()
		sameTimes(t, p.head, p.app)
	}
}

// sameTimes compares the times of each file.
func sameTimes(t *testing.T, view *volume.View, seenBy *app) {
	t.Helper()
	for name, seen := range seenBy.must(call{Op: "stats"}).Stats {
		got := testkit.Must(view.GetAttr(volume.Inode(seen.Ino)))
		if got.Mtime != seen.Mtim.Nano() || got.Ctime != seen.Ctim.Nano() || got.Atime != seen.Atim.Nano() {
			t.Fatalf("%q is %+v, and the app sees mtime %d, ctime %d and atime %d", name, got, seen.Mtim.Nano(), seen.Ctim.Nano(), seen.Atim.Nano())
		}
	}
}

const racedPages, racedStart, racedEnd = 4, 1000, 9000

// race makes the call that c.To names, while one thread stores to byte c.Flags of each page and another has the pages written back.
func (p puppet) race(c call, o *outcome) error {
	var done atomic.Bool
	var racing sync.WaitGroup
	defer racing.Wait()
	defer done.Store(true)
	racing.Go(func() {
		for store := (call{Op: "store"}); !done.Load(); store.Seed++ {
			store.Offset, store.Text = int64(rand.IntN(racedPages)*volume.BlockSize+c.Flags), fmt.Sprint(store.Seed%10)
			_ = p.touchMapping(store, nil) // the page may be past the end
		}
	})
	racing.Go(func() {
		for !done.Load() {
			_ = unix.SyncFileRange(p.fds[0], 0, 0, unix.SYNC_FILE_RANGE_WRITE)
			if fd, err := unix.Open(c.Path, unix.O_RDONLY, 0); err == nil {
				_ = unix.Close(fd)
			}
		}
	})
	time.Sleep(rand.N(2 * time.Millisecond))
	call := c
	call.Op = c.To
	return p.do(call, o)
}

func TestACutHasWhatTheAppSeesOfCallsThatRaceItsStores(t *testing.T) {
	t.Parallel()
	const outside, inside = 0, 2000
	punch := call{To: "fallocate", Mode: unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, Offset: racedStart, Len: racedEnd - racedStart}
	zero := punch
	zero.Mode = unix.FALLOC_FL_ZERO_RANGE
	for name, c := range map[string]call{
		"punch": punch, "zero": zero, "truncate": {To: "ftruncate", Len: 5000}, "mtime": {To: "mtime", Offset: 1e18},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: 1 << 30}), Options{})
			p.must(create(0, "f"), call{Op: "mmap"})
			for round := range 100 {
				c.Op, c.Path, c.Flags = "race", "f", [...]int{outside, inside}[round%2]
				p.must(call{Op: "write", Len: racedPages * volume.BlockSize, Seed: uint64(round)}, c)
				p.commit()
				sameTree(t, "the cut", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
				sameTimes(t, p.head, p.app)
				if c.To != "fallocate" {
					continue
				}
				for at, b := range testkit.Must(readFile(p.head, "f"))[:racedEnd] {
					if at >= racedStart && at%volume.BlockSize != c.Flags && b != 0 {
						t.Fatalf("byte %d has come back", at)
					}
				}
			}
		})
	}
}

// Before Linux 6.16 a page counts as clean while its copy waits in the kernel's queue, here behind a flood.
func TestAWritebackThatIsQueuedDuringAPunchBringsNothingBack(t *testing.T) {
	t.Parallel()
	// Time enough for a call to reach the mount, or for a punch that does not wait to be answered.
	// A slower one only misses the race.
	const pause = 300 * time.Millisecond
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.cacheInFull()
	storer, flooder := startApp(t, "puppet", p.Dir()), startApp(t, "puppet", p.Dir())
	p.must(create(0, "f"), call{Op: "write", Len: volume.BlockSize, Seed: 1})
	storer.must(create(0, "f"), call{Op: "mmap"}, call{Op: "load", Len: 1})
	flooder.must(create(0, "flood"))
	p.commit()
	func() {
		p.flushMu.Lock() // keeps the probe from flushing
		defer p.flushMu.Unlock()
		defer p.Hold()()
		writes := p.server.Requests()["write"]
		flood := call{Op: "write", Len: (maxBackgroundRequests + 8) * fusedev.MaxDataBytes, Seed: 2}
		flooder.must(flood)
		flooder.send(call{Op: "writeback"})
		eventually(t, "the kernel's queue is full", func() bool {
			return p.server.Requests()["write"] >= writes+maxBackgroundRequests
		})
		p.fs.zeroingMu.Lock()
		p.send(call{Op: "fallocate", Mode: unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, Len: volume.BlockSize})
		eventually(t, "the punch has arrived", func() bool { return p.server.Requests()["fallocate"] == 1 })
		storer.must(call{Op: "store", Text: "x"})
		storer.send(call{Op: "writeback"})
		time.Sleep(pause)
		p.fs.zeroingMu.Unlock()
		time.Sleep(pause)
	}()
	if errno := p.receive().Errno; errno != 0 {
		t.Fatalf("the punch gave %v", errno)
	}
	p.commit()
	if rest := testkit.Must(readFile(p.head, "f"))[1:]; len(bytes.Trim(rest, "\x00")) > 0 {
		t.Error("the punched bytes have come back")
	}
	sameTree(t, "the cut", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
}

func TestATruncationThatChangesNothingLeavesTheCopiesWithTheAppsTimes(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "put", Path: "f", Len: 100}, call{Op: "truncate", Path: "f", Len: 100})
	p.commit()
	sameTimes(t, p.head, p.app)
}

// The kernel marks a file clean before it sends the times, and withdraws the request if the thread is killed while that is queued.
func TestACutHasTheTimesThatAKilledWorkerWasSending(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	for _, change := range []call{
		{Op: "write", Len: 4096}, // being direct, leaves the times dirty, and no page
		{Op: "fallocate", Len: 1 << 20},
		{Op: "fallocate", Len: 4096, Mode: unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE},
	} {
		killAtClose(t, p, change)
		sameTimes(t, p.head, p.app)
	}
}

func TestACutHasTheTimesOfAKilledWorkerThatWroteNothing(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	for range 50 { // until the race is hit
		killAtClose(t, p, call{Op: "writeUnreadable"})
		sameTimes(t, p.head, p.app)
	}
}

// killAtClose commits the call of a worker that is then killed while it closes the file.
func killAtClose(t *testing.T, p *primary, c call) {
	// Longer than the kernel's tick, and time enough for a call to reach the mount. A slower call only misses the race.
	const pause = 50 * time.Millisecond
	worker := startApp(t, "puppet", p.Dir())
	worker.must(call{Op: "open", Path: "f", Flags: os.O_RDWR | os.O_CREATE | syscall.O_DIRECT, Mode: 0o666})
	p.must(call{Op: "utimes", Path: "f", Offset: 1e18})
	p.commit()
	func() {
		p.flushMu.Lock() // keeps the probe from flushing first
		defer p.flushMu.Unlock()
		if errno := worker.try(c).Errno; errno != 0 && errno != unix.EFAULT {
			t.Fatalf("%+v: %v", c, errno)
		}
		p.fs.gate.Lock()
		defer p.fs.gate.Unlock()
		p.send(call{Op: "chmod", Path: ".", Mode: 0o755}) // keeps the server from its queue
		time.Sleep(pause)
		worker.send(call{Op: "close"})
		time.Sleep(pause)
		check(t, worker.cmd.Process.Kill())
		time.Sleep(pause)
	}()
	worker.kill()
	p.receive()
	p.commit()
}
