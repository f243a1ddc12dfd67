package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

const (
	dir          = "node/wal"
	segmentBytes = 4096
)

var check = testkit.Check

func wantError(t testkit.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func open(t testkit.T, fs disk.FS) *wal.WAL {
	t.Helper()
	w, err := wal.Open(fs, dir, wal.Options{SegmentBytes: segmentBytes, Salt: 1})
	check(t, err)
	return w
}

func add(l *wal.Log, data []byte) error {
	return l.Append([]wal.Entry{{Index: l.Last() + 1, Term: 1, Data: data}})
}

// rot flips a bit of the first copy of text on the disk.
func rot(t *testing.T, d *crashdisk.Disk, text string) {
	t.Helper()
	for _, path := range d.Files() {
		if offset := bytes.Index(fileBytes(t, d, path), []byte(text)); offset >= 0 {
			check(t, d.FlipBit(path, int64(offset), 0))
			return
		}
	}
	t.Fatalf("%q is not on the disk", text)
}

func fileBytes(t testkit.T, fs disk.FS, path string) []byte {
	f, err := fs.Open(path)
	check(t, err)
	size, err := f.Size()
	b := make([]byte, size)
	_, readErr := f.ReadAt(b, 0)
	check(t, err, readErr, f.Close())
	return b
}

func TestBounds(t *testing.T) {
	w := open(t, crashdisk.New(0))
	l := w.Log("a")
	for range 5 {
		check(t, add(l, make([]byte, 100)))
	}
	check(t, l.Compact(2))
	for maxBytes, want := range map[int]int{0: 1, 199: 1, 200: 2, math.MaxInt: 3} {
		if got, err := l.Entries(3, 6, maxBytes); len(got) != want {
			t.Errorf("%d bytes gave %d entries (%v), want %d", maxBytes, len(got), err, want)
		}
	}
	if all, one := l.Bytes(0), l.Bytes(5); one < 100 || all != 3*one || l.Bytes(9) != 0 {
		t.Errorf("three entries take %d bytes and one takes %d", all, one)
	}
	_, err := l.Entries(2, 4, 0)
	wantError(t, err, wal.ErrCompacted)
	_, err = l.Term(6)
	wantError(t, err, wal.ErrUnavailable)
	wantError(t, l.Append([]wal.Entry{{Index: 2}}), wal.ErrCompacted)
	wantError(t, l.Append([]wal.Entry{{Index: 7}}), wal.ErrUnavailable)
	wantError(t, l.Compact(6), wal.ErrUnavailable)
	check(t, w.Remove("a"))
	wantError(t, add(l, nil), wal.ErrRemoved)
	check(t, w.Close())
	wantError(t, w.Sync(), wal.ErrClosed)
}

func TestIdleLogsDoNotHoldSpace(t *testing.T) {
	d := crashdisk.New(0)
	w := open(t, d)
	busy := w.Log("busy")
	for i := range 3000 {
		if i%100 == 0 {
			check(t, add(w.Log(fmt.Sprint("idle", i)), []byte("old")))
		}
		check(t, add(busy, make([]byte, 500)), busy.Compact(max(busy.Last(), 50)-50), w.Sync(), w.Reclaim())
		if live, all := w.Bytes(); all > live*3/2+2*segmentBytes {
			t.Fatalf("%d live bytes take %d", live, all)
		}
	}
	if d.Used() > 30*segmentBytes {
		t.Errorf("the disk holds %d bytes", d.Used())
	}
	d.Crash()
	if got, err := open(t, d).Log("idle0").Entries(1, 2, 0); err != nil || string(got[0].Data) != "old" {
		t.Errorf("the idle log holds %v (%v)", got, err)
	}
}

func TestFullDiskFailsLoudlyAndCanBeEmptied(t *testing.T) {
	d := crashdisk.New(0)
	d.SetCapacity(20 * segmentBytes)
	w := open(t, d)
	var synced id.Index
	for l := w.Log("a"); add(l, make([]byte, 1000)) == nil && w.Sync() == nil; {
		synced = l.Last()
	}
	wantError(t, add(w.Log("b"), nil), syscall.ENOSPC)
	wantError(t, w.Reclaim(), syscall.ENOSPC)
	wantError(t, w.Close(), syscall.ENOSPC)

	w = open(t, d)
	if last := w.Log("a").Last(); last != synced {
		t.Fatalf("the log ends at %d, want %d", last, synced)
	}
	check(t, w.Remove("a"), w.Reclaim())
	if d.Used() > 4*segmentBytes {
		t.Errorf("the disk still holds %d bytes", d.Used())
	}
}

func TestRotIsChargedToItsOwnLog(t *testing.T) {
	d := crashdisk.New(0)
	w := open(t, d)
	check(t, add(w.Log("bystander"), nil), add(w.Log("victim"), []byte("target")), add(w.Log("moved on"), []byte("garbage")))
	check(t, w.Log("moved on").Compact(1), w.Sync())
	check(t, w.Reclaim(), w.Reclaim()) // a quiet second, after which rot cannot pass for a tear
	rot(t, d, "target")
	rot(t, d, "garbage")
	for range 2 {
		d.Crash()
		w = open(t, d)
		check(t, w.Log("bystander").Damaged(), w.Log("moved on").Damaged())
		wantError(t, w.Log("victim").Damaged(), wal.ErrDamaged)
	}
	check(t, w.Log("victim").Reset(7, 2), w.Close())
	check(t, open(t, d).Log("victim").Damaged())
}

func TestRotInAResetDoesNotSpliceHistories(t *testing.T) {
	d := crashdisk.New(0)
	w := open(t, d)
	l := w.Log("a")
	check(t, add(l, nil), l.SetState([]byte("state")), l.Reset(1, 9), add(l, nil), w.Close())
	rot(t, d, "state")
	rot(t, d, "state")
	l = open(t, d).Log("a")
	wantError(t, l.Damaged(), wal.ErrDamaged)
	if l.First() == 1 && l.Last() == 2 {
		t.Error("the log holds entries from both sides of the reset")
	}
}

func TestRotWhileOpen(t *testing.T) {
	d := crashdisk.New(0)
	w := open(t, d)
	check(t, add(w.Log("read"), []byte("first")), add(w.Log("idle"), []byte("second")))
	check(t, add(w.Log("filler"), make([]byte, segmentBytes)), w.Remove("filler"), w.Sync())
	rot(t, d, "first")
	rot(t, d, "second")
	_, err := w.Log("read").Entries(1, 2, 0)
	wantError(t, err, wal.ErrDamaged)
	check(t, w.Reclaim(), w.Close())
	w = open(t, d)
	wantError(t, w.Log("read").Damaged(), wal.ErrDamaged)
	wantError(t, w.Log("idle").Damaged(), wal.ErrDamaged)
}

// stalledFS blocks each sync of a segment until it is released.
type stalledFS struct {
	disk.FS
	entered, release chan struct{}
}

type stalledFile struct {
	disk.File
	fs stalledFS
}

func (fs stalledFS) Create(path string) (disk.File, error) {
	f, err := fs.FS.Create(path)
	if !strings.HasSuffix(path, ".wal") {
		return f, err
	}
	return stalledFile{f, fs}, err
}

func (f stalledFile) Sync() error {
	f.fs.entered <- struct{}{}
	<-f.fs.release
	return f.File.Sync()
}

func TestChangesGoOnDuringASyncAndShareTheNext(t *testing.T) {
	fs := stalledFS{crashdisk.New(0), make(chan struct{}, 10), make(chan struct{})}
	w := open(t, fs)
	results := make(chan error)
	for i := range 5000 {
		check(t, add(w.Log(fmt.Sprint(i)), []byte("x")))
		if i == 0 {
			go func() { results <- w.Sync() }()
			<-fs.entered
		}
	}
	for i := range 5000 {
		_, err := w.Log(fmt.Sprint(i)).Entries(1, 2, 0)
		check(t, err)
	}
	for range 99 {
		go func() { results <- w.Sync() }()
	}
	close(fs.release)
	for range 100 {
		check(t, <-results)
	}
	if syncs := 1 + len(fs.entered); syncs != 2 {
		t.Errorf("%d syncs, want 2", syncs)
	}
}

func TestConcurrentUseOnARealDisk(t *testing.T) {
	dir, options := t.TempDir(), wal.Options{SegmentBytes: 4 * segmentBytes}
	w, err := wal.Open(disk.OS{}, dir, options)
	check(t, err)
	const writers, entries = 8, 100
	payload := func(index id.Index) []byte { return bytes.Repeat([]byte{byte(index)}, 300) }
	verify := func(l *wal.Log) error {
		got, err := l.Entries(l.First(), l.Last()+1, math.MaxInt)
		for _, e := range got {
			if !bytes.Equal(e.Data, payload(e.Index)) {
				return fmt.Errorf("entry %d is wrong", e.Index)
			}
		}
		return errors.Join(err, l.Damaged())
	}
	var group sync.WaitGroup
	for n := range id.Index(writers) {
		group.Go(func() {
			l, retain := w.Log(fmt.Sprint(n)), 1+n*n
			for i := id.Index(1); i <= entries; i++ {
				err := errors.Join(add(l, payload(i)), w.Sync(), l.Compact(max(i, retain)-retain), verify(l))
				if n == 0 {
					err = errors.Join(err, w.Reclaim())
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	check(t, w.Close())
	w, err = wal.Open(disk.OS{}, dir, options)
	check(t, err)
	for n := range writers {
		l := w.Log(fmt.Sprint(n))
		check(t, verify(l))
		if l.Last() != entries {
			t.Errorf("log %d ends at %d", n, l.Last())
		}
	}
	check(t, w.Close())
}

// BenchmarkCommit appends 1,200 bytes and syncs, from one log and from many.
func BenchmarkCommit(b *testing.B) {
	for _, logs := range []int{1, 64} {
		b.Run(fmt.Sprint(logs, "logs"), func(b *testing.B) {
			w, err := wal.Open(disk.OS{}, b.TempDir(), wal.Options{})
			check(b, err, w.Reclaim())
			b.ResetTimer()
			var group sync.WaitGroup
			for n := range logs {
				group.Go(func() {
					l, data := w.Log(fmt.Sprint(n)), make([]byte, 1200)
					for range b.N/logs + 1 {
						if err := errors.Join(add(l, data), w.Sync()); err != nil {
							b.Error(err)
						}
					}
				})
			}
			group.Wait()
			b.StopTimer()
			check(b, w.Close())
		})
	}
}

func TestARemovedLogLeavesTheDisk(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		d := crashdisk.New(0)
		w := open(t, d)
		for range 40 { // the neighbour keeps every segment too full to be worth freeing
			check(t, add(w.Log("neighbour"), make([]byte, 500)), add(w.Log("leaver"), []byte("secret")), w.Sync())
		}
		check(t, w.Remove("leaver"), w.Sync(), w.Reclaim())
		if crashes {
			d.Crash()
			w = open(t, d)
		}
		for range 20 {
			check(t, w.Reclaim())
		}
		d.Crash()
		for _, path := range d.Files() {
			if bytes.Contains(fileBytes(t, d, path), []byte("secret")) {
				t.Errorf("%s still holds it", path)
			}
		}
		neighbour := open(t, d).Log("neighbour")
		if kept, err := neighbour.Entries(1, 41, math.MaxInt); len(kept) != 40 || neighbour.Damaged() != nil {
			t.Errorf("the neighbour kept %d entries: %v", len(kept), errors.Join(err, neighbour.Damaged()))
		}
	}
}

// Nothing reads a log's state again, or the records that have been dropped, until the node restarts. That may be months later.
func TestRotThatNoOwnerReadsIsMended(t *testing.T) {
	for name, test := range map[string]struct {
		text   string
		offset int
	}{"an idle log's state": {"the state", 0}, "the header of another's dropped entry": {"dropped", -10}} {
		t.Run(name, func(t *testing.T) {
			d := crashdisk.New(1)
			w := open(t, d)
			idle, busy := w.Log("idle"), w.Log("busy")
			check(t, add(idle, []byte("kept")), idle.SetState([]byte("the state")), add(busy, []byte("dropped")), w.Sync(), busy.Compact(1), w.Sync())
			path := d.Files()[0]
			check(t, d.FlipBit(path, int64(bytes.Index(fileBytes(t, d, path), []byte(test.text))+test.offset), 0))
			for range 120 {
				check(t, w.Reclaim())
			}
			check(t, w.Close())
			if got := observe(t, open(t, d))["idle"]; got.state != "the state" || len(got.entries) != 1 {
				t.Errorf("the idle log is %+v", got)
			}
		})
	}
}
