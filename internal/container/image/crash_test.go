package image

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/devcluster/loopdisk"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/disk/watchdog"
)

// tripwire is an empty reader that acts when it is reached.
type tripwire func()

func (t tripwire) Read([]byte) (int, error) {
	t()
	return 0, io.EOF
}

func TestAnImageIsWholeOrAbsentAfterAPowerLoss(t *testing.T) {
	want := map[string]string{}
	var entries []entry
	for i := range 300 {
		content := make([]byte, 4096)
		_, _ = rand.Read(content)
		name := fmt.Sprintf("dir%d/file%d", i%7, i)
		want[name], entries = string(content), append(entries, file(name, string(content)))
	}
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, entries...)))
	disk := loopdisk.Disk(t.TempDir())
	t.Cleanup(func() { check(t, disk.Unmount()) })
	check(t, disk.Format(64<<20))
	dir := filepath.Join(disk.Root(), "images")
	reboot := func() *Store {
		check(t, disk.Remount())
		return openStore(t, dir, Limits{})
	}

	for _, at := range []int{0, len(pack) / 2, len(pack)} {
		cut := tripwire(func() {
			root, err := os.Open(disk.Root())
			check(t, err)
			check(t, unix.Syncfs(int(root.Fd()))) // the worst case: all the unfinished work is on disk
			check(t, root.Close())
			check(t, disk.CutPower())
		})
		if reboot().Put(digest, io.MultiReader(bytes.NewReader(pack[:at]), cut, bytes.NewReader(pack[at:]))) == nil {
			t.Errorf("Put succeeded though the power failed at byte %d", at)
		}
		if store := reboot(); store.Has(digest) || len(files(t, dir)) > 0 {
			t.Errorf("something is left after the power failed at byte %d", at)
		}
	}

	check(t, reboot().Put(digest, bytes.NewReader(pack)))
	check(t, disk.CutPower())
	img, err := reboot().Get(digest)
	check(t, err)
	wantFiles(t, img.Root, want)
}

// One of an image's files is damaged, and cannot be removed either. No other node has the image.
func TestARepairThatCannotRemoveAFileKeepsTheImage(t *testing.T) {
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "hello"))))
	disk := loopdisk.Disk(t.TempDir())
	t.Cleanup(func() { check(t, disk.Unmount()) })
	check(t, disk.Format(64<<20))
	check(t, disk.Remount())
	dir := filepath.Join(disk.Root(), "images")
	check(t, openStore(t, dir, Limits{}).Put(digest, bytes.NewReader(pack)))
	stuck, err := os.Create(filepath.Join(dir, strings.TrimPrefix(digest, "sha256:"), rootName, "app"))
	check(t, err)
	const immutable = 0x10
	flags, err := unix.IoctlGetUint32(int(stuck.Fd()), unix.FS_IOC_GETFLAGS)
	check(t, errors.Join(err, unix.IoctlSetPointerInt(int(stuck.Fd()), unix.FS_IOC_SETFLAGS, int(flags|immutable)), stuck.Close()))
	for range 2 { // The node must start again, too.
		img, err := openStore(t, dir, Limits{}).Get(digest)
		check(t, err)
		wantFiles(t, img.Root, map[string]string{"app": "hello"})
	}
}

// The pack is damaged, so the files are all that is left. For a moment one of them cannot be read.
func TestAnImageThatCannotBeReadForAMomentIsNotErased(t *testing.T) {
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "hello"))))
	dir := t.TempDir()
	check(t, openStore(t, dir, Limits{}).Put(digest, bytes.NewReader(pack)))
	image := filepath.Join(dir, strings.TrimPrefix(digest, "sha256:"))
	sum := filepath.Join(image, unpackedSumName)
	check(t, errors.Join(os.WriteFile(filepath.Join(image, packName), nil, 0o600), os.Rename(sum, dir+"/sum"), os.Symlink("/proc/self/mem", sum))) // whose start gives EIO
	store := openStore(t, dir, Limits{})
	store.Has(digest)
	check(t, os.Rename(dir+"/sum", sum))
	store.Has(digest)
	if store.Unpacked(digest) == nil {
		t.Error("the image cannot be run any more")
	}
}

// A primary checks its image before it lets another copy try an app that will not start. It would wait for that for ever.
func TestAnImageFileThatHangsIsNoticed(t *testing.T) {
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "hello"))))
	dir := t.TempDir()
	check(t, openStore(t, dir, Limits{}).Put(digest, bytes.NewReader(pack)))
	store := openStore(t, dir, Limits{})
	store.Calls = new(watchdog.Calls)
	gate, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
	check(t, err)
	var checking sync.WaitGroup
	defer checking.Wait()
	defer func() { _ = unix.Close(gate) }()
	check(t, unix.FanotifyMark(gate, unix.FAN_MARK_ADD, unix.FAN_OPEN_PERM, unix.AT_FDCWD, filepath.Join(dir, strings.TrimPrefix(digest, "sha256:"), rootName, "app")))
	checking.Go(func() { store.Doubt(digest) })

	ctx, noticed := context.WithTimeout(t.Context(), 30*time.Second)
	defer noticed()
	watchdog.Run(ctx, watchdog.Config{
		FS: crashdisk.New(1), Path: "probe", Calls: store.Calls, Timeout: 250 * time.Millisecond, OnChange: func(bool) { noticed() }, Logger: slog.New(slog.DiscardHandler),
	})
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Error("the disk does not count as hung")
	}
}
