package capture

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/procstat"
	"github.com/driftwell/driftwell/internal/state/capture/unanswered"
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
			killsWriter := false
			switch r.IntN(7) {
			case 0:
				killsWriter = true // It may have fallen short.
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
				killsWriter = true
				p.killAmid(r, open, write)
				open.Path = "1" // Its bit is never cleared, so every write to it is sent through.
				p.killAmid(r, open, write)
			}
			if !killsWriter {
				p.commitAndCompare()
			} else if !p.cutAfterKill() {
				p = p.restart()
				p.must(create(0, "0"), create(1, "1"), create(2, "2"))
			}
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
	p.must(call{Op: "ftruncate", Len: sizeBytes + 1})
	if p.must(read).Text != seen {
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

// killInQueue is killAmid while the mount takes no request, so that the victim's next one is sure to be withdrawn.
func (p *primary) killInQueue(r *rand.Rand, open, write call) {
	p.t.Helper()
	victim := startApp(p.t, "puppet", p.Dir())
	write.Op, write.To = "untilKilled", write.Op
	victim.must(open, call{Op: "become", Flags: 1000}, write)
	p.must(call{Op: "statfs", Repeat: 1 + r.IntN(5)})
	func() {
		p.fs.keeper.mu.Lock() // which a lookup needs, on the goroutine that takes all requests
		defer p.fs.keeper.mu.Unlock()
		before := p.server.Requests()["lookup"]
		p.send(call{Op: "cat", Path: fmt.Sprint("absent-", r.Uint64())})
		eventually(p.t, "the mount waits", func() bool { return p.server.Requests()["lookup"] > before })
		check(p.t, victim.cmd.Process.Kill())
		// It cannot die yet if one of its requests was taken just before, and this kill then misses.
		polls := 0
		eventually(p.t, "the victim dies", func() bool {
			polls++
			return polls > 200 || procstat.Exiting(victim.cmd.Process.Pid)
		})
	}()
	p.receive()
	victim.kill()
}

// cutAfterKill commits what the app sees and returns true, unless the mount says that it cannot vouch for that.
func (p *primary) cutAfterKill() (committed bool) {
	p.t.Helper()
	err := p.Cut(p.t.Context(), p, func() error { return sealAndCommit(p.volume, p.head) })
	if errors.Is(err, errKilledWrite) {
		return false
	}
	check(p.t, err)
	p.commitAndCompare()
	return true
}

// restart begins again from the last commit, as a primary does whose mount has failed.
func (p *primary) restart() *primary {
	p.kill()
	check(p.t, p.Close())
	p.head.Close()
	p.volume.Rollback()
	next := startPrimary(p.t, p.volume, p.fs.opts)
	next.must(call{Op: "become", Flags: 999})
	return next
}

func TestAKillThatLeavesNoStraysRestartsNoPrimary(t *testing.T) {
	t.Parallel()
	const sizeBytes, kills = 8 << 10, 30
	p, r := startWithSetIDFile(t, Options{}, 0o2666, sizeBytes), newRand(t)
	p.must(create(1, "other"), call{Op: "chmod", Path: "other", Mode: 0o666})
	for range kills {
		writer := startApp(t, "puppet", p.Dir())
		writer.must(call{Op: "open", Path: "f", Flags: os.O_RDWR}, call{Op: "become", Flags: 1000})
		writer.must(call{Op: "write", Len: sizeBytes, Seed: r.Uint64()})
		writer.kill()
		p.must(call{Op: "evict"})
		p.killInQueue(r, call{Op: "open", Path: "other", Flags: os.O_RDWR}, call{Op: "ftruncate", Len: 1})
		p.commitAndCompare()
	}
}

// The kernel sends a direct write through its cache if a store keeps it from dropping a page. This shows that the
// mount would have no word of that where package unanswered does not work, and does not stage the race.
func TestAKilledWriteThatGaveNoWordIsNoticed(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "would go unnoticed") {
		return
	}
	const sizeBytes = 16 << 10
	p := startWithSetIDFile(t, Options{}, 0o666, sizeBytes)
	p.must(call{Op: "mmap"}, call{Op: "open", Slot: 1, Path: "f", Flags: os.O_RDWR | unix.O_DIRECT})
	p.must(call{Op: "store", Text: "x"}, call{Op: "writeMany", Slot: 1, Len: sizeBytes, Flags: 1, Seed: 1})
	if len(p.fs.openCalls.list()) == 0 {
		t.Error("a kill in the next write would go unnoticed")
	}
}

// No race is staged. The write is to a set-ID file, and the mount is made to forget the word that it had of that.
func TestTheKernelTellsOfAKilledWriteThatGaveNoWord(t *testing.T) {
	t.Parallel()
	const sizeBytes, maxKills = 8 << 10, 3000
	p, r := startWithSetIDFile(t, withLog(t, Options{}), 0o2666, sizeBytes), newRand(t) // Older kernels keep no strays.
	if _, err := unanswered.NewWatch(p.fs.device); err != nil {
		t.Skip(err)
	}
	read := call{Op: "read", Len: sizeBytes}
	for range maxKills {
		p.must(read)
		write := call{Op: "write", Len: sizeBytes, Seed: r.Uint64()}
		p.killInQueue(r, call{Op: "open", Path: "f", Flags: os.O_RDWR}, write)
		p.fs.openCalls.forget(p.fs.openCalls.list())
		hasStrays := p.must(read).Text != checksum(testkit.Must(readFile(p.head, "f")))
		p.must(call{Op: "evict"})
		committed := p.cutAfterKill()
		if hasStrays && committed {
			t.Fatal("bytes that the app has read have vanished")
		} else if hasStrays {
			return
		} else if !committed {
			p = p.restart()
			p.must(create(0, "f"))
		}
	}
	t.Fatal("no kill has left strays")
}

// A client hears from the app only through a cut. So no cut may follow the vanishing of bytes that the app has read.
func TestNothingThatTheAppReadsAfterAKilledWriteVanishes(t *testing.T) {
	t.Parallel()
	const sizeBytes, leastHits, maxKills = 8 << 10, 8, 3000
	read, r := call{Op: "read", Len: sizeBytes}, newRand(t)
	for how, drop := range map[string][]call{
		"truncated":      {{Op: "ftruncate", Len: sizeBytes + 1}, {Op: "ftruncate", Len: sizeBytes}},
		"evicted":        {{Op: "evict"}},
		"reread":         {{Op: "evict"}, read},
		"left in memory": nil,
	} {
		t.Run(how, func(t *testing.T) {
			p := startWithSetIDFile(t, withLog(t, Options{}), 0o2666, sizeBytes) // Older kernels keep no strays.
			for hits, kills := 0, 0; hits < leastHits; kills++ {
				if kills == maxKills {
					t.Fatalf("only %d kills have left strays", hits)
				}
				p.must(create(0, "f"), read)
				p.commit()
				write := call{Op: "write", Len: sizeBytes, Seed: r.Uint64()}
				p.killInQueue(r, call{Op: "open", Path: "f", Flags: os.O_RDWR}, write)
				seen := p.must(read).Text
				isSaved := func() bool { return checksum(testkit.Must(readFile(p.head, "f"))) == seen }
				if !isSaved() {
					hits++
				}
				p.must(drop...)
				if !p.cutAfterKill() {
					p = p.restart()
				} else if !isSaved() {
					t.Fatal("bytes that the app has read have vanished")
				}
			}
		})
	}
}

// These are the two tests above that kill a writer, but they allow no restart.
func TestAKilledWriteToASetIDFileNeedsNoRestart(t *testing.T) {
	t.Parallel()
	const sizeBytes, maxKills = 8 << 10, 3000
	const restarts, vanish = "a process was killed as it wrote", "bytes that the app has read have vanished"
	for name, c := range map[string]struct {
		symptom string
		expect  func(*primary)
	}{
		"cut": {restarts, func(p *primary) { p.commitAndCompare() }},
		// A kill that has left no strays may come first, and need the restart all the same.
		"truncated": {vanish + "|" + restarts, func(p *primary) { p.expectToKeepWhatWasRead(sizeBytes) }},
	} {
		t.Run(name, func(t *testing.T) {
			if testkit.KnownBug(t, c.symptom) {
				return
			}
			p, r := startWithSetIDFile(t, withLog(t, Options{}), 0o2666, sizeBytes), newRand(t) // Older kernels keep no strays.
			for range maxKills {
				p.must(call{Op: "read", Len: sizeBytes})
				write := call{Op: "write", Len: sizeBytes, Seed: r.Uint64()}
				p.killInQueue(r, call{Op: "open", Path: "f", Flags: os.O_RDWR}, write)
				c.expect(p)
			}
		})
	}
}

// The mount could not have the kernel drop that page before the call returns.
func TestAWriteWithNoRoomKeepsWhatItPutInALastPartialPage(t *testing.T) {
	t.Parallel()
	const sizeBytes, filledBytes = 2 << 20, 960 << 10
	p := startWithSetIDFile(t, Options{OverdraftBytes: 1 << 20}, 0o644, filledBytes) // None of that is ever promised.
	p.must(call{Op: "ftruncate", Len: sizeBytes}, call{Op: "chmod", Path: "f", Mode: 0o4644})
	p.must(call{Op: "read", Len: sizeBytes})
	p.try(call{Op: "write", Offset: 1 << 20, Len: 100<<10 + 512, Seed: 2})
	p.expectToKeepWhatWasRead(sizeBytes)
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
