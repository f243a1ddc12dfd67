package capture

import (
	"errors"
	"fmt"
	"math"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/tarball"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnAppWithoutRoomIsToldAndLosesNothing(t *testing.T) {
	const roomBytes, pieceBytes = 4 << 20, 256 << 10
	var crowded atomic.Bool
	for cause, quotaBytes := range map[string]int64{"quota": roomBytes, "node": 0} {
		t.Run(cause, func(t *testing.T) {
			crowded.Store(quotaBytes == 0)
			p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: quotaBytes}), Options{
				OverdraftBytes: UsualOverdraftBytes, Crowded: func(used int64) bool { return crowded.Load() && used > roomBytes },
			})
			p.must(create(0, "f"))
			grow := call{Op: "write", Len: pieceBytes, Seed: 1}
			for ; p.try(grow).Errno == 0; grow.Offset += pieceBytes {
				if grow.Offset > UsualOverdraftBytes {
					t.Fatal("it was never told")
				}
			}
			p.mustFail(syscall.ENOSPC, grow)
			p.mustFail(syscall.ENOSPC, call{Op: "open", Slot: 1, Path: "new", Flags: os.O_CREATE})
			p.must(call{Op: "read", Offset: grow.Offset - 1, Len: pieceBytes}, call{Op: "write", Text: "in place"})
			p.commit()
			if saved, err := readFile(p.head, "f"); err != nil || int64(len(saved)) != grow.Offset || string(saved[:8]) != "in place" {
				t.Fatalf("%d bytes were accepted, and %d saved: %v", grow.Offset, len(saved), err)
			}

			p.MakeRoom()
			if quotaBytes > 0 { // as for a DELETE, which many apps note in a journal first
				p.must(create(2, "journal"), call{Op: "write", Slot: 2, Len: pieceBytes, Seed: 1})
			}
			p.must(call{Op: "ftruncate"}, call{Op: "write", Len: pieceBytes}, create(1, "new"))
			p.commit()
		})
	}
}

func TestOneWriteThatPassesTheOverdraftIsRefusedWhole(t *testing.T) {
	const quotaBytes, overdraftBytes = 1 << 20, 4 << 20
	for name, emptied := range map[string][]call{
		"a new file":              nil,
		"after a read":            {{Op: "read", Len: 1}},
		"a file that was emptied": {{Op: "write", Text: "old"}, {Op: "ftruncate"}},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: quotaBytes}), Options{OverdraftBytes: overdraftBytes})
			p.must(create(0, "f"))
			p.must(emptied...)
			for _, op := range []string{"write", "writev"} {
				p.mustFail(syscall.ENOSPC, call{Op: op, Len: 2 * overdraftBytes, Seed: 1})
			}
			p.must(call{Op: "write", Text: "fits"})
			p.commit()
			if saved, err := readFile(p.head, "f"); err != nil || string(saved) != "fits" {
				t.Errorf("%d bytes were saved: %v", len(saved), err)
			}
		})
	}
}

// Each start finds a little room for its own files, and none takes the state past the overdraft.
func TestAFullStateLetsAnAppStartAndGrowsNoFurther(t *testing.T) {
	const quotaBytes, overdraftBytes = 1 << 20, 8 << 20
	v := newVolume(t, volume.Options{QuotaBytes: quotaBytes})
	for start := range 5 {
		p := startPrimary(t, v, Options{OverdraftBytes: overdraftBytes})
		if start > 0 {
			before, _, _ := p.head.Usage()
			p.must(call{Op: "unlink", Path: "pid"})
			for used := before; used == before; used, _, _ = p.head.Usage() { // the kernel lets go of it a moment later
				p.commit()
			}
		}
		p.must(create(0, "pid"), call{Op: "writev", Len: 3, Seed: 1}, call{Op: "close"})
		if start == 0 {
			p.must(create(1, "job"), call{Op: "write", Slot: 1, Len: 2 * quotaBytes, Seed: 1})
		} else {
			p.must(call{Op: "open", Slot: 1, Path: "job", Flags: os.O_WRONLY | os.O_APPEND})
			for written := 0; p.try(call{Op: "writev", Slot: 1, Len: 50_000, Seed: 1}).Errno == 0; written += 100_000 {
				if written > spareBytes {
					t.Fatalf("start %d was given more than its share", start)
				}
			}
		}
		p.commit()
		if used, _, _ := p.head.Usage(); used > quotaBytes+overdraftBytes || start == 1 && used < 2*quotaBytes+spareBytes/2 {
			t.Fatalf("after start %d the state has %d bytes", start, used)
		}
		p.stop()
	}

	// Writing into holes gets ENOSPC too, and does not fail the mount.
	p := startPrimary(t, v, Options{OverdraftBytes: overdraftBytes})
	p.must(call{Op: "open", Path: "job", Flags: os.O_RDWR}, call{Op: "ftruncate", Len: 1 << 30})
	p.mustFail(syscall.ENOSPC, call{Op: "write", Offset: 1 << 29, Len: overdraftBytes, Seed: 1})
	p.must(call{Op: "write", Len: quotaBytes, Seed: 2})
	p.commit()
}

// MariaDB deletes its 12 MiB ibtmp1 as it stops, or else as it starts, and then allocates it again.
func TestAStartCanMakeAgainTheFileThatTheAppDeleted(t *testing.T) {
	t.Parallel()
	const quotaBytes, tempBytes = 32 << 20, 12 << 20
	for name, test := range map[string]struct {
		dataBytes int64
		asItStops bool
	}{"as it starts": {21 << 20, false}, "as it stops": {21 << 20, true}, "far past the quota": {56 << 20, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v, opts := newVolume(t, volume.Options{}), Options{OverdraftBytes: UsualOverdraftBytes}
			p := startPrimary(t, v, opts)
			makeTemp := []call{create(0, "temp"), {Op: "fallocate", Len: tempBytes}, {Op: "write", Len: 1 << 16, Seed: 1}, {Op: "close"}}
			deleteTemp := func() {
				p.must(call{Op: "unlink", Path: "temp"})
				for used := int64(math.MaxInt64); used >= test.dataBytes+tempBytes; used, _, _ = p.head.Usage() { // the kernel lets go of it a moment later
					p.commit()
				}
			}
			v.SetQuota(1 << 30)
			p.must(create(1, "data"), call{Op: "fallocate", Slot: 1, Len: test.dataBytes})
			p.must(makeTemp...)
			v.SetQuota(quotaBytes)
			for range 3 {
				p.commit()
				if test.asItStops {
					deleteTemp()
				}
				p.stop()
				p = startPrimary(t, v, opts)
				done := p.Starting(true)
				if !test.asItStops {
					deleteTemp()
				}
				p.must(makeTemp...)
				p.commit()
				done()
				p.must(create(1, "more"))
				p.mustFail(syscall.ENOSPC, call{Op: "fallocate", Slot: 1, Len: 2 * spareBytes})
			}
		})
	}
}

// Once the file is deleted the state is not full, and no writeback shows that fallocate has filled it again.
func TestAStartThatHasUsedUpItsLoanKeepsItsMount(t *testing.T) {
	t.Parallel()
	const quotaBytes, overdraftBytes, tempBytes = 8 << 20, 8 << 20, 14 << 20
	v, opts := newVolume(t, volume.Options{QuotaBytes: 1 << 30}), Options{OverdraftBytes: overdraftBytes}
	p := startPrimary(t, v, opts)
	makeTemp := []call{create(0, "temp"), {Op: "fallocate", Len: tempBytes}, {Op: "close"}}
	p.must(makeTemp...)
	p.commit()
	p.stop()
	v.SetQuota(quotaBytes)
	p = startPrimary(t, v, opts)
	p.cacheInFull()
	defer p.Starting(true)()
	p.must(call{Op: "unlink", Path: "temp"})
	for used := int64(tempBytes); used >= tempBytes; used, _, _ = p.head.Usage() { // the kernel lets go of it a moment later
		p.commit()
	}
	p.must(create(2, "log"), call{Op: "write", Slot: 2, Text: "the kernel now keeps this file's attributes"})
	p.must(makeTemp...)
	p.try(call{Op: "write", Slot: 2, Len: 4 << 20, Seed: 2})
	p.try(create(1, "more")) // any of these may be refused
	p.try(call{Op: "write", Slot: 1, Text: "a file's first write is always asked about"})
	p.try(call{Op: "write", Slot: 1, Len: 4 << 20, Seed: 1})
	if err := p.Cut(t.Context(), p, func() error { return sealAndCommit(v, p.head) }); err != nil {
		t.Fatalf("a write was let in that cannot be kept: %v", err)
	}
}

func TestAFullStartCanAllocateAllOfItsLoan(t *testing.T) {
	t.Parallel()
	const quotaBytes = 16 << 20
	p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: quotaBytes}), Options{OverdraftBytes: quotaBytes})
	p.must(create(0, "data"), call{Op: "write", Len: quotaBytes, Seed: 1})
	p.commit()
	defer p.Starting(true)()
	for _, name := range []string{"first", "second"} {
		p.must(create(1, name), call{Op: "fallocate", Slot: 1, Len: 3 << 20}, call{Op: "close", Slot: 1})
	}
	p.must(create(1, "third"))
	p.mustFail(syscall.ENOSPC, call{Op: "fallocate", Slot: 1, Len: 3 << 20})
}

func TestAStartCanMakeAgainALargeFileThatTheLastStopDeleted(t *testing.T) {
	t.Parallel()
	const quotaBytes = 8 << 20
	v, opts := newVolume(t, volume.Options{QuotaBytes: 1 << 30}), Options{OverdraftBytes: quotaBytes}
	p := startPrimary(t, v, opts)
	p.must(create(0, "data"), call{Op: "write", Len: 3 << 20})
	p.must(create(1, "temp"), call{Op: "write", Slot: 1, Len: 6 << 20})
	p.commit()
	v.SetQuota(quotaBytes)
	p.must(call{Op: "ftruncate", Slot: 1}, call{Op: "unlink", Path: "temp"})
	p.commit()
	p.stop()
	p = startPrimary(t, v, opts)
	migrated := p.Starting(true)
	p.must(create(0, "temp"))
	p.mustFail(syscall.ENOSPC, call{Op: "fallocate", Len: 6 << 20})
	migrated()
	defer p.Starting(false)()
	p.must(call{Op: "fallocate", Len: 6 << 20})
}

func TestAStartHasRoomWhateverEarlierStartsHaveTaken(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "start 2 has no room") {
		return
	}
	const quotaBytes, eachBytes = 8 << 20, 3 << 20
	p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: quotaBytes}), Options{OverdraftBytes: quotaBytes})
	p.must(create(0, "log"), call{Op: "write", Len: quotaBytes, Seed: 1})
	for start := range int64(3) {
		p.commit()
		done := p.Starting(false)
		if p.try(call{Op: "fallocate", Offset: quotaBytes + start*eachBytes, Len: eachBytes}).Errno != 0 {
			t.Fatalf("start %d has no room", start)
		}
		done()
	}
}

func TestNoNumberOfStartsPassesTheOverdraft(t *testing.T) {
	t.Parallel()
	const quotaBytes, overdraftBytes = 8 << 20, 8 << 20
	v := newVolume(t, volume.Options{QuotaBytes: quotaBytes})
	for start := range 5 {
		p := startPrimary(t, v, Options{OverdraftBytes: overdraftBytes})
		if start == 0 {
			p.must(create(0, "job"), call{Op: "write", Len: quotaBytes, Seed: 1})
			p.commit()
		}
		p.must(call{Op: "open", Slot: 1, Path: "job", Flags: os.O_WRONLY | os.O_APPEND})
		for run := range 2 {
			done := p.Starting(run == 0)
			for p.try(call{Op: "write", Slot: 1, Len: 256 << 10, Seed: 1}).Errno == 0 {
				p.commit()
			}
			done()
		}
		if used, _, _ := p.head.Usage(); used > quotaBytes+overdraftBytes {
			t.Fatalf("after start %d the state has %d bytes", start, used)
		}
		p.stop()
	}
}

func TestAStateThatIsPastAllSpareRoomCanMakeItsPidFileAgain(t *testing.T) {
	opts := Options{OverdraftBytes: 2 << 20}
	v := newVolume(t, volume.Options{})
	p := startPrimary(t, v, opts)
	makePid := []call{create(0, "pid"), {Op: "write", Len: 6, Seed: 1}, {Op: "close"}}
	p.must(makePid...)
	p.must(create(1, "job"), call{Op: "write", Slot: 1, Len: 5 << 19, Seed: 1})
	p.commit()
	p.stop()
	v.SetQuota(1 << 20)
	p = startPrimary(t, v, opts)
	pid := testkit.Must(p.head.Lookup(volume.RootInode, "pid"))
	p.must(call{Op: "unlink", Path: "pid"})
	eventually(t, "the kernel lets go of it", func() bool { // Until then only its name's room is free.
		_, err := p.head.GetAttr(pid.Inode)
		p.commit()
		return err != nil
	})
	p.must(makePid...)
	p.commit()
}

// The quota stands in for whatever has made the state seem so large.
func TestWhatIsFreedPastTheOverdraftIsNotRoom(t *testing.T) {
	v := newVolume(t, volume.Options{})
	p := startPrimary(t, v, Options{OverdraftBytes: 2 << 20})
	p.must(create(0, "f"), call{Op: "write", Len: 8 << 20, Seed: 1})
	p.commit()
	v.SetQuota(1 << 20)
	p.commit()
	p.must(call{Op: "ftruncate", Len: 2 << 20})
	p.mustFail(syscall.ENOSPC, call{Op: "write", Offset: 2 << 20, Len: 2 << 20, Seed: 1})
	p.must(call{Op: "write", Offset: 2 << 20, Len: 1 << 19, Seed: 1})
	p.commit()
}

// PostgreSQL makes room for a table's pages by writing zeros, and cannot start again if it is then refused that room.
func TestRoomThatWasWrittenWithZerosCanBeFilled(t *testing.T) {
	const quotaBytes, pieceBytes = 1 << 20, 64 << 10
	p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: quotaBytes}), Options{OverdraftBytes: 2 << 20})
	p.must(create(0, "table"))
	write := call{Op: "write", Text: string(make([]byte, pieceBytes))}
	for ; write.Offset < 8*quotaBytes && p.try(write).Errno == 0; write.Offset += pieceBytes {
		p.commit()
	}
	for fill := (call{Op: "write", Len: pieceBytes, Seed: 1}); fill.Offset < write.Offset; fill.Offset += pieceBytes {
		if errno := p.try(fill).Errno; errno != 0 {
			t.Fatalf("the room was not there at byte %d of %d: %v", fill.Offset, write.Offset, errno)
		}
		p.commit()
	}
}

// However the room was made, it is there after a failover, for every kind of write, and when even the overdraft is gone.
func TestRoomThatWasMadeCanBeFilledAfterAFailover(t *testing.T) {
	const quotaBytes, overdraftBytes, roomBytes = 8 << 20, 2 << 20, 6 << 20
	for name, makeRoom := range map[string][]call{
		"zeros":          {{Op: "writev", Text: string(make([]byte, roomBytes/12)), Repeat: 6}},
		"fallocate":      {{Op: "fallocate", Len: roomBytes}},
		"within a file":  {{Op: "ftruncate", Len: roomBytes}, {Op: "fallocate", Mode: unix.FALLOC_FL_KEEP_SIZE, Len: roomBytes}},
		"a zeroed range": {{Op: "write", Len: roomBytes, Seed: 1}, {Op: "fallocate", Mode: unix.FALLOC_FL_ZERO_RANGE, Len: roomBytes}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			opts := volume.Options{QuotaBytes: quotaBytes}
			w := &twins{t: t, opts: Options{OverdraftBytes: overdraftBytes}, backup: newVolume(t, opts)}
			w.primary = startPrimary(t, newVolume(t, opts), w.opts)
			p := w.primary
			p.must(create(0, "table"), create(1, "rest"), call{Op: "ftruncate", Slot: 1, Len: 1 << 30})
			p.must(makeRoom...)
			for rest := (call{Op: "write", Slot: 1, Len: 256 << 10, Seed: 2}); p.try(rest).Errno == 0; rest.Offset += rest.Len {
				w.cut()
			}
			w.cut()

			p = startPrimary(t, w.backup, w.opts)
			p.must(create(0, "table"))
			p.must(call{Op: "writev", Len: roomBytes / 6, Seed: 3}, call{Op: "writev", Len: roomBytes / 6, Seed: 4})
			p.must(call{Op: "write", Offset: roomBytes / 3 * 2, Len: roomBytes / 3, Seed: 5})
			p.commit()

			// With O_APPEND, pwrite takes no notice of its offset.
			p.must(call{Op: "open", Path: "table", Flags: os.O_WRONLY | os.O_APPEND})
			p.mustFail(syscall.ENOSPC, call{Op: "write", Len: roomBytes, Seed: 6})
			p.commit()
		})
	}
}

// Otherwise the same room would be promised twice, and the mount would fail.
func TestRoomThatCachedWritesWerePromisedCannotBeAllocated(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: 1 << 20}), Options{OverdraftBytes: 8 << 20})
	p.must(create(0, "f"), create(1, "g"), call{Op: "write", Len: 7 << 20, Seed: 1})
	p.commit()
	p.must(call{Op: "ftruncate", Len: 1 << 20})
	func() {
		p.flushMu.Lock() // keeps the probe from flushing first
		defer p.flushMu.Unlock()
		p.must(call{Op: "write", Offset: 1 << 20, Len: 5 << 20, Seed: 1})
		p.mustFail(syscall.ENOSPC, call{Op: "fallocate", Slot: 1, Len: 5 << 20})
	}()
	p.commit()
	p.must(call{Op: "fallocate", Slot: 1, Len: 1 << 19})
}

func TestAnAppCannotUseUpTheFlushersDescriptors(t *testing.T) {
	nodes := newNodeTable(Options{})
	var last uint64
	for inode := volume.RootInode + 1; !nodes.crowded(); inode++ {
		nodes.remember(volume.Attr{Inode: inode, Mode: syscall.S_IFREG}, volume.RootInode, "f")
		last = nodes.open(inode, true)
	}
	nodes.release(last)
	if nodes.crowded() || nodes.countTracked() != maxTracked-1 {
		t.Errorf("%d files are tracked", nodes.countTracked())
	}
}

func TestACutCoversFilesForWhichTheFlusherHasNoDescriptors(t *testing.T) {
	const limit, files = 200, 400
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{Locks: true})
	var usual unix.Rlimit
	check(t, unix.Prlimit(int(p.link.Thread()), unix.RLIMIT_NOFILE, nil, &usual))
	check(t, unix.Prlimit(int(p.link.Thread()), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: usual.Max}, nil))
	defer func() { check(t, unix.Prlimit(int(p.link.Thread()), unix.RLIMIT_NOFILE, &usual, nil)) }()
	for i := range files {
		p.must(create(i, fmt.Sprint(i)))
	}
	for _, text := range []string{"first", "second"} {
		for i := range files {
			p.must(call{Op: "write", Slot: i, Text: text}, call{Op: "fcntl", Slot: i, Flags: unix.F_SETLK, Mode: unix.F_RDLCK})
		}
		if held := parseReport(t, p.commit()).Held; len(held) != files {
			t.Errorf("%d locks of %d are reported", len(held), files)
		}
		sameTree(t, "the cut", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
	}
}

// The state keeps reaching its quota. Calls may then be refused, but the mount must last, and copies and backups must have what the app sees.
func TestRandomCallsAtTheQuotaLoseNothing(t *testing.T) {
	t.Parallel()
	r, opts := newRand(t), volume.Options{QuotaBytes: 256 << 10}
	w := &twins{t: t, opts: Options{OverdraftBytes: UsualOverdraftBytes}, backup: newVolume(t, opts)}
	w.primary = startPrimary(t, newVolume(t, opts), w.opts)
	refused := 0
	for step := range 3000 {
		c := rareCall(r)
		c.Offset %= 1 << 20
		if w.primary.try(c).Errno == syscall.ENOSPC {
			refused++
		}
		if step%50 != 49 {
			continue
		}
		w.cut()
		sameTree(t, "the backup", committedTree(t, w.backup), w.primary.must(call{Op: "tree"}).Tree)
		w.expectArchived(opts)
		if step%1000 == 999 {
			old := w.primary
			old.stop()
			old.volume.Rollback()
			w.primary, w.backup = startPrimary(t, w.backup, w.opts), old.volume
		}
	}
	t.Log(refused, "calls were refused")
}

func TestRoomThatWasImportedAsZerosCanBeFilled(t *testing.T) {
	dir, v := t.TempDir(), newVolume(t, volume.Options{QuotaBytes: tableQuotaBytes})
	check(t, os.Chmod(dir, 0o755))
	check(t, os.WriteFile(dir+"/table", make([]byte, tableBytes), 0o644))
	stream, stop := tarball.Packed(t.Context(), dir, false)
	defer stop()
	head := testkit.Must(v.Head())
	check(t, tarball.Import(t.Context(), head, stream, tarball.Options{}))
	check(t, sealAndCommit(v, head))
	v.Rollback()
	fillTableAtTheQuota(t, v)
}

// Zeros that were written before blocks could be reserved cannot be told from a sparse file's holes.
func TestRoomThatWasMadeBeforeTheUpgradeCanBeFilled(t *testing.T) {
	if testkit.KnownBug(t, "the room was not there") {
		return
	}
	v := newVolume(t, volume.Options{QuotaBytes: tableQuotaBytes})
	head := testkit.Must(v.Head())
	table := testkit.Must(head.Create(volume.RootInode, "table", volume.NewFile{Mode: 0o644}, 1))
	v.SetQuota(0) // without which nothing is reserved
	testkit.Must(head.WriteAt(table.Inode, make([]byte, tableBytes), 0, 1))
	check(t, sealAndCommit(v, head))
	v.Rollback()
	v.SetQuota(tableQuotaBytes)
	fillTableAtTheQuota(t, v)
}

const tableQuotaBytes, tableBytes = 8 << 20, 6 << 20

func fillTableAtTheQuota(t *testing.T, v *volume.Volume) {
	const pieceBytes = 256 << 10
	p := startPrimary(t, v, Options{OverdraftBytes: 2 << 20})
	p.must(create(0, "table"), create(1, "rest"))
	for rest := (call{Op: "write", Slot: 1, Len: pieceBytes, Seed: 2}); p.try(rest).Errno == 0; rest.Offset += rest.Len {
		p.commit()
	}
	for fill := (call{Op: "write", Len: pieceBytes, Seed: 1}); fill.Offset < tableBytes; fill.Offset += pieceBytes {
		if errno := p.try(fill).Errno; errno != 0 {
			t.Fatalf("the room was not there at byte %d: %v", fill.Offset, errno)
		}
		p.commit()
	}
}

func TestACutSaysWhetherTheAppIsWhyItFailed(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(*primary)
		blame bool
	}{
		"a write past the largest file": {func(p *primary) { p.must(call{Op: "write", Offset: volume.MaxFileBytes, Text: "x"}) }, true},
		"an aborted connection":         {func(p *primary) { check(p.t, abort(p.Dir())) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
			p.must(create(0, "f"), call{Op: "write", Text: "x"})
			test.spoil(p)
			if err := p.Cut(t.Context(), p, func() error { return nil }); err == nil || errors.Is(err, ErrUnsavable) != test.blame {
				t.Errorf("the cut gives %v", err)
			}
		})
	}
}
