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

// expectToKeepWhatWasRead reads a file before and after the kernel drops its clean pages, as any truncation makes it.
func (p *primary) expectToKeepWhatWasRead(sizeBytes int64) {
	p.t.Helper()
	read := call{Op: "read", Len: sizeBytes}
	seen := p.must(read).Text
	if p.must(call{Op: "ftruncate", Len: sizeBytes + 1}); p.must(read).Text != seen {
		p.t.Fatal("bytes that the app has read have vanished")
	}
	p.must(call{Op: "ftruncate", Len: sizeBytes})
	p.commitAndCompare()
}

// startWithSetIDFile returns a primary with a quota of 1 MiB, whose app is no root and has such a file open.
func startWithSetIDFile(t *testing.T, opts Options, mode uint32, sizeBytes int64) *primary {
	p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: 1 << 20}), opts)
	p.must(call{Op: "chmod", Path: ".", Mode: 0o777}, call{Op: "become", Flags: 999})
	p.must(create(0, "f"), call{Op: "write", Len: sizeBytes}, call{Op: "chmod", Path: "f", Mode: mode})
	p.commit()
	return p
}

func TestNothingThatTheAppReadsAfterARefusedWriteVanishes(t *testing.T) {
	t.Parallel()
	withAndWithoutLog(t, Options{OverdraftBytes: 2 << 20}, func(t *testing.T, opts Options) {
		for _, size := range []struct{ before, after int64 }{{8 << 10, 8 << 10}, {8 << 10, 64 << 10}, {5000, 64 << 10}} {
			t.Run(fmt.Sprint(size), func(t *testing.T) {
				p := startWithSetIDFile(t, opts, 0o4644, size.before)
				p.try(call{Op: "write", Len: 4 << 20, Seed: 1})
				p.must(call{Op: "write", Offset: size.after - 1, Text: "x"})
				p.expectToKeepWhatWasRead(size.after)
			})
		}
		t.Run("direct", func(t *testing.T) {
			p := startWithSetIDFile(t, opts, 0o644, 1)
			p.must(call{Op: "ftruncate", Len: 5 << 20}, call{Op: "open", Slot: 1, Path: "f", Flags: os.O_RDWR | unix.O_DIRECT})
			p.try(call{Op: "writeMany", Slot: 1, Len: 256 << 10, Flags: 9, Seed: 2})
			p.expectToKeepWhatWasRead(5 << 20)
		})
	})
}

func TestNothingThatTheAppReadsAfterAKilledWriteVanishes(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "bytes that the app has read have vanished") {
		return
	}
	p := startWithSetIDFile(t, withLog(t, Options{}), 0o2666, 8<<10) // Older kernels keep no strays.
	r := newRand(t)
	for range 3000 { // About one kill in ten finds the request in the kernel's queue.
		p.killAmid(r, call{Op: "open", Path: "f", Flags: os.O_RDWR}, call{Op: "write", Len: 8 << 10, Seed: r.Uint64()})
		p.expectToKeepWhatWasRead(8 << 10)
	}
	t.Skip("no bytes have vanished, which proves nothing, since every kill may have missed its moment")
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
