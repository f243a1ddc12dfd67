package locks

import (
	"encoding/binary"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// tracepoint is how this kernel reports the granting of an fcntl lock.
type tracepoint struct {
	id                uint64
	typeField         string // was renamed in Linux 6.9
	inode, start, end int    // offsets of 8-byte fields
	flags             int    // and of one with 4 bytes
}

func (t tracepoint) parse(fields []byte) Lock {
	field := func(offset int) uint64 { return binary.NativeEndian.Uint64(fields[offset:]) }
	return Lock{Inode: field(t.inode), Start: field(t.start), End: field(t.end), Write: true}
}

// ofOpenFile reports whether a lock belongs to an open file, which children inherit, and not to a process.
func (t tracepoint) ofOpenFile(fields []byte) bool {
	const flagOFD = 1024 // the kernel's FL_OFDLCK
	return binary.NativeEndian.Uint32(fields[t.flags:])&flagOFD != 0
}

var findTracepoint = sync.OnceValues(func() (tracepoint, error) { return readTracepoint("posix_lock_inode") })

// readTracepoint uses a mount of tracefs that is attached nowhere, as the
// machine may have none.
func readTracepoint(name string) (tracepoint, error) {
	config, err := unix.Fsopen("tracefs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return tracepoint{}, fmt.Errorf("open tracefs: %w", err)
	}
	defer func() { _ = unix.Close(config) }()
	if err := unix.FsconfigCreate(config); err != nil {
		return tracepoint{}, fmt.Errorf("open tracefs: %w", err)
	}
	root, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY)
	if err != nil {
		return tracepoint{}, fmt.Errorf("mount tracefs: %w", err)
	}
	defer func() { _ = unix.Close(root) }()
	format, err := os.ReadFile(fmt.Sprintf("/proc/self/fd/%d/events/filelock/%s/format", root, name))
	if err != nil {
		return tracepoint{}, err
	}
	return parseFormat(string(format))
}

func parseFormat(format string) (t tracepoint, err error) {
	find := func(pattern string) string {
		match := regexp.MustCompile(pattern).FindStringSubmatch(format)
		if match == nil {
			err = fmt.Errorf("the tracepoint for locks has no %s", pattern)
			return "0"
		}
		return match[1]
	}
	offset := func(field string) int {
		n, _ := strconv.Atoi(find(` ` + field + `;\s+offset:(\d\d?);\s+size:8;`))
		return n
	}
	t.id, _ = strconv.ParseUint(find(`ID: (\d{1,9})`), 10, 64)
	t.typeField = find(` ((?:fl_)?type);`)
	t.flags, _ = strconv.Atoi(find(` (?:fl_)?flags;\s+offset:(\d\d?);\s+size:4;`))
	t.inode, t.start, t.end = offset("i_ino"), offset("fl_start"), offset("fl_end")
	return t, err
}
