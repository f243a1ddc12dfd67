package capture

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// A request does not say which call it is for, so near the quota the mount asks /proc about the calling thread.
// That can wait for the app's locks, or for a page of this very mount. So only a request that has a goroutine
// of its own may use this file.

// unknownBytes is the length of a write that cannot be told.
const unknownBytes = math.MaxUint64

// writtenBy returns how much a call writes to the file whose attributes it refreshes, if it is a write.
func (fs *fileSystem) writtenBy(in *fuse.GetAttrIn, call int, args [6]uint64) (count uint64, writes bool) {
	switch call {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return args[2], true
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		return vectorBytes(in.Pid, args[1], args[2]), true
	case unix.SYS_SPLICE, unix.SYS_SENDFILE, unix.SYS_COPY_FILE_RANGE: // which read one file and write another
		fs.nodes.withHandle(in.Fh(), func(h *handle) { writes = h.writable })
		if writes {
			return unknownBytes, true
		}
	}
	return 0, false
}

// startOf returns where in its file a thread's call writes, unless it appends or that cannot be told.
func startOf(thread uint32, call int, args [6]uint64) (start int64, known bool) {
	info, err := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", thread, uint32(args[0])))
	var position, flags uint64
	if err == nil {
		_, err = fmt.Sscanf(string(info), "pos: %d\nflags: %o", &position, &flags)
	}
	if err != nil || flags&unix.O_APPEND != 0 || call == unix.SYS_PWRITEV2 && args[5]&unix.RWF_APPEND != 0 {
		return 0, false
	}
	switch call {
	case unix.SYS_WRITE, unix.SYS_WRITEV:
	case unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		if args[3] != math.MaxUint64 { // which stands for the file's position
			position = args[3]
		}
	default:
		return 0, false
	}
	return int64(min(position, volume.MaxFileBytes)), true
}

// vectorBytes adds up the lengths in a thread's array of iovecs. If it cannot, it assumes the worst.
func vectorBytes(thread uint32, address, count uint64) (bytes uint64) {
	const maxVectors, vectorSize = 1024, 16
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", thread))
	if err != nil {
		return unknownBytes
	}
	defer func() { _ = memory.Close() }() // it was only read
	vectors := make([]byte, min(count, maxVectors)*vectorSize)
	if _, err := memory.ReadAt(vectors, int64(address)); err != nil {
		return unknownBytes
	}
	for vector := range slices.Chunk(vectors, vectorSize) {
		bytes += min(binary.NativeEndian.Uint64(vector[vectorSize/2:]), volume.MaxFileBytes)
	}
	return bytes
}

// callOf returns the system call in which a thread waits for us, or -1.
func callOf(thread uint32) (call int, args [6]uint64) {
	const tries = 10_000 // it may not have gone to sleep yet, and a busy machine can keep it from that
	for range tries {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
		if err != nil {
			break
		}
		if fields := strings.Fields(string(text)); len(fields) > len(args) {
			for i := range args {
				args[i], _ = strconv.ParseUint(fields[1+i], 0, 64)
			}
			call, _ = strconv.Atoi(fields[0])
			return call, args
		}
		time.Sleep(50 * time.Microsecond)
	}
	return -1, args
}
