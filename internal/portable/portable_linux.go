package portable

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// OpenDirect bypasses the page cache.
	OpenDirect = unix.O_DIRECT
	// OpenPath opens a directory only to name its files, so it needs no permission to read.
	OpenPath = unix.O_PATH
	// These socket options set a buffer's size, even beyond the machine's limit.
	ForceSendBuffer, ForceReceiveBuffer = unix.SO_SNDBUFFORCE, unix.SO_RCVBUFFORCE
	// UserTimeout is the TCP option that bounds the wait for an acknowledgement, in milliseconds.
	UserTimeout = unix.TCP_USER_TIMEOUT
)

// ReadUncached is pread(2), but adds nothing to the page cache.
func ReadUncached(fd int, p []byte, offset int64) (int, error) {
	return unix.Preadv2(fd, [][]byte{p}, offset, unix.RWF_DONTCACHE)
}

// Uncache drops a range from the page cache. A length of zero reaches to the end.
func Uncache(fd int, offset, length int64) error {
	return unix.Fadvise(fd, offset, length, unix.FADV_DONTNEED)
}

// SyncData is fsync(2), but may leave out the file's times.
func SyncData(fd int) error {
	if errno := blockingCall(unix.SYS_FDATASYNC, uintptr(fd)); errno != 0 {
		return errno
	}
	return nil
}

// SyncFilesystem flushes the whole filesystem that holds a file.
func SyncFilesystem(fd int) error { return unix.Syncfs(fd) }

// Allocate reserves space for a range.
func Allocate(fd int, offset, length int64) error { return unix.Fallocate(fd, 0, offset, length) }

// Punch makes a range into a hole.
func Punch(fd int, offset, length int64) error {
	return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// Exchange swaps two paths atomically.
func Exchange(a, b string) error {
	return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)
}

// MakePipe makes a named pipe in a directory.
func MakePipe(dir int, name string, mode uint32) error { return unix.Mkfifoat(dir, name, mode) }

// ModeAndDevice returns the fields whose types differ between systems.
func ModeAndDevice(stat *unix.Stat_t) (uint32, uint64) { return stat.Mode, stat.Dev }

// BootTime reads a clock that goes on while the machine is suspended.
func BootTime() (now unix.Timespec) {
	// unix.ClockGettime would wake the runtime's monitor thread, as if the call could block.
	// It fails only on kernels too old for Go.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return now
}

// Affinity returns a test of whether the process may use a processor.
func Affinity() (mayUse func(cpu int) bool, _ error) {
	allowed := new(unix.CPUSet)
	return allowed.IsSet, unix.SchedGetaffinity(unix.Getpid(), allowed)
}

// IsMountPoint reports whether a directory is the root of a mount.
func IsMountPoint(dir string) (bool, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, 0, 0, &stat)
	return stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, err
}
