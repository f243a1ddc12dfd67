package capture

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// relayFiles are written in this order, each in its own way, with the number of
// the lap. So kill -9 leaves some at lap n and the rest at n-1.
var relayFiles = []string{"written", "mapped", "renamed", "appended", "truncated", "last"}

// runRelay never syncs. It prints a line after its first lap, and if told to
// rest does so briefly after some laps.
func runRelay() error {
	fds := map[string]int{}
	for _, name := range relayFiles {
		fd, err := unix.Open(name, unix.O_RDWR|unix.O_CREAT, 0o644)
		if err != nil {
			return err
		}
		fds[name] = fd
	}
	if err := unix.Ftruncate(fds["mapped"], 8); err != nil {
		return err
	}
	if slices.Contains(os.Args, "early") { // only large files do
		if err := errors.Join(unix.Ftruncate(fds["written"], 1<<20), unix.Ftruncate(fds["mapped"], 1<<20)); err != nil {
			return err
		}
	}
	mapping, err := unix.Mmap(fds["mapped"], 0, 8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(err, unix.Close(fds["mapped"])); err != nil {
		return err
	}
	write := func(fd int, b []byte, offset uint64) error {
		_, err := unix.Pwrite(fd, b, int64(offset))
		return err
	}
	for lap := uint64(1); err == nil; lap++ {
		number := binary.NativeEndian.AppendUint64(nil, lap)
		err = write(fds["written"], number, 0)
		atomic.StoreUint64((*uint64)(unsafe.Pointer(&mapping[0])), lap)
		fd, openErr := unix.Open("next", unix.O_WRONLY|unix.O_CREAT, 0o644)
		err = errors.Join(err, openErr,
			write(fd, number, 0), unix.Rename("next", "renamed"), unix.Close(fd),
			write(fds["appended"], []byte{1}, lap-1),
			unix.Ftruncate(fds["truncated"], int64(lap)),
			write(fds["last"], number, 0))
		if lap == 1 {
			fmt.Println("{}")
		}
		if slices.Contains(os.Args, "rest") {
			<-time.After(rand.N(2 * time.Millisecond))
		}
	}
	return err
}

// relayLaps reads each file's lap, and says whether kill -9 could leave them so.
func relayLaps(view *volume.View) (laps []uint64, possible bool) {
	for _, name := range relayFiles {
		b, _ := readFile(view, name)
		lap := uint64(len(b))
		if name != "appended" && name != "truncated" {
			lap = binary.NativeEndian.Uint64(append(b, make([]byte, 8)...))
		}
		laps = append(laps, lap)
	}
	descending := slices.IsSortedFunc(laps, func(a, b uint64) int { return int(b - a) })
	return laps, descending && laps[0]-laps[len(laps)-1] <= 1
}

func startRelay(t *testing.T, args ...string) (*primary, *app) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	relay := startApp(t, "relay", append([]string{p.Dir()}, args...)...)
	relay.receive()
	return p, relay
}

func TestCutsAreAtomic(t *testing.T) {
	t.Parallel()
	for _, pace := range []string{"rest", "run", "early"} {
		t.Run(pace, func(t *testing.T) {
			p, relay := startRelay(t, pace)
			// Count only cuts that found something new, or a slow relay would pass.
			for fresh, last := 0, uint64(0); fresh < 500; {
				if pace == "early" {
					p.WriteBackEarly()
					eventually(t, "a mapped page has come before the cut", func() bool {
						laps, _ := relayLaps(p.head)
						return laps[1] > last
					})
				}
				check(t, p.Cut(t.Context(), relay, func() error {
					laps, possible := relayLaps(p.head)
					if !possible {
						return fmt.Errorf("kill -9 cannot leave %v at laps %v", relayFiles, laps)
					}
					if laps[0] != last {
						fresh, last = fresh+1, laps[0]
					}
					return sealAndCommit(p.volume, p.head)
				}))
			}
			t.Logf("%+v", p.Stats())
		})
	}
}

// TestOneFlushIsNotAtomic shows that the test above can fail.
func TestOneFlushIsNotAtomic(t *testing.T) {
	p, _ := startRelay(t, "run")
	flushAndLook := func() (possible bool) {
		p.flushMu.Lock()
		defer p.flushMu.Unlock()
		check(t, p.flush())
		p.fs.gate.Lock()
		defer p.fs.gate.Unlock()
		_, possible = relayLaps(p.head)
		return possible
	}
	cuts, torn := 0, 0
	eventually(t, "single flushes have left impossible states", func() bool {
		cuts++
		if !flushAndLook() {
			torn++
		}
		return torn == 100
	})
	t.Logf("%d of %d were torn", torn, cuts)
}

func TestCutCoversMappedThenClosedFiles(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	const files = 200
	for i := range files {
		p.must(create(i, fmt.Sprint(i)), call{Op: "ftruncate", Slot: i, Len: 5}, call{Op: "mmap", Slot: i}, call{Op: "close", Slot: i})
	}
	for _, text := range []string{"first", "again"} {
		for i := range files {
			p.must(call{Op: "store", Slot: i, Text: text})
		}
		p.commit()
		for name, state := range committedTree(t, p.volume) {
			if name != "." && state.Content != checksum([]byte(text)) {
				t.Fatalf("file %s lacks the store of %q", name, text)
			}
		}
	}
	p.kill()
	eventually(t, "no file is writable", func() bool { return p.Stats().OpenFiles == 0 })
}

func TestActivity(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(create(0, "f"), call{Op: "ftruncate", Len: 100}, call{Op: "mmap"})
	for _, c := range []call{{Op: "write", Text: "cached"}, {Op: "store", Text: "mapped"}, {Op: "mkdir", Path: "d"}} {
		p.commit()
		before := p.Stats()
		p.commit()
		if p.Stats().Passes != before.Passes+1 || len(p.Activity()) > 0 {
			t.Fatalf("an idle mount needs more than one pass, or reports activity: %+v", p.Stats())
		}
		p.must(c)
		eventually(t, c.Op+" is noticed", func() bool { return len(p.Activity()) > 0 })
	}
}

func neverSeal(t *testing.T) func() error {
	return func() error {
		t.Error("the cut was sealed")
		return nil
	}
}

func TestFailedWritebackFailsEveryLaterCut(t *testing.T) {
	for _, flushedBy := range []string{"cut", "close"} {
		t.Run(flushedBy, func(t *testing.T) {
			p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: 64 << 10}), Options{})
			p.must(create(0, "f"), call{Op: "write", Text: "a first write would be refused in time"})
			p.commit() // Until then the volume has the file empty, and the next write can pass for its first.
			p.try(call{Op: "write", Len: 256 << 10})
			if flushedBy == "close" {
				p.try(call{Op: "close"})
			}
			for range 2 {
				if err := p.Cut(t.Context(), p, neverSeal(t)); !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("got %v, want ENOSPC", err)
				}
			}
		})
	}
}

func TestErrorThatTheAppSeesSparesTheMount(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: 64 << 10}), Options{})
	p.must(call{Op: "open", Path: "f", Flags: os.O_RDWR | os.O_CREATE | unix.O_DIRECT})
	p.mustFail(syscall.ENOSPC, call{Op: "write", Len: 128 << 10})
	p.commit()
}

func TestCutFailsOnceTheConnectionIsAborted(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(create(0, "f"), call{Op: "write", Text: "before"})
	p.commit()
	check(t, abort(p.Dir()))
	p.try(call{Op: "write", Text: "after"})
	if p.Cut(t.Context(), p, neverSeal(t)) == nil {
		t.Fatal("the cut succeeded")
	}
}

func TestCloseEndsCutsAndTheAppsCalls(t *testing.T) {
	p, relay := startRelay(t, "run")
	failed := make(chan error)
	go func() {
		var err error
		for err == nil {
			err = p.Cut(context.Background(), relay, func() error { return nil })
		}
		failed <- err
	}()
	eventually(t, "cuts are under way", func() bool { return p.Stats().Cuts > 10 })
	check(t, p.Close())
	if err := <-failed; !errors.Is(err, ErrClosed) {
		t.Errorf("got %v, want ErrClosed", err)
	}
	if relay.cmd.Wait() == nil {
		t.Error("the app noticed nothing")
	}
}

func BenchmarkCut(b *testing.B) {
	for _, files := range []int{3, 500, 10_000} {
		for _, dirty := range []int{0, 3} {
			b.Run(fmt.Sprintf("open=%d/dirty=%d", files, dirty), func(b *testing.B) {
				p := startPrimary(b, newVolume(b, volume.Options{}), Options{})
				for i := range files {
					p.must(create(i, fmt.Sprint(i)), call{Op: "write", Slot: i, Len: 4096})
				}
				p.commit()
				if files >= manyFiles {
					p.awaitRest()
				}
				var spent time.Duration
				for seed := uint64(0); b.Loop(); seed++ {
					for slot := range dirty {
						p.must(call{Op: "write", Slot: slot, Len: 4096, Seed: seed})
					}
					start := time.Now()
					p.commit()
					spent += time.Since(start)
				}
				b.ReportMetric(float64(spent)/float64(b.N), "ns/op")
			})
		}
	}
}

func TestAHoldEndsWithItsReleaseOrTheMount(t *testing.T) {
	for name, end := range map[string]func(*Mount, func()){
		"release": func(_ *Mount, release func()) { release() },
		"close":   func(m *Mount, _ func()) { _ = m.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
			p.must(create(0, "f"))
			p.commit()
			release := p.Hold()
			p.must(call{Op: "write", Text: "cached"})
			// By then the mount's own probe has met the hold.
			eventually(t, "the hold has lasted", func() bool { return p.HeldFor() > 2*maxProbeGap })
			if written := p.Stats().BytesWritten; written > 0 {
				t.Errorf("a held mount took %d bytes", written)
			}
			end(p.Mount, release)
			eventually(t, "the write has passed", func() bool { return p.Stats().BytesWritten > 0 || p.Err() != nil })
		})
	}
}
