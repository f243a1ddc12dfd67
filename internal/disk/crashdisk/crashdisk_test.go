package crashdisk_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

var check = testkit.Check

func write(f disk.File, b []byte, offset int64) error {
	_, err := f.WriteAt(b, offset)
	return err
}

// contents returns a file's bytes, or nil if it cannot be read.
func contents(fs disk.FS, name string) []byte {
	f, err := fs.Open(name)
	if err != nil {
		return nil
	}
	b, err := io.ReadAll(io.NewSectionReader(f, 0, 1<<30))
	if errors.Join(err, f.Close()) != nil {
		return nil
	}
	return b
}

// durableFile returns a disk with a synced file "f" of two sectors of 'a'.
func durableFile(t *testing.T, seed uint64) (*crashdisk.Disk, disk.File) {
	d := crashdisk.New(seed)
	f, err := d.Create("f")
	check(t, err)
	check(t, write(f, bytes.Repeat([]byte("a"), 1024), 0), f.Sync(), d.SyncDir("."))
	return d, f
}

func TestBehavesLikeTheRealDisk(t *testing.T) {
	names := rapid.SampledFrom([]string{"a", "b", "d", "d/a", "d/b"})
	rapid.Check(t, func(rt *rapid.T) {
		root, fake := t.TempDir(), crashdisk.New(0)
		check(t, fake.MkdirAll(root))
		for range 30 {
			op, name := rapid.IntRange(0, 8).Draw(rt, "op"), path.Join(root, names.Draw(rt, "name"))
			offset, length := rapid.Int64Range(0, 9000).Draw(rt, "offset"), rapid.Int64Range(1, 9000).Draw(rt, "length")
			run := func(fs disk.FS) string {
				failed := operate(fs, op, name, path.Join(root, "b"), offset, length) != nil
				list, _ := fs.List(root)
				return fmt.Sprintf("%v %v %x", failed, list, contents(fs, name))
			}
			if want, got := run(disk.OS{}), run(fake); got != want {
				rt.Fatalf("got %.80s, want %.80s", got, want)
			}
		}
	})
}

func operate(fs disk.FS, op int, name, other string, offset, length int64) error {
	switch op {
	case 0:
		return fs.MkdirAll(name)
	case 1:
		return fs.Remove(name)
	case 2:
		return fs.RemoveAll(name)
	case 3:
		return fs.Rename(name, other)
	}
	f, err := fs.Create(name)
	if err != nil {
		return err
	}
	switch op {
	case 4:
		err = f.Truncate(offset)
	case 5:
		err = f.Allocate(offset, length)
	case 6:
		err = f.Punch(offset, length)
	default:
		err = write(f, bytes.Repeat([]byte{byte(length)}, int(length)), offset)
	}
	return errors.Join(err, f.Close())
}

func TestCrashTearsUnsyncedWritesAtSectors(t *testing.T) {
	outcome := func(seed uint64) string {
		d, f := durableFile(t, seed)
		check(t, write(f, bytes.Repeat([]byte("b"), 1024), 0))
		d.Crash()
		if f.Sync() == nil {
			t.Fatal("a file stayed open across a crash")
		}
		return string(contents(d, "f"))
	}
	seen := map[string]bool{}
	for seed := range uint64(100) {
		got := outcome(seed)
		if got != outcome(seed) {
			t.Fatalf("seed %d gave two outcomes", seed)
		}
		seen[got] = true
	}
	if len(seen) != 4 {
		t.Fatalf("two sectors had %d outcomes, want 4", len(seen))
	}
}

func TestRenameIsAtomicAndDurableOnlyAfterSyncDir(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(100) {
		d, _ := durableFile(t, seed)
		check(t, d.Rename("f", "g"), d.SyncDir("."), d.Rename("g", "h"))
		d.Crash()
		seen[fmt.Sprint(d.Files())] = true
	}
	if len(seen) != 2 || !seen["[/g]"] || !seen["[/h]"] {
		t.Fatalf("outcomes: %v", seen)
	}
}

func TestRetryingAFailedSyncSavesNothing(t *testing.T) {
	for seed := range uint64(100) {
		d, f := durableFile(t, seed)
		check(t, write(f, []byte("b"), 0))
		d.SetFault(crashdisk.FailAfter(0, syscall.EIO))
		if err := f.Sync(); !errors.Is(err, syscall.EIO) {
			t.Fatalf("sync: %v", err)
		}
		d.SetFault(nil)
		check(t, f.Sync())
		cached := contents(d, "f")[0]
		d.Crash()
		if cached == 'b' && contents(d, "f")[0] == 'a' {
			return
		}
	}
	t.Fatal("no write was ever lost")
}

func TestCapacityCloneAndRot(t *testing.T) {
	d, f := durableFile(t, 1)
	old := d.Clone()
	d.SetCapacity(8192)
	if err := write(f, make([]byte, 9000), 0); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("write to a full disk: %v", err)
	}
	check(t, d.Remove("f"), old.FlipBit("f", 1, 1))
	old.Crash()
	if got := string(contents(old, "f")[:3]); got != "aca" || d.Used() != 0 || old.Used() != 4096 {
		t.Fatalf("clone holds %q in %d bytes; the original uses %d", got, old.Used(), d.Used())
	}
}
