package capture

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/writelog"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

var writeLogFlag = flag.String("write-log", "", "`on` or `compare` gives every test's mounts a write log")

var loadPrograms = sync.OnceValues(writelog.Load)

func withLog(t testing.TB, opts Options) Options {
	t.Helper()
	programs, err := loadPrograms()
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	check(t, err)
	opts.WriteLog, opts.AlwaysLog = func() *writelog.Programs { return programs }, true
	return opts
}

func asFlagged(t testing.TB, opts Options) Options {
	if *writeLogFlag == "" || opts.WriteLog != nil {
		return opts
	}
	opts.CompareWriteLog = *writeLogFlag == "compare"
	warnings := slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})
	opts.Logger = cmp.Or(opts.Logger, slog.New(warnings))
	return withLog(t, opts)
}

func TestCutsKeepTheirPromisesWithTheWriteLog(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"on", "compare"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			tests := "^(TestCutsAreAtomic|TestBackupMatchesPlainDirectory|TestActivity|TestCutCoversMappedThenClosedFiles|" +
				"TestBlockingCallsEndUnderConstantCutsAsOnAPlainDirectory)$"
			if out, err := exec.Command("/proc/self/exe", "-write-log", mode, "-test.run", tests).CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
		})
	}
}

// startLogged returns a primary whose app has the logged file "f" in slot 0.
func startLogged(t *testing.T, v *volume.Volume, opts Options) *primary {
	t.Helper()
	p := startPrimary(t, v, withLog(t, opts))
	p.must(create(0, "f"))
	p.becomeLogged()
	return p
}

func (p *primary) isLogged(name string) bool {
	return p.fs.log.isLogged(testkit.Must(p.head.Lookup(volume.RootInode, name)).Inode)
}

func (p *primary) becomeLogged() {
	p.t.Helper()
	p.must(call{Op: "write", Text: "plain"})
	p.commit()
	if !p.isLogged("f") {
		p.t.Fatalf("a file with a plain write is not logged: %+v", p.Stats())
	}
}

// commitAndCompare checks bytes, sizes and both times against what the app sees.
func (p *primary) commitAndCompare() {
	p.t.Helper()
	p.commit()
	p.compareCommitted()
}

func (p *primary) compareCommitted() {
	p.t.Helper()
	view := p.volume.View()
	defer view.Close()
	committed := committedTree(p.t, p.volume)
	sameTimes(p.t.(*testing.T), view, p.app)
	sameTree(p.t, "the cut", committed, p.must(call{Op: "tree"}).Tree)
}

func TestALoggedWriteIsCutInOnePassWithNoWriteback(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	for _, length := range []int64{1, 128, 129, 4096, 8192, writelog.MaxCallBytes} {
		before := p.Stats()
		p.must(call{Op: "write", Offset: length / 3, Len: length, Seed: uint64(length)})
		p.commitAndCompare()
		after := p.Stats()
		passes, written := after.Passes-before.Passes, after.BytesWritten-before.BytesWritten
		if passes != 1 || written != uint64(length) || after.Fallbacks > 0 {
			t.Fatalf("a write of %d bytes took the mount from\n%+v to\n%+v", length, before, after)
		}
	}
}

func TestWhatCannotBeLoggedGoesByPassesAndComesBack(t *testing.T) {
	for name, calls := range map[string][]call{
		"a long write":    {{Op: "write", Len: writelog.MaxCallBytes + 1}},
		"a failed write":  {{Op: "writeUnreadable"}},
		"a direct write":  {{Op: "open", Path: "f", Flags: os.O_RDWR | unix.O_DIRECT}, {Op: "write", Len: 4096}},
		"a hole":          {{Op: "fallocate", Mode: unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, Len: 4096}},
		"a time":          {{Op: "mtime", Path: "f", Offset: 12345}},
		"a brief mapping": {{Op: "mmap"}, {Op: "store", Text: "stored"}, {Op: "munmap"}},
		"a link":          {{Op: "link", Path: "f", To: "g"}},
	} {
		t.Run(name, func(t *testing.T) {
			p := startLogged(t, newVolume(t, volume.Options{}), Options{})
			p.must(call{Op: "write", Offset: 3, Len: 5000})
			for _, c := range calls {
				p.try(c)
			}
			p.commitAndCompare()
			if p.Stats().Fallbacks == 0 {
				t.Error("the file stayed logged")
			}
			p.must(create(0, "f"))
			p.becomeLogged()
			p.must(call{Op: "write", Offset: 1, Text: "logged again"})
			p.commitAndCompare()
		})
	}
}

func TestAFileStaysLoggedWhicheverCallWritesToIt(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	p.must(create(1, "source"), call{Op: "write", Slot: 1, Text: "source, source, source"})
	p.must(call{Op: "copy_file_range", Flags: 1, Len: 6}) // The first is offered to the mount, and sends its times.
	p.becomeLogged()
	for _, c := range []call{
		{Op: "writev", Text: "vector"}, {Op: "io_submit", Text: "submitted"},
		{Op: "sendfile", Flags: 1, Len: 6}, {Op: "copy_file_range", Flags: 1, Len: 6},
	} {
		before := p.Stats()
		p.must(c)
		p.commitAndCompare()
		if p.Stats().Fallbacks > before.Fallbacks || p.Stats().LoggedCalls == before.LoggedCalls {
			t.Fatalf("%s was not logged: %+v", c.Op, p.Stats())
		}
	}
}

func TestAMappedFileGoesByPassesUntilItIsClosed(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "mmap"})
	for _, text := range []string{"one", "two", "six"} {
		p.must(call{Op: "write", Offset: 4, Text: text}, call{Op: "store", Text: text})
		p.commitAndCompare()
	}
	p.must(call{Op: "munmap"}, call{Op: "close"})
	eventually(t, "the file is released", func() bool { return p.Stats().OpenFiles == 0 })
	p.commit()
	p.must(create(0, "f"))
	p.becomeLogged()
}

func TestALogThatOverflowsLosesNoWrite(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	p.cacheInFull()
	p.fs.log.mu.Lock() // as if the node had no processor
	p.must(call{Op: "write", Text: "again and again", Repeat: 150_000})
	p.must(call{Op: "write", Offset: 100, Text: "not in the log"}, call{Op: "mmap"})
	p.fs.log.mu.Unlock()
	p.commitAndCompare()
	if p.isLogged("f") {
		t.Error("a log that lacks a call is still in use")
	}
	p.fs.log.with(func() { p.fs.log.restsUntil = time.Time{} })
	for _, text := range []string{"one", "two", "six"} {
		p.must(call{Op: "write", Offset: 4, Text: text}, call{Op: "store", Text: text})
		p.commitAndCompare()
	}
	p.must(call{Op: "munmap"})
	p.becomeLogged()
}

func TestAMountHasALogOnlyWhileItIsBusy(t *testing.T) {
	opts := withLog(t, Options{})
	opts.AlwaysLog = false
	p := startPrimary(t, newVolume(t, volume.Options{}), opts)
	p.must(create(0, "f"), call{Op: "write", Text: "early"})
	for _, lastCuts := range []uint64{0, busyCuts} {
		p.commitAndCompare()
		if p.fs.log.on.Load() {
			t.Fatal("an idle mount has a log")
		}
		eventually(t, "the file is logged", func() bool {
			p.must(call{Op: "write", Len: 9, Seed: p.Stats().Cuts})
			p.commit()
			return p.isLogged("f")
		})
		p.must(call{Op: "write", Text: "logged"})
		p.commit()
		if p.closeUnusedLog(0, 0) {
			t.Fatal("the log was closed before the kernel had confirmed it")
		}
		p.fs.log.audit(0)
		p.commit()
		if p.closeUnusedLog(busyCuts, busyCuts) || !p.closeUnusedLog(lastCuts, 0) {
			t.Fatal("a log was closed while in use, or kept while unused")
		}
		p.must(call{Op: "write", Text: "after the log"})
	}
	for range 10 * busyCuts {
		p.commit()
		if p.fs.log.kept.Load() {
			t.Fatal("a log that was of no use was opened again at once")
		}
	}
}

func TestCutsWriteBackALoggedFileALittleAtATime(t *testing.T) {
	const blocks = 3 * minStepBlocks
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	p.cacheInFull()
	for n := range int64(blocks) {
		p.must(call{Op: "write", Offset: 2 * n * volume.BlockSize, Text: "dirty"})
	}
	p.commit()
	inode := testkit.Must(p.head.Lookup(volume.RootInode, "f")).Inode
	dirty := func() (n int) {
		p.fs.log.with(func() { n = len(p.fs.log.files[inode].unconfirmed) })
		return n
	}
	eventually(t, "a sweep has begun", func() bool { p.commit(); return p.sweep.inode == inode || dirty() < blocks })
	for left := blocks - minStepBlocks; left >= 0; left -= minStepBlocks {
		eventually(t, fmt.Sprint(left, " blocks are dirty"), func() bool { return dirty() <= left })
		if len(p.sweep.blocks) > left {
			t.Fatalf("the sweep has %d blocks left, want %d", len(p.sweep.blocks), left)
		}
		p.commit()
	}
	p.commitAndCompare()
	if p.Stats().Fallbacks > 0 {
		t.Errorf("the file went back to passes: %+v", p.Stats())
	}
}

// A database truncates its file at each checkpoint, just when a flush would take longest.
func TestAFileStaysLoggedThroughTruncations(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	for i, size := range []int64{20_000, 20_000, 5000, 0, 50_000, 3} {
		p.must(call{Op: "write", Len: 20_000, Seed: uint64(i)}, call{Op: "ftruncate", Len: size})
		if i%2 == 0 {
			p.must(call{Op: "write", Offset: 9000, Text: "after"})
		}
		p.commitAndCompare()
	}
	if p.Stats().Fallbacks > 0 {
		t.Errorf("the file went back to passes: %+v", p.Stats())
	}
}

func TestAWriteThatOnlyTheLogHasIsUndoneByTheAudit(t *testing.T) {
	for name, end := range map[string]func(*primary){
		"in time": func(p *primary) { p.fs.log.audit(0) },
		"at the close": func(p *primary) {
			p.must(call{Op: "close"})
			eventually(p.t, "the file is released", func() bool { return p.Stats().OpenFiles == 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := startLogged(t, newVolume(t, volume.Options{}), Options{})
			f := testkit.Must(p.head.Lookup(volume.RootInode, "f"))
			e := writelog.Event{Inode: uint64(f.Inode), Data: []byte("GHOST"), Size: f.Size, Mtime: f.Mtime, Ctime: f.Ctime}
			p.fs.log.with(func() { p.fs.log.addToRun(e); p.fs.log.applyRun() })
			p.commit()
			end(p)
			p.commit()
			if len(p.Activity()) == 0 {
				t.Error("no further cut is asked for")
			}
			p.commitAndCompare()
		})
	}
}

func TestAWritebackIsExcusedOnlyForBlocksThatWereJustWritten(t *testing.T) {
	ours := testkit.Noise(2 * volume.BlockSize)
	differingAt := func(at int) []byte { theirs := bytes.Clone(ours); theirs[at]++; return theirs }
	f := loggedFile{unconfirmed: map[int64]unconfirmedBlock{1: {writtenAt: time.Now().Add(time.Hour)}}}
	if f.excuse(0, differingAt(0), ours) {
		t.Error("a block that the log has not written was excused")
	}
	for i := range maxExcuses + 1 {
		if got := f.excuse(0, differingAt(volume.BlockSize), ours); got != (i < maxExcuses) || len(f.unconfirmed) != 1 {
			t.Errorf("writeback %d: excused is %v, and leaves %v", i, got, f.unconfirmed)
		}
	}
	f.unconfirmed[1] = unconfirmedBlock{writtenAt: time.Now().Add(-2 * maxWritebackAge)}
	if f.excuse(0, differingAt(volume.BlockSize), ours) {
		t.Error("a block that was written long ago was excused")
	}
}

// A missed call is made by taking its records out of the log.
func TestAWriteThatTheLogMissedIsFound(t *testing.T) {
	miss := func(p *primary) {
		p.fs.log.with(func() {
			p.must(call{Op: "write", Text: "MISS"})
			for more := true; more; {
				_, more = p.fs.log.log.Next()
			}
		})
	}
	t.Run("by its writeback", func(t *testing.T) {
		p := startLogged(t, newVolume(t, volume.Options{}), Options{})
		miss(p)
		p.must(call{Op: "writeback"})
		check(t, p.fs.awaitWriteback()) // for which that call does not wait before Linux 6.16
		p.commitAndCompare()
		if p.fs.log.differences.Swap(0) != 1 || p.fs.log.on.Load() {
			t.Error("the difference was not reported, or the log is still in use")
		}
	})
	t.Run("by the next cut that compares", func(t *testing.T) {
		p := startLogged(t, newVolume(t, volume.Options{}), Options{CompareWriteLog: true})
		miss(p)
		if err := p.Cut(t.Context(), p, neverSeal(t)); !errors.Is(err, errLogDiffers) || p.fs.log.differences.Swap(0) != 1 {
			t.Errorf("got %v, want %v", err, errLogDiffers)
		}
	})
}

// The kernel has read the old bytes and times just before the last call, and they arrive after it.
func TestAnOldWritebackIsNoDifference(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{CompareWriteLog: true})
	old := testkit.Must(p.head.Lookup(volume.RootInode, "f"))
	header := fuse.InHeader{NodeId: uint64(old.Inode)}
	times := fuse.SetAttrIn{}
	times.InHeader, times.Valid = header, fuse.FATTR_FH|fuse.FATTR_MTIME|fuse.FATTR_CTIME
	times.Mtime, times.Ctime = 1, 1
	p.flushMu.Lock()
	p.must(call{Op: "write", Text: "newer"})
	p.fs.Write(nil, &fuse.WriteIn{InHeader: header, WriteFlags: fuse.WRITE_CACHE}, []byte("plain"))
	p.fs.SetAttr(nil, &times, new(fuse.AttrOut))
	p.flushMu.Unlock()
	p.commitAndCompare()
	if p.Stats().LogDifferences > 0 {
		t.Error("the log was blamed")
	}
}

// A call can move a file's times and have them written back, and only later write to it, if at all.
func TestTimesThatMoveWithNoWriteAreNoDifference(t *testing.T) {
	p := startLogged(t, newVolume(t, volume.Options{}), Options{})
	f := testkit.Must(p.head.Lookup(volume.RootInode, "f"))
	for logged, want := range map[int64]string{f.Mtime - 1: "", f.Mtime: "", f.Mtime + 1: "the mtime"} {
		if got := (&dispute{mtime: logged}).lost(p.head, f.Inode); got != want {
			t.Errorf("a time %d ns from the log's: got %q, want %q", f.Mtime-logged, got, want)
		}
	}
}

func TestLoggedWritesMeetTheQuota(t *testing.T) {
	const quota, piece = 4 << 20, 32 << 10
	p := startLogged(t, newVolume(t, volume.Options{QuotaBytes: quota}), Options{OverdraftBytes: UsualOverdraftBytes})
	var errno syscall.Errno
	for offset := int64(0); errno == 0 && offset < 2*quota; offset += piece {
		errno = p.try(call{Op: "write", Offset: offset, Len: piece, Seed: uint64(offset / piece)}).Errno
		p.commit()
	}
	if errno != syscall.ENOSPC || p.Stats().LoggedCalls < quota/piece/2 {
		t.Fatalf("got %v, want ENOSPC after logged writes: %+v", errno, p.Stats())
	}
	p.must(call{Op: "ftruncate", Len: 10})
	p.commitAndCompare()
	p.becomeLogged()
}

func openAll(names ...string) (fds []int) {
	for _, name := range names {
		fds = append(fds, testkit.Must(unix.Open(name, unix.O_RDWR|unix.O_CREAT, 0o644)))
	}
	return fds
}

// runEcho writes a page that has the lap's number to "first" and then to "second", and never stops.
// Another thread copies the number that it reads in "first" to "echo", so it can pass on what a running call has
// written.
func runEcho() error {
	fds := openAll("first", "second", "echo")
	go func() {
		for last, b := uint64(0), make([]byte, 8); ; {
			// A read beside a write may be torn, but not two that agree.
			_, _ = unix.Pread(fds[0], b, 0)
			if lap := binary.NativeEndian.Uint64(b); lap == last {
				_, _ = unix.Pwrite(fds[2], b, 0)
			} else {
				last = lap
			}
		}
	}()
	fmt.Println("{}")
	for lap, page := uint64(1), make([]byte, 4096); ; lap++ {
		binary.NativeEndian.PutUint64(page, lap)
		for _, fd := range fds[:2] {
			if _, err := unix.Pwrite(fd, page, 0); err != nil {
				return err
			}
		}
		for began := time.Now(); time.Since(began) < 20*time.Microsecond; {
		}
	}
}

func TestLoggedCutsOfAnAppThatNeverPausesAreCrashStates(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), withLog(t, Options{Locks: true}))
	echo := startApp(t, "echo", p.Dir())
	echo.receive()
	lap := func(name string) uint64 {
		b, _ := readFile(p.head, name)
		return binary.NativeEndian.Uint64(append(b, make([]byte, 8)...))
	}
	for fresh, last := 0, uint64(0); fresh < 5000; {
		check(t, p.CutPromptly(t.Context(), echo, func() error {
			first, second, echoed := lap("first"), lap("second"), lap("echo")
			if first-second > 1 || echoed > first {
				return fmt.Errorf("kill -9 cannot leave laps %d and %d, and an echo of %d", first, second, echoed)
			}
			if first != last {
				fresh, last = fresh+1, first
			}
			return sealAndCommit(p.volume, p.head)
		}))
	}
	t.Logf("%+v", p.Stats())
	if p.Stats().LoggedCalls == 0 {
		t.Error("no call was logged")
	}
}

// runCheckpointer writes 200 scattered pages of a large file for each line of input, as a database does.
func runCheckpointer() error {
	const pages = 1 << 15
	fd, page := openAll("f")[0], testkit.Noise(4096)
	for in := make([]byte, 4096); ; fmt.Println("{}") {
		_, err := os.Stdin.Read(in)
		for i := 0; i < 200 && err == nil; i++ {
			binary.NativeEndian.PutUint64(page, rand.Uint64())
			_, err = unix.Pwrite(fd, page, 4096*rand.Int64N(pages))
		}
		if err != nil {
			return err
		}
	}
}

// BenchmarkScatteredWrites dirties far more than the kernel may keep, so its writeback runs beside the log.
func BenchmarkScatteredWrites(b *testing.B) {
	for name, opts := range map[string]Options{"passes": {}, "log": withLog(b, Options{})} {
		b.Run(name, func(b *testing.B) {
			p := startPrimary(b, newVolume(b, volume.Options{}), opts)
			writer := startApp(b, "checkpointer", p.Dir())
			var writes, cuts []time.Duration
			for b.Loop() {
				began := time.Now()
				writer.must(call{})
				written := time.Now()
				p.commit()
				writes, cuts = append(writes, written.Sub(began)), append(cuts, time.Since(written))
				time.Sleep(10 * time.Millisecond)
			}
			for what, times := range map[string][]time.Duration{"writes": writes, "cut": cuts} {
				slices.Sort(times)
				b.ReportMetric(float64(times[len(times)/2].Microseconds()), what+"-p50-µs")
				b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), what+"-p99-µs")
			}
			b.ReportMetric(float64(p.Stats().Fallbacks), "fallbacks")
		})
	}
}
