// Package datadir guards the directory in which a node keeps everything: no two
// nodes use one at once, and no program uses one whose format it does not know.
// It starts no goroutines.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"golang.org/x/sys/unix"
)

// A process that was killed holds its lock until the kernel has torn it down,
// which a supervisor that restarts it at once may not wait for.
const lockPatience = 3 * time.Second

// Lock makes dir this process's alone. The lock is on the directory itself,
// so it needs no room on the disk and cannot be left behind.
func Lock(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := disk.Lock(file, lockPatience); errors.Is(err, unix.EWOULDBLOCK) {
		return nil, errors.Join(fmt.Errorf("another node is running in %s; each needs a directory of its own", dir), file.Close())
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", dir, err), file.Close())
	}
	return file, nil
}

// IsHeld reports whether a node holds dir. One that is starting waits for this to let go.
func IsHeld(dir string) bool {
	file, err := os.Open(dir)
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}
