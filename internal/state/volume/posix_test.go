package volume

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

// The kernel's own filesystem is the model: the same calls must give the same
// errors and leave the same tree.
func TestViewBehavesLikeARealDirectory(t *testing.T) {
	forSeeds(t, 10, func(t *testing.T, rng *rand.Rand) {
		dir := t.TempDir()
		v, head := newHead(t, crashdisk.New(1), Options{MemoryBytes: pick[int64](rng, 0, 8*BlockSize)})
		for step := range 1500 {
			op := randomOperation(rng)
			if attr, err := lookupPath(head, RootInode, op.path); err == nil && !op.comparableOn(attr) {
				continue
			}
			got, want := op.onView(head, RootInode, 1), op.onDisk(dir)
			if (got == nil) != (want == nil) || got != nil && !errors.Is(want, got) {
				t.Fatalf("step %d: %v: got %v, want %v", step, op, got, want)
			}
			if step%50 == 0 {
				commit(v, head)
				expectSameTree(t, head, RootInode, dir)
			}
		}
		expectSameTree(t, head, RootInode, dir)
	})
}

// comparableOn leaves out the calls that the kernel would turn to a link's target
// or a pipe's reader before any filesystem saw them.
func (op operation) comparableOn(attr Attr) bool {
	switch op.kind {
	case "write", "truncate", "fallocate", "chmod":
		return attr.IsRegular() || attr.IsDir()
	}
	return true
}

func (op operation) onDisk(dir string) error {
	name, other := filepath.Join(dir, op.path), filepath.Join(dir, op.other)
	switch op.kind {
	case "create", "mkfifo":
		return unix.Mknod(name, typeMadeBy[op.kind]|0o700, 0)
	case "mkdir":
		return unix.Mkdir(name, 0o700)
	case "symlink":
		return unix.Symlink("/dev/null/"+op.other, name)
	case "link":
		return unix.Link(name, other)
	case "unlink":
		return unix.Unlink(name)
	case "rmdir":
		return unix.Rmdir(name)
	case "rename":
		return unix.Renameat2(unix.AT_FDCWD, name, unix.AT_FDCWD, other, uint(op.flags))
	case "chmod":
		return unix.Chmod(name, op.flags)
	case "truncate":
		return unix.Truncate(name, op.offset)
	}
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if op.kind == "write" {
		_, err = file.WriteAt(op.data, op.offset)
	} else {
		err = unix.Fallocate(int(file.Fd()), op.flags, op.offset, op.length)
	}
	return errors.Join(err, file.Close())
}

func expectSameTree(t *testing.T, w *View, dir Inode, realDir string) {
	t.Helper()
	entries, realEntries := must(w.ReadDir(dir, "", 0)), must(os.ReadDir(realDir))
	if len(entries) != len(realEntries) {
		t.Fatalf("%s has %v, want %v", realDir, entries, realEntries)
	}
	links := uint32(2)
	for _, e := range entries {
		name, attr := filepath.Join(realDir, e.Name), must(w.GetAttr(e.Inode))
		var stat syscall.Stat_t
		check(syscall.Lstat(name, &stat))
		switch {
		case attr.IsSymlink():
			if got, want := must(w.Readlink(e.Inode)), must(os.Readlink(name)); got != want {
				t.Fatalf("%s leads to %s, want %s", name, got, want)
			}
		case attr.Mode != stat.Mode || e.Mode != stat.Mode:
			t.Fatalf("%s has mode %o, want %o", name, attr.Mode, stat.Mode)
		case attr.IsDir():
			links++
			if attr.Parent != dir {
				t.Fatalf("%s has parent %d, want %d", name, attr.Parent, dir)
			}
			expectSameTree(t, w, e.Inode, name)
		case int(attr.Nlink) != int(stat.Nlink):
			t.Fatalf("%s has %d links, want %d", name, attr.Nlink, stat.Nlink)
		case attr.IsRegular() && !bytes.Equal(must(readFile(w, e.Inode)), must(os.ReadFile(name))):
			t.Fatalf("%s has the wrong bytes", name)
		}
	}
	if got := must(w.GetAttr(dir)).Nlink; got != links {
		t.Fatalf("%s has %d links, want %d", realDir, got, links)
	}
}
