package loopdisk

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

var check = testkit.Check

// newDisk also checks, when the test ends, that nothing refers to the disk any more.
func newDisk(t testing.TB, sizeBytes int64) Disk {
	d := Disk(t.TempDir())
	t.Cleanup(func() {
		check(t, d.Unmount())
		tables, _ := filepath.Glob("/sys/block/loop*/loop/backing_file")
		for _, path := range append(tables, "/proc/self/mounts") {
			if table, _ := os.ReadFile(path); bytes.Contains(table, []byte(d)) {
				t.Errorf("%s still lists the disk", path)
			}
		}
	})
	check(t, d.Format(sizeBytes))
	return d
}

func (d Disk) open(t testing.TB, name string) *os.File {
	file, err := os.OpenFile(filepath.Join(d.Root(), name), os.O_RDWR|os.O_CREATE, 0o600)
	check(t, err)
	return file
}

func (d Disk) write(t *testing.T, name, content string, sync bool) error {
	file := d.open(t, name)
	_, err := file.WriteString(content)
	if err == nil && sync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (d Disk) want(t *testing.T, name, want string) {
	t.Helper()
	if got, _ := os.ReadFile(filepath.Join(d.Root(), name)); string(got) != want {
		t.Errorf("%s holds %q, want %q", name, got, want)
	}
}

// copyMounts starts a process with its own copy of every mount, as each node has.
func copyMounts(t *testing.T) {
	holder := exec.Command("cat")
	holder.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	input, err := holder.StdinPipe()
	check(t, err)
	check(t, holder.Start())
	t.Cleanup(func() { check(t, errors.Join(input.Close(), holder.Wait())) })
}

func TestLosingPowerDropsWhatWasNotSynced(t *testing.T) {
	d := newDisk(t, 64<<20)
	copyMounts(t)
	check(t, d.write(t, "synced", "kept", true))
	check(t, d.write(t, "overwritten", "old", true))
	check(t, d.write(t, "overwritten", "new", false))
	check(t, d.write(t, "unsynced", "lost", false))
	check(t, d.CutPower())
	check(t, d.Remount())
	d.want(t, "synced", "kept")
	d.want(t, "overwritten", "old")
	d.want(t, "unsynced", "")
}

func TestAFailedDiskFailsSyncsUntilRemounted(t *testing.T) {
	d := newDisk(t, 64<<20)
	check(t, d.write(t, "file", "old", true))
	file := d.open(t, "file")
	check(t, d.Fail())
	_, err := file.WriteString("new")
	if err = errors.Join(err, file.Sync()); !errors.Is(err, unix.EIO) {
		t.Errorf("a write and a sync gave %v", err)
	}
	_ = file.Close()
	check(t, d.CutPower())
	check(t, d.Remount())
	d.want(t, "file", "old")
	check(t, d.write(t, "file", "works", true))
}

func TestFillAndFree(t *testing.T) {
	d := newDisk(t, 4<<30)
	megabyte := string(make([]byte, 1<<20))
	check(t, d.Fill(int64(len(megabyte))*3/2))
	check(t, d.write(t, "first", megabyte, true))
	if err := d.write(t, "second", megabyte, true); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("a write to a full disk gave %v", err)
	}
	var image unix.Stat_t
	check(t, unix.Stat(d.image(), &image))
	if image.Blocks*512 > 64<<20 {
		t.Errorf("the image takes %d bytes of the host's disk", image.Blocks*512)
	}
	check(t, d.Free())
	check(t, errors.Join(d.CutPower(), d.Remount()))
	check(t, d.write(t, "second", megabyte, true))
}

func TestRestoreAndFormat(t *testing.T) {
	d := newDisk(t, 64<<20)
	check(t, d.write(t, "file", "old", false))
	check(t, d.Save())
	for range 2 {
		check(t, d.write(t, "file", "new", true))
		check(t, d.Restore())
		d.want(t, "file", "old")
	}
	check(t, d.Format(64<<20))
	d.want(t, "file", "")
}

func TestFaultsNeverReachTheHostsFilesystem(t *testing.T) {
	d := newDisk(t, 64<<20)
	check(t, d.Unmount())
	check(t, os.Mkdir(d.Root(), 0o700))
	// Every fault goes through withRoot; calling one here would be reckless.
	if err := d.withRoot(func(int) error { return nil }); err == nil {
		t.Error("a plain directory was taken for the disk")
	}
}

func BenchmarkFormat(b *testing.B) {
	d := newDisk(b, 24<<30)
	for b.Loop() {
		check(b, d.Format(24<<30))
	}
}

func BenchmarkAppendAndSync(b *testing.B) {
	file := newDisk(b, 1<<30).open(b, "log")
	for b.Loop() {
		_, err := file.Write(make([]byte, 1000))
		check(b, errors.Join(err, unix.Fdatasync(int(file.Fd()))))
	}
	check(b, file.Close())
}
