package capture

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxDirtyBytes is how much of the app's writing the kernel may keep to itself,
// and so about the most that a held app adds to its next cut. The default is a
// share of the machine's memory, which can be hundreds of megabytes.
const maxDirtyBytes = 32 << 20

// Hold stops the mount taking data from the kernel until release is called. An
// app that goes on writing is then made to wait, as it would be by a slow disk.
// There can be one hold at a time, and it must end before a Cut.
func (m *Mount) Hold() (release func()) { return m.fs.writeGate.shut() }

// HeldFor returns how long the mount has been held in all, up to now.
func (m *Mount) HeldFor() time.Duration { return m.fs.writeGate.shutFor() }

// writeGate holds back writes. The zero value is open.
type writeGate struct {
	opened atomic.Pointer[chan struct{}] // nil while open

	mu     sync.Mutex
	shutAt time.Time
	total  time.Duration
}

func (v *writeGate) shut() (open func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.shutAt = time.Now()
	v.opened.Store(new(make(chan struct{})))
	return v.open
}

func (v *writeGate) open() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if opened := v.opened.Swap(nil); opened != nil {
		v.total += time.Since(v.shutAt)
		close(*opened)
	}
}

func (v *writeGate) isShut() bool { return v.opened.Load() != nil }

func (v *writeGate) pass() {
	if opened := v.opened.Load(); opened != nil {
		<-*opened
	}
}

func (v *writeGate) shutFor() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.isShut() {
		return v.total + time.Since(v.shutAt)
	}
	return v.total
}

// limitDirtyPages applies maxDirtyBytes to the mount at dir. It sends the mount no request.
func limitDirtyPages(dir string) error {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &stat); err != nil {
		return err
	}
	path := fmt.Sprintf("/sys/class/bdi/%d:%d/max_bytes", stat.Dev_major, stat.Dev_minor)
	return os.WriteFile(path, []byte(strconv.Itoa(maxDirtyBytes)), 0)
}
