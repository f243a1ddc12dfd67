package capture

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestUnprivilegedApp(t *testing.T) {
	const user, group = 1000, 77
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(
		call{Op: "put", Path: "secret", Text: "x"}, call{Op: "chmod", Path: "secret", Mode: 0o600},
		call{Op: "mkdir", Path: "shared"}, call{Op: "chown", Path: "shared", Len: group}, call{Op: "chmod", Path: "shared", Mode: 0o2777},
		call{Op: "become", Flags: user},
		call{Op: "put", Path: "shared/f", Text: "x"}, call{Op: "mkdir", Path: "shared/d", Mode: 0o700},
		call{Op: "chmod", Path: "shared/f", Mode: 0o4755}, create(0, "shared/f"), call{Op: "write", Text: "y"},
	)
	p.mustFail(syscall.EACCES, call{Op: "cat", Path: "secret"})
	p.mustFail(syscall.EACCES, call{Op: "put", Path: "new", Text: "x"})
	p.mustFail(syscall.EPERM, call{Op: "chown", Path: "shared/f"})
	p.commit()
	files := committedTree(t, p.volume)
	if f := files["shared/f"]; f.UID != user || f.GID != group || f.Mode != syscall.S_IFREG|0o755 {
		t.Errorf("want the directory's group, and setuid cleared by the write: %+v", f)
	}
	if d := files["shared/d"]; d.GID != group || d.Mode&syscall.S_ISGID == 0 {
		t.Errorf("want the directory's group and setgid bit: %+v", d)
	}
}

func TestSpecialFiles(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "socket", Path: "socket"}, call{Op: "mknod", Path: "fifo", Mode: syscall.S_IFIFO | 0o600}, create(0, "fifo"))
	p.mustFail(syscall.EPERM, call{Op: "mknod", Path: "disk", Mode: syscall.S_IFBLK | 0o600, Flags: 0x801})
	p.mustFail(syscall.ENAMETOOLONG, call{Op: "mkdir", Path: strings.Repeat("n", 256)})
	p.commit()
	sameTree(t, "the volume", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
}

func TestDirectAndCachedWritesMix(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	direct := call{Op: "write", Slot: 1, Offset: 4096, Len: 8192, Seed: 1}
	p.must(create(0, "f"), call{Op: "open", Slot: 1, Path: "f", Flags: os.O_RDWR | unix.O_DIRECT}, call{Op: "write", Len: 8192}, direct)
	want := checksum(append(call{Len: 4096}.data(), direct.data()...))
	for slot := range 2 {
		if got := p.must(call{Op: "read", Slot: slot, Len: 16384}).Text; got != want {
			t.Errorf("descriptor %d reads other bytes than were written", slot)
		}
	}
	p.commit()
	sameTree(t, "the volume", committedTree(t, p.volume), p.must(call{Op: "tree"}).Tree)
}

func TestStatfsShowsTheQuota(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{QuotaBytes: 1 << 20}), Options{})
	got := p.must(call{Op: "put", Path: "f", Len: 8192}, call{Op: "statfs"}).Text
	if want := fmt.Sprint(1<<20, true, true, true); got != want {
		t.Errorf("size, some used, nosuid, nodev: got %s, want %s", got, want)
	}
}

func TestLargeDirectory(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	for i := range 1000 {
		p.must(call{Op: "symlink", Path: fmt.Sprintf("%0100d", i), To: "x"})
	}
	p.commit()
	sameTree(t, "the listing", p.must(call{Op: "tree"}).Tree, committedTree(t, p.volume))
}

func TestUnlinkedFileLivesUntilClosed(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	write := call{Op: "write", Len: 1 << 20}
	p.must(call{Op: "open", Path: "f", Flags: os.O_RDWR | os.O_CREATE | unix.O_DIRECT}, write, call{Op: "unlink", Path: "f"})
	p.commit()
	if p.must(call{Op: "read", Len: write.Len}).Text != checksum(write.data()) {
		t.Error("the open file lost its contents")
	}
	p.must(call{Op: "close"})
	eventually(t, "its space is free", func() bool {
		p.commit()
		used, _, _ := p.head.Usage()
		return used < write.Len
	})
}

func TestNoNameLeadsToAFileThatIsNotInTheVolume(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.mustFail(unix.EINVAL, create(0, ".go-fuse-epoll-hack"))
}

// One thread is given a directory's attributes, and uses that answer only after another has changed the directory.
func TestAnOldAnswerDoesNotHideAChangeToADirectory(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "mkdir", Path: "d", Mode: 0o755}, call{Op: "mkdir", Path: "e", Mode: 0o755})
	startApp(t, "looker", p.Dir())
	for range 600 {
		for _, c := range []call{{Op: "put", Path: "d/x"}, {Op: "rename", Path: "d/x", To: "e/x"}, {Op: "link", Path: "e/x", To: "d/x"}, {Op: "unlink", Path: "d/x"}} {
			p.must(c)
			time.Sleep(200 * time.Microsecond)
			for name, seen := range p.must(call{Op: "stats"}).Stats {
				if attr := testkit.Must(p.head.GetAttr(volume.Inode(seen.Ino))); attr.IsDir() && attr.Mtime != seen.Mtim.Nano() {
					t.Fatalf("after %s, %s has an old mtime", c.Op, name)
				}
			}
		}
	}
}

// The kernel takes a name off its own count when it hears that the name is gone, even if another thread has brought the new count by then.
func TestALostNameIsCountedOnce(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "put", Path: "a"})
	for _, flags := range []int{unix.AT_STATX_SYNC_AS_STAT, unix.AT_STATX_DONT_SYNC} { // link goes by the second
		p.must(call{Op: "relinkWatched", Path: "a", To: "b", Len: 1000, Flags: flags})
		p.commit()
	}
}

// Such a file is all holes to tar --sparse, which then saves zeros without reading it.
func TestAFileWithCachedWritesIsNotSaidToHaveNoBlocks(t *testing.T) {
	t.Parallel()
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.flushMu.Lock() // keeps the probe from flushing first
	defer p.flushMu.Unlock()
	if seen := p.must(create(0, "f"), call{Op: "write", Len: 100_000, Seed: 1}, call{Op: "stats"}).Stats["f"]; seen.Blocks == 0 {
		t.Errorf("the file has %d bytes, and no blocks", seen.Size)
	}
}
