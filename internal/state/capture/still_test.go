package capture

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// steadyFile is what one of a steady app's threads keeps changing.
type steadyFile struct {
	name string
	fd   int
}

func (f steadyFile) write(data []byte, offset int) error {
	return whole(data)(unix.Pwrite(f.fd, data, int64(offset)))
}

// whole fails for a call that falls short.
func whole(data []byte) func(int, error) error {
	return func(n int, err error) error {
		if err == nil && n != len(data) {
			return fmt.Errorf("a call was interrupted after %d of %d bytes", n, len(data))
		}
		return err
	}
}

var megabyte = bytes.Repeat([]byte{1}, 1<<20)

// steadyWays each make one change. None sleeps, and none repeats a call.
var steadyWays = map[string]func(f steadyFile, lap int) error{
	"write": func(f steadyFile, lap int) error { return f.write(fmt.Append(nil, lap), 0) },
	"flood": func(f steadyFile, lap int) error { return f.write(megabyte, lap%8<<20) },
	"seek and write": func(f steadyFile, lap int) error {
		_, err := unix.Seek(f.fd, 0, io.SeekEnd)
		return errors.Join(err, f.write(fmt.Append(nil, lap), 0))
	},
	"replace": func(f steadyFile, lap int) error {
		return errors.Join(os.WriteFile(f.name+".new", fmt.Append(nil, lap), 0o644), unix.Rename(f.name+".new", f.name))
	},
	"rename": func(f steadyFile, _ int) error {
		return errors.Join(unix.Rename(f.name, f.name+".new"), unix.Rename(f.name+".new", f.name))
	},
	"directories": func(f steadyFile, _ int) error {
		return errors.Join(unix.Mkdir(f.name+".d", 0o755), unix.Rmdir(f.name+".d"))
	},
	"chmod":     func(f steadyFile, lap int) error { return unix.Chmod(f.name, 0o600|uint32(lap%8)) },
	"ftruncate": func(f steadyFile, lap int) error { return unix.Ftruncate(f.fd, int64(lap)) },
}

// blockingCalls each fail or fall short if a signal or a freeze comes as they wait.
var blockingCalls = []func() error{
	func() error {
		poller := testkit.Must(unix.EpollCreate1(0))
		defer func() { _ = unix.Close(poller) }()
		_, err := unix.EpollWait(poller, make([]unix.EpollEvent, 1), 20)
		return err
	},
	func() error {
		var pipe [2]int
		if err := unix.Pipe(pipe[:]); err != nil {
			return err
		}
		defer func() { _ = unix.Close(pipe[1]) }()
		go func() {
			reader := os.NewFile(uintptr(pipe[0]), "pipe")
			<-time.After(20 * time.Millisecond)
			_, _ = io.Copy(io.Discard, reader)
			_ = reader.Close()
		}()
		return whole(megabyte)(unix.Write(pipe[1], megabyte))
	},
}

// withoutSignals keeps the runtime's own from a goroutine that has a thread to itself, while it makes a call.
func withoutSignals(block func() error) error {
	var usual unix.Sigset_t
	err := unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{1 << (unix.SIGURG - 1)}}, &usual)
	return errors.Join(err, block(), unix.PthreadSigmask(unix.SIG_SETMASK, &usual, nil))
}

// runSteady changes files in the way that its argument names, and makes blocking calls beside that. With a further
// argument, it does so in an overlay of that image. It answers a call to begin, and then one to end, with what failed.
func runSteady() error {
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	if len(os.Args) > 3 {
		if err := enterOverlay(os.Args[3], "layers"); err != nil {
			return err
		}
	}
	var threads errgroup.Group
	var ends atomic.Bool
	repeat := func(step func(lap int) error) {
		threads.Go(func() error {
			runtime.LockOSThread()
			var err error
			for lap := 1; err == nil && !ends.Load(); lap++ {
				err = step(lap)
			}
			return err
		})
	}
	for _, name := range []string{"a", "b"} {
		f := steadyFile{name: name, fd: testkit.Must(unix.Open(name, unix.O_RDWR|unix.O_CREAT, 0o644))}
		repeat(func(lap int) error { return steadyWays[os.Args[2]](f, lap) })
	}
	for _, block := range blockingCalls {
		repeat(func(int) error { return withoutSignals(block) })
	}
	err := errors.Join(in.Decode(new(call)), out.Encode(outcome{}), in.Decode(new(call)))
	ends.Store(true)
	return errors.Join(err, out.Encode(outcome{Text: fmt.Sprint(threads.Wait())}))
}

// stillCuts is how many cuts a test makes with no hope for a pause.
const stillCuts = 30

// cutAtOnce takes a cut as the primary does of an app that it has had to hold back.
func (p *primary) cutAtOnce(freezer Freezer) {
	p.t.Helper()
	p.Pace(maxDirtyBytes / 2)
	p.Hold()()
	check(p.t, p.Cut(p.t.Context(), freezer, func() error { return sealAndCommit(p.volume, p.head) }))
}

// compareWithPlainDirectory runs a steady app twice, and once under constant cuts.
func compareWithPlainDirectory(t *testing.T, way string, image ...string) {
	t.Helper()
	plain := startApp(t, "steady", t.TempDir(), way)
	plain.try(call{})
	want := plain.try(call{}).Text

	p := startPrimary(t, newVolume(t, volume.Options{}), withLayers)
	steady := startApp(t, "steady", append([]string{p.Dir(), way}, image...)...)
	steady.try(call{})
	for range stillCuts {
		before := p.Stats().Changes
		eventually(t, "the app goes on", func() bool { p.cutAtOnce(steady); return p.Stats().Changes > before })
	}
	if got, freezes := steady.try(call{}).Text, p.Stats().Freezes; got != want || freezes > 0 {
		t.Errorf("the app was frozen for %d cuts, and its calls ended with %q in place of %q", freezes, got, want)
	}
	steady.kill()
	p.commit()
	if len(image) == 0 {
		sameTree(t, "the last cut", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
	}
}

func TestBlockingCallsEndUnderConstantCutsAsOnAPlainDirectory(t *testing.T) {
	for way := range steadyWays {
		t.Run(way, func(t *testing.T) { compareWithPlainDirectory(t, way) })
		t.Run(way+" in a layer", func(t *testing.T) { compareWithPlainDirectory(t, way, makeImage(t)) })
	}
}

// storer is a cut's context and its freezer. It has the app store before each pass, until that is frozen.
type storer struct {
	context.Context
	noFreezer
	p *primary
}

func (s storer) Err() error {
	if stats := s.p.Stats(); stats.Freezes == 0 {
		s.p.must(call{Op: "store", Text: fmt.Sprint(stats.Passes)})
	}
	return nil
}

func TestCeaselessStoresInterruptNoCall(t *testing.T) {
	if testkit.KnownBug(t, "the app was frozen") {
		return
	}
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(create(0, "f"), call{Op: "ftruncate", Len: 100}, call{Op: "mmap"})
	app := storer{Context: t.Context(), p: p}
	check(t, p.Cut(app, app, func() error { return nil }))
	if p.Stats().Freezes > 0 {
		t.Error("the app was frozen")
	}
}

// A freeze makes the kernel drop a copy-up and begin it again.
func TestALargeFileOfTheImageIsCopiedUpOnceUnderConstantCuts(t *testing.T) {
	const size = 64 << 20
	image := makeImage(t)
	check(t, os.WriteFile(image+"/large", bytes.Repeat(megabyte, size>>20), 0o644))
	p := startPrimary(t, newVolume(t, volume.Options{}), withLayers)
	p.must(call{Op: "overlay", Path: image})
	p.send(create(0, "large"))
	eventually(t, "the file has been copied", func() bool {
		p.cutAtOnce(p)
		if p.Stats().Freezes > 0 {
			t.Fatal("the app was frozen")
		}
		return filesIn(p.head, volume.RootInode, "")["layers/upper/large"].Size == size
	})
	if errno := p.receive().Errno; errno != 0 {
		t.Error(errno)
	}
}

func TestWritesToAFileWithNoNameHoldUpNoCut(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(create(0, "f"), call{Op: "unlink", Path: "f"})
	p.commit()
	before := p.Stats()
	p.must(call{Op: "write", Len: 1 << 20}, call{Op: "writeback"})
	eventually(t, "the bytes have come", func() bool { return p.Stats().BytesWritten >= before.BytesWritten+1<<20 })
	if changes := p.Stats().Changes - before.Changes; changes > 1 { // Its times may have come too.
		t.Errorf("they would have made a cut begin %d more passes", changes)
	}
}
