package capture

import (
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// withAndWithoutLog runs a test in each mode of the write log.
func withAndWithoutLog(t *testing.T, opts Options, test func(*testing.T, Options)) {
	t.Run("off", func(t *testing.T) { test(t, opts) })
	t.Run("on", func(t *testing.T) { test(t, withLog(t, opts)) })
	opts.CompareWriteLog = true
	t.Run("compare", func(t *testing.T) { test(t, withLog(t, opts)) })
}

// repeatUntilKilled answers at once, and then keeps making the call that c.To names, each time with other bytes.
// Other threads keep the mount busy, so that a kill is likely to find the request still in the kernel's queue.
func (p puppet) repeatUntilKilled(fd int, c call) error {
	for range 3 {
		go func() {
			for unix.Fstatfs(fd, new(unix.Statfs_t)) == nil {
			}
		}()
	}
	data := pageAligned(c.data())
	for fmt.Println("{}"); ; data[0]++ {
		if c.To == "write" {
			_, _ = unix.Pwrite(fd, data, c.Offset) // The state may be full.
		} else {
			c.Op = c.To
			_ = p.doOnFile(fd, c, nil)
		}
	}
}

// killAmid has another user's process make a call on a file again and again, and kills it.
func (p *primary) killAmid(r *rand.Rand, open, repeated call) {
	p.t.Helper()
	victim := startApp(p.t, "puppet", p.Dir())
	repeated.Op, repeated.To = "untilKilled", repeated.Op
	victim.must(open, call{Op: "become", Flags: 1000 + r.IntN(2)}, repeated)
	p.must(call{Op: "statfs", Repeat: 5 + r.IntN(20)})
	victim.kill()
}

func TestACopyHasWhatTheAppReadsWhateverCallIsKilledOrRefused(t *testing.T) {
	t.Parallel()
	const quotaBytes, fileBytes = 2 << 20, 400 << 10
	withAndWithoutLog(t, Options{OverdraftBytes: 8 << 20}, func(t *testing.T, opts Options) {
		p, r := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: quotaBytes}), opts), newRand(t)
		p.must(call{Op: "chmod", Path: ".", Mode: 0o777}, call{Op: "become", Flags: 999})
		modes := []uint32{0o666, 0o2666, 0o4666}
		for slot := range modes {
			p.must(create(slot, fmt.Sprint(slot)), call{Op: "write", Slot: slot, Len: fileBytes})
		}
		for round := range 36 {
			slot := round % len(modes)
			open := call{Op: "open", Path: fmt.Sprint(slot), Flags: os.O_RDWR}
			write := call{Op: "write", Offset: r.Int64N(fileBytes), Len: 1 + r.Int64N(9000), Seed: r.Uint64()}
			p.must(call{Op: "write", Slot: slot, Text: "plain"}, call{Op: "chmod", Path: open.Path, Mode: modes[slot]})
			p.commitAndCompare()
			switch r.IntN(7) {
			case 0:
				open.Flags |= unix.O_DIRECT
				write.Offset, write.Len = 0, 300<<10
				p.killAmid(r, open, write)
			case 1, 2:
				mode := unix.FALLOC_FL_KEEP_SIZE | pick[uint32](r, 0, unix.FALLOC_FL_PUNCH_HOLE)
				p.killAmid(r, open, call{Op: "fallocate", Mode: mode, Offset: write.Offset, Len: write.Len})
			case 3:
				write.Slot, write.Len = 2, 2*quotaBytes
				p.must(call{Op: "chmod", Path: "2", Mode: modes[2]})
				p.try(write)
			default:
				p.killAmid(r, open, write)
				open.Path = "1" // Its bit is never cleared, so every write to it is sent through.
				p.killAmid(r, open, write)
			}
			p.commitAndCompare()
			p.must(call{Op: "ftruncate", Slot: 2, Len: fileBytes})
		}
	})
}

func TestACopyHasWhatARefusedWriteLeavesInTheCache(t *testing.T) {
	t.Parallel()
	const quotaBytes = 1 << 20
	withAndWithoutLog(t, Options{OverdraftBytes: 2 << 20}, func(t *testing.T, opts Options) {
		p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: quotaBytes}), opts)
		p.must(call{Op: "chmod", Path: ".", Mode: 0o777}, call{Op: "become", Flags: 1000})
		p.must(create(0, "set-id"), call{Op: "write", Len: 5000}, call{Op: "chmod", Path: "set-id", Mode: 0o4644})
		p.commitAndCompare()
		p.must(call{Op: "write", Len: 4 * quotaBytes, Seed: 3}) // It falls short, at the file's end.
		p.must(call{Op: "chmod", Path: "set-id", Mode: 0o4644})
		p.commitAndCompare()
		p.mustFail(syscall.ENOSPC, call{Op: "write", Offset: 5000, Len: 4 * quotaBytes, Seed: 1})
		p.commitAndCompare()
		p.must(call{Op: "write", Offset: 100 << 10, Text: "and what it left past the end"})
		p.commitAndCompare()

		p.must(openDirect(0), call{Op: "ftruncate", Len: 5 * quotaBytes})
		p.try(call{Op: "writeMany", Len: quotaBytes / 4, Flags: 9, Seed: 2})
		p.commitAndCompare()
	})
}

// expectToKeepWhatWasRead has a write to a set-ID file of 8 KiB refused. It then gives the file a size, and reads
// it before and after the kernel drops its clean pages, as any truncation makes it.
func expectToKeepWhatWasRead(t *testing.T, opts Options, sizeBytes int64) {
	const quotaBytes = 1 << 20
	p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: quotaBytes}), opts)
	p.must(call{Op: "chmod", Path: ".", Mode: 0o777}, call{Op: "become", Flags: 1000})
	p.must(create(0, "set-id"), call{Op: "write", Len: 8 << 10}, call{Op: "chmod", Path: "set-id", Mode: 0o4644})
	p.commit()
	p.try(call{Op: "write", Len: 4 * quotaBytes, Seed: 1})
	p.must(call{Op: "write", Offset: sizeBytes - 1, Text: "x"})
	read := call{Op: "read", Len: sizeBytes}
	seen := p.must(read).Text
	if p.must(call{Op: "ftruncate", Len: sizeBytes + 1}); p.must(read).Text != seen {
		t.Fatal("bytes that the app has read have vanished")
	}
	p.commitAndCompare()
}

func TestWhatARefusedWriteLeftWithinItsFileOutlastsTheCache(t *testing.T) {
	t.Parallel()
	withAndWithoutLog(t, Options{OverdraftBytes: 2 << 20}, func(t *testing.T, opts Options) {
		expectToKeepWhatWasRead(t, opts, 8<<10)
	})
}

func TestWhatARefusedWriteLeftPastItsFilesEndOutlastsTheCache(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "bytes that the app has read have vanished") {
		return
	}
	expectToKeepWhatWasRead(t, withLog(t, Options{OverdraftBytes: 2 << 20}), 64<<10) // Older kernels keep no strays.
}

func TestACopyHasTheTimesOfADirectWriteThatSentNothing(t *testing.T) {
	t.Parallel()
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	mtime := func() unix.Timespec { return p.must(call{Op: "stats"}).Stats["f"].Mtim }
	before := mtime()
	p.must(call{Op: "open", Slot: 1, Path: "f", Flags: os.O_RDWR | unix.O_DIRECT})
	eventually(t, "a failed write moves the mtime", func() bool {
		p.mustFail(syscall.EFAULT, call{Op: "writeUnreadable", Slot: 1})
		return mtime() != before
	})
	p.commitAndCompare()
}
