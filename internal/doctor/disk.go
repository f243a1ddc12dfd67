package doctor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/node/datadir"
)

const (
	leastFreeBytes  = 1 << 30
	wantedFreeBytes = 10 << 30
	// slowSync would be felt: every write waits for a sync at two sites.
	slowSync    = 10 * time.Millisecond
	syncSamples = 15
	blockBytes  = 4096

	otherDisk = "put --dir on a local ext4 or XFS filesystem"
)

func (c Config) checkDirectory() Finding {
	if _, err := datadir.Format(c.Dir); err != nil {
		return failure(err, "see docs/upgrading.md")
	}
	if datadir.IsHeld(c.Dir) {
		return okf("a node is running in %s", c.Dir)
	}
	return okf("%s is free, and of no other format", c.Dir)
}

// inScratch runs a check in a temporary directory, on the filesystem that Dir is or will be on.
func (c Config) inScratch(check func(dir string) Finding) func() Finding {
	return func() Finding {
		parent := c.Dir
		for _, err := os.Stat(parent); err != nil && parent != filepath.Dir(parent); _, err = os.Stat(parent) {
			parent = filepath.Dir(parent)
		}
		dir, err := os.MkdirTemp(parent, ".doctor-")
		if err != nil {
			return failure(err, "run it with sudo, and give --dir a disk that has room and can be written")
		}
		defer func() { _ = os.RemoveAll(dir) }()
		return check(dir)
	}
}

func checkFilesystem(dir string) Finding {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return failure(err, otherDisk)
	}
	if stat.Type == unix.TMPFS_MAGIC || stat.Type == unix.RAMFS_MAGIC {
		return failure("it is in memory, so a loss of power would lose saved writes", otherDisk)
	}
	file, err := disk.OS{}.Create(filepath.Join(dir, "blocks"))
	if err == nil {
		err = errors.Join(file.Allocate(0, 2*blockBytes), file.Punch(0, blockBytes), file.Close())
	}
	if err != nil {
		return failure(err, otherDisk)
	}
	return okf("it can reserve space and give it back")
}

// checkOverlays makes one that is attached nowhere.
func checkOverlays(dir string) Finding {
	fs, err := unix.Fsopen("overlay", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return failure(os.NewSyscallError("open overlayfs", err), "run it with sudo, after `modprobe overlay`")
	}
	defer func() { _ = unix.Close(fs) }()
	for _, layer := range []string{"lowerdir", "upperdir", "workdir"} {
		path := filepath.Join(dir, layer)
		err = errors.Join(err, os.Mkdir(path, 0o700), unix.FsconfigSetString(fs, layer, path))
	}
	if err == nil {
		err = unix.FsconfigCreate(fs)
	}
	if err != nil {
		return failure(fmt.Sprint("an overlay cannot be made there: ", err), otherDisk)
	}
	return okf("containers' roots can be made there")
}

func checkSpace(dir string) Finding {
	free, err := disk.OS{}.Free(dir)
	detail := fmt.Sprintf("%.1f GiB", float64(free)/(1<<30))
	const remedy = "make room: a copy of a service takes up to 1.25 times its state, beside its log and image"
	switch {
	case err != nil:
		return failure(err, otherDisk)
	case free < leastFreeBytes:
		return failure(detail, remedy)
	case free < wantedFreeBytes:
		return warning(detail, remedy)
	}
	return okf("%s", detail)
}

func checkSyncs(dir string) Finding {
	file, err := disk.OS{}.Create(filepath.Join(dir, "log"))
	if err != nil {
		return failure(err, otherDisk)
	}
	defer file.Close()
	took := make([]time.Duration, syncSamples)
	for i := range took {
		start := time.Now()
		_, err := file.WriteAt(make([]byte, blockBytes), int64(i)*blockBytes)
		if err = errors.Join(err, file.Sync()); err != nil {
			return failure(err, "replace the disk")
		}
		took[i] = time.Since(start)
	}
	slices.Sort(took)
	median := took[len(took)/2].Round(10 * time.Microsecond)
	if median > slowSync {
		return warning(fmt.Sprintf("each takes %v, which every write will wait for", median), "use an SSD")
	}
	return okf("each takes %v", median)
}
