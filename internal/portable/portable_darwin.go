package portable

// portable_linux.go says what each of these is for.

import (
	"errors"

	"golang.org/x/sys/unix"
)

const (
	OpenDirect, OpenPath                = 0, unix.O_RDONLY
	ForceSendBuffer, ForceReceiveBuffer = unix.SO_SNDBUF, unix.SO_RCVBUF
	UserTimeout                         = -1 // which the kernel refuses
)

func ReadUncached(fd int, p []byte, offset int64) (int, error) { return unix.Pread(fd, p, offset) }
func Uncache(int, int64, int64) error                          { return nil }
func SyncData(fd int) error                                    { return unix.Fsync(fd) }
func Allocate(int, int64, int64) error                         { return errors.ErrUnsupported }
func Punch(int, int64, int64) error                            { return errors.ErrUnsupported }
func Exchange(string, string) error                            { return errors.ErrUnsupported }
func MakePipe(int, string, uint32) error                       { return errors.ErrUnsupported }
func ModeAndDevice(stat *unix.Stat_t) (uint32, uint64)         { return uint32(stat.Mode), uint64(stat.Dev) }
func Affinity() (func(int) bool, error)                        { return nil, errors.ErrUnsupported }

func BootTime() (now unix.Timespec) {
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It fails only for a clock that does not exist.
	return now
}

func IsMountPoint(dir string) (bool, error) {
	var own, parent unix.Stat_t
	err := errors.Join(unix.Stat(dir, &own), unix.Stat(dir+"/..", &parent))
	return own.Dev != parent.Dev, err
}

// SyncFilesystem then empties the drive's cache too, which sync(2) alone does not.
func SyncFilesystem(fd int) error {
	if err := unix.Sync(); err != nil {
		return err
	}
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_FULLFSYNC, 0); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}
