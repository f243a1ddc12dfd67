package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	dir        = "volume"
	blocksPath = "volume/blocks"
	mib        = 1 << 20
)

// must is for calls that fail only if the code is broken.
func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// source is a volume with one large file, and the senders that serve it.
type source struct {
	*volume.Volume
	tb      testing.TB
	head    *volume.View
	file    volume.Inode
	blocks  int64
	senders sync.WaitGroup

	mu    sync.Mutex // guards noise, and orders commits
	noise *rand.ChaCha8
}

func newSource(tb testing.TB, fsys disk.FS, size int64) *source {
	seed := rand.Uint64()
	tb.Logf("seed %d", seed)
	s := &source{
		Volume: must(volume.Create(fsys, dir, volume.Options{})), tb: tb, blocks: size / volume.BlockSize,
		noise: rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", seed))),
	}
	tb.Cleanup(func() {
		s.senders.Wait()
		check(s.Close())
	})
	s.head = must(s.Head())
	s.file = must(s.head.Create(volume.RootInode, "db", volume.NewFile{Mode: 0o600}, 1)).Inode
	must(s.head.Create(volume.SystemInode, "link", volume.NewFile{Mode: syscall.S_IFLNK, Target: "x"}, 1))
	for offset := int64(0); offset < size; offset += mib {
		must(s.head.WriteAt(s.file, s.random(min(mib, size-offset)), offset, 1))
	}
	s.commit()
	must(s.Checkpoint())
	return s
}

func (s *source) random(n int64) []byte {
	data := make([]byte, n)
	must(s.noise.Read(data))
	return data
}

func (s *source) commit() {
	if cut := must(s.head.Seal()); cut != nil {
		check(s.Commit(cut.Version(), fmt.Appendf(nil, "%d %x", cut.Version(), cut.Sum())))
		cut.Release()
	}
}

// churn commits new bytes for some blocks, and replaces a small file.
func (s *source) churn(blocks int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range blocks {
		must(s.head.WriteAt(s.file, s.random(volume.BlockSize), rand.New(s.noise).Int64N(s.blocks)*volume.BlockSize, 2))
	}
	must(s.head.WriteAt(must(s.head.Create(volume.RootInode, "new", volume.NewFile{}, 2)).Inode, s.random(100), 0, 2))
	check(s.head.Rename(volume.RootInode, "new", volume.RootInode, "small", 0, 2))
	s.commit()
}

// dial gives a stream with no buffer at all, on which any mutual wait is a deadlock.
func (s *source) dial(context.Context) (io.ReadWriteCloser, error) {
	near, far := net.Pipe()
	s.senders.Go(func() { _ = Send(s.tb.Context(), s.Volume, far) }) // The receiver's error is the one that counts.
	return near, nil
}

func (s *source) copyTo(target disk.FS, o Options) (v *volume.Volume, last Progress, err error) {
	v, err = Receive(s.tb.Context(), target, dir, o, s.dial, func(p Progress) { last = p })
	return v, last, err
}

// expectCopy cuts the target's power, and checks that it holds a version of the source.
func (s *source) expectCopy(target *crashdisk.Disk) {
	s.tb.Helper()
	target.Crash()
	v := must(volume.Open(target, dir, volume.Options{}))
	version, sum, mark := v.Committed()
	if want := fmt.Sprintf("%d %x", version, sum); string(mark) != want {
		s.tb.Fatalf("the copy is %q, with the source's mark %q", want, mark)
	}
	digest := must(v.View().Digest(s.tb.Context()))
	if version == s.head.Version() && digest != must(s.head.Digest(s.tb.Context())) {
		s.tb.Fatal("the copy's digest differs")
	}
	s.senders.Wait()
	s.churn(0)
	must(s.Checkpoint())
	if _, err := s.ViewAt(version); !errors.Is(err, volume.ErrVersion) {
		s.tb.Fatalf("the source still pins version %d", version)
	}
}

func TestCopyOfAnIdleVolume(t *testing.T) {
	for _, size := range []int64{0, 5000, 20 * mib} {
		s, target := newSource(t, crashdisk.New(1), size), crashdisk.New(2)
		var paced atomic.Int64
		v, p, err := s.copyTo(target, Options{Pace: func(_ context.Context, n int) (func(), error) {
			return func() { paced.Add(int64(n)) }, nil
		}})
		check(err)
		if p.DoneBytes != p.TotalBytes || p.TotalBytes < size || p.WireBytes > size*101/100+1000 || paced.Load() < size {
			t.Errorf("%d bytes: paced %d, %+v", size, paced.Load(), p)
		}
		must(v.Head())
		s.expectCopy(target)
	}
}

func TestCopyIsCompressedAndKeepsHoles(t *testing.T) {
	s, target := newSource(t, crashdisk.New(1), 0), crashdisk.New(2)
	must(s.head.WriteAt(s.file, bytes.Repeat([]byte("a stall "), mib), 1<<40, 1))
	s.commit()
	if _, p, err := s.copyTo(target, Options{}); err != nil || p.WireBytes > mib/8 || target.Used() > 9*mib {
		t.Fatalf("%d bytes on disk, %+v, %v", target.Used(), p, err)
	}
	s.expectCopy(target)
}

// The app writes in step with the link, at some share of its speed.
func TestCopyOfABusyVolume(t *testing.T) {
	const size = 64 * mib
	for _, c := range []struct {
		name                     string
		percent                  int
		maxWireBytes, maxDiskUse int64
	}{
		{"the link outruns the app", 25, size * 13 / 10, size * 5 / 4},
		{"the app outruns the link", 300, size * 5, size * 9 / 4},
	} {
		t.Run(c.name, func(t *testing.T) {
			s, target := newSource(t, crashdisk.New(1), size), crashdisk.New(2)
			var diskUse int64
			_, p, err := s.copyTo(target, Options{Streams: 1, Pace: func(_ context.Context, n int) (func(), error) {
				s.churn(n / volume.BlockSize * c.percent / 100)
				must(s.Checkpoint())
				diskUse = max(diskUse, s.Stats().DiskBytes)
				return func() {}, nil
			}})
			check(err)
			if p.WireBytes > c.maxWireBytes || max(diskUse, target.Used()) > c.maxDiskUse {
				t.Errorf("the source's disk grew to %d and the target's to %d: %+v", diskUse, target.Used(), p)
			}
			s.expectCopy(target)
		})
	}
}

// Each attempt is cut off in another way, and the next goes on from another source.
func TestCopyResumes(t *testing.T) {
	const size = 32 * mib
	firstDisk, target := crashdisk.New(1), crashdisk.New(2)
	first := newSource(t, firstDisk, size)
	second := &source{Volume: must(volume.Open(firstDisk.Clone(), dir, volume.Options{})), tb: t}
	defer second.senders.Wait()
	var done int64
	for i, fault := range []func(cancel, breakStream func()){
		func(cancel, _ func()) { cancel() },
		func(_, breakStream func()) { breakStream() },
		func(_, _ func()) { target.SetFault(crashdisk.FailAfter(0, syscall.EIO)) },
	} {
		ctx, cancel := context.WithCancel(t.Context())
		var stream atomic.Value
		dial := func(ctx context.Context) (io.ReadWriteCloser, error) {
			opened, err := []*source{first, second}[i%2].dial(ctx)
			stream.CompareAndSwap(nil, opened)
			return opened, err
		}
		var once sync.Once
		before := done
		_, err := Receive(ctx, target, dir, Options{Streams: 4}, dial, func(p Progress) {
			if p.ReusedBytes < before {
				t.Errorf("attempt %d kept %d of %d bytes", i, p.ReusedBytes, before)
			}
			if done = p.DoneBytes; done > p.ReusedBytes+4*mib {
				once.Do(func() { fault(cancel, func() { check(stream.Load().(io.Closer).Close()) }) })
			}
		})
		cancel()
		target.SetFault(nil)
		if _, openErr := volume.Open(target, dir, volume.Options{}); err == nil || !errors.Is(openErr, fs.ErrNotExist) {
			t.Fatalf("attempt %d: got %v, and on opening %v", i, err, openErr)
		}
	}
	first.churn(10)
	if _, p, err := first.copyTo(target, Options{}); err != nil || p.ReusedBytes < done-10*volume.BlockSize {
		t.Fatalf("after %d bytes: %+v, %v", done, p, err)
	}
	first.expectCopy(target)
}

func TestCopyRepairsAnOldDamagedVolume(t *testing.T) {
	sourceDisk := crashdisk.New(1)
	s := newSource(t, sourceDisk, 16*mib)
	target := sourceDisk.Clone()
	check(errors.Join(target.FlipBit(blocksPath, mib, 0), target.FlipBit("volume/index", 600, 0)))
	target.SetCapacity(target.Used() + mib)
	s.churn(20)
	if _, p, err := s.copyTo(target, Options{}); err != nil || p.TotalBytes-p.ReusedBytes > 22*volume.BlockSize {
		t.Fatalf("%+v, %v", p, err)
	}
	s.expectCopy(target)
}

func TestRefusedCopyLeavesTheOldVolume(t *testing.T) {
	s, target := newSource(t, crashdisk.New(1), 4*mib), crashdisk.New(2)
	check(must(volume.Create(target, dir, volume.Options{})).Close())
	target.SetCapacity(3 * mib)
	if _, _, err := s.copyTo(target, Options{}); !errors.Is(err, ErrNoSpace) {
		t.Errorf("on a small disk: got %v, want ErrNoSpace", err)
	}
	unreachable := func(context.Context) (io.ReadWriteCloser, error) { return nil, syscall.ECONNREFUSED }
	if _, err := Receive(t.Context(), target, dir, Options{}, unreachable, nil); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("with no source: got %v", err)
	}
	must(volume.Open(target, dir, volume.Options{}))
}

func TestDamageAtTheSourceIsNotSpread(t *testing.T) {
	sourceDisk, target := crashdisk.New(1), crashdisk.New(2)
	s := newSource(t, sourceDisk, 16*mib)
	check(sourceDisk.FlipBit(blocksPath, 9*mib, 0))
	if _, _, err := s.copyTo(target, Options{}); err == nil || errors.Is(err, volume.ErrDamaged) {
		t.Fatalf("got %v, want an error that does not blame the target", err)
	}
	if _, err := volume.Open(target, dir, volume.Options{}); !errors.Is(err, fs.ErrNotExist) || !errors.Is(s.Err(), volume.ErrDamaged) {
		t.Fatalf("opening the target: %v; the source: %v", err, s.Err())
	}
}

// garbler inverts one bit of what it reads.
type garbler struct {
	io.ReadWriteCloser
	left int
}

func (g *garbler) Read(p []byte) (int, error) {
	n, err := g.ReadWriteCloser.Read(p)
	if g.left >= 0 && g.left < n {
		p[g.left] ^= 1
	}
	g.left -= n
	return n, err
}

func TestGarbledStreamGivesNoVolume(t *testing.T) {
	s := newSource(t, crashdisk.New(1), mib)
	for what, offset := range map[string]int{"the manifest": 1000, "a block": 100_000} {
		dial := func(ctx context.Context) (io.ReadWriteCloser, error) {
			stream, err := s.dial(ctx)
			return &garbler{stream, offset}, err
		}
		if _, err := Receive(t.Context(), crashdisk.New(2), dir, Options{}, dial, nil); !errors.Is(err, volume.ErrDiverged) {
			t.Errorf("%s: got %v, want ErrDiverged", what, err)
		}
	}
}
