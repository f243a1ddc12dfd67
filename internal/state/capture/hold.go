package capture

import (
	"errors"
	"fmt"
	"os"
	"regexp"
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
func (m *Mount) Hold() (release func()) {
	m.pacing.wasHeld.Store(true)
	return m.fs.writeGate.shut()
}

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

// limitDirtyPages applies a limit to a mount, given its [writebackSettings]. It sends the mount no request.
//
// Before Linux 6.2 the limit is a whole percentage of the machine's, and at least one.
// On a large machine that is more than maxDirtyBytes, which gives an error.
func limitDirtyPages(settings string, bytes int) error {
	if _, err := os.Stat(settings + "max_bytes"); err == nil {
		err = os.WriteFile(settings+"max_bytes", []byte(strconv.Itoa(bytes)), 0)
		if errors.Is(err, unix.EINVAL) { // The machine's own limit is lower. An earlier one of the mount's must not stay.
			return os.WriteFile(settings+"max_ratio", []byte("100"), 0)
		}
		return err
	}
	machineBytes, err := machineDirtyBytes()
	if err != nil {
		return err
	}
	percent := min(100*bytes/machineBytes, 100)
	if err := os.WriteFile(settings+"max_ratio", []byte(strconv.Itoa(max(percent, 1))), 0); err != nil {
		return err
	}
	if percent == 0 {
		return fmt.Errorf("this kernel limits them only to 1%% of the machine's, which is %d MiB and should be at most %d",
			machineBytes/100>>20, maxDirtyBytes>>20)
	}
	return nil
}

// writebackSettings returns the kernel's directory of settings for the mount at dir, with a final slash.
func writebackSettings(dir string) (string, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &stat)
	return fmt.Sprintf("/sys/class/bdi/%d:%d/", stat.Dev_major, stat.Dev_minor), err
}

var dirtyThreshold = regexp.MustCompile(`(?m)^nr_dirty_threshold ([1-9]\d*)$`)

// machineDirtyBytes returns the limit on the dirty pages of all filesystems together.
func machineDirtyBytes() (int, error) {
	statistics, err := os.ReadFile("/proc/vmstat")
	if err != nil {
		return 0, err
	}
	match := dirtyThreshold.FindSubmatch(statistics)
	if match == nil {
		return 0, errors.New("/proc/vmstat has no nr_dirty_threshold")
	}
	pages, err := strconv.Atoi(string(match[1]))
	return pages * os.Getpagesize(), err
}
