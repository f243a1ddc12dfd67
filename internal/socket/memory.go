//go:build linux

package socket

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/notify"
)

// All of a machine's TCP sockets take their buffers from one pool, and every connection crawls once that
// is empty. A small buffer for each would slow long links, and to weigh a socket at each read or write would
// cost a system call. So sockets are weighed all together, and only while much of the pool is in use.
const (
	// One part in poolShare is for the connections that are charged. The kernel begins to economise at half.
	poolShare = 4
	// defaultPoolPercent is the part of the machine's memory that the kernel gives the pool.
	defaultPoolPercent = 9
	weighInterval      = time.Second
)

// charged has the connections that may be ended for what they hold. Like the pool, it is one for the whole process.
// It has no lock of its own: in a process that is short of CPU, closes would queue for that while more were opened.
var charged sync.Map // of each *Conn's charge

type charge struct {
	holder any
	end    func()
}

// Charge counts what the kernel holds for c against holder, which must be comparable, until c is
// closed. If [KeepWithinPool] finds that holder to have too much, it calls end, which must close c.
func (c *Conn) Charge(holder any, end func()) { charged.Store(c, charge{holder, end}) }

// Close ends the connection, and its charge.
func (c *Conn) Close() error {
	charged.Delete(c)
	if closed := c.onClose.Swap(nil); closed != nil {
		(*closed)()
	}
	return c.Conn.Close()
}

// Reset closes the connection so that its other end cannot take that for a clean end.
func (c *Conn) Reset() {
	_ = c.tcp.SetLinger(0) // either fails only if it is closed already
	_ = c.Close()
}

// ResetAtClose says whether closing the connection, or the death of this process, is to reset it.
func (c *Conn) ResetAtClose(reset bool) {
	seconds := -1
	if reset {
		seconds = 0
	}
	_ = c.tcp.SetLinger(seconds) // fails only if it is closed already
}

// KeepWithinPool keeps the charged connections to their share of the kernel's pool, until ctx ends. It reports how many it ends each time.
func KeepWithinPool(ctx context.Context, machineBytes int64, report func(ended int)) {
	for notify.Sleep(ctx, weighInterval) {
		// A network namespace is not shown the pool's size.
		poolBytes := cmp.Or(readPages("/proc/sys/net/ipv4/tcp_mem", "", "%d %d %d"), machineBytes*defaultPoolPercent/100)
		if usedPoolBytes() <= poolBytes/poolShare {
			continue
		}
		if ended := ShedOver(poolBytes / poolShare); ended > 0 {
			report(ended)
		}
	}
}

func usedPoolBytes() int64 {
	return readPages("/proc/net/sockstat", "TCP:", " inuse %d orphan %d tw %d alloc %d mem %d")
}

// readPages returns in bytes the last number of what follows label in a file, or zero.
func readPages(path, label, format string) (bytes int64) {
	text, _ := os.ReadFile(path) // what cannot be read cannot be scanned
	_, rest, _ := strings.Cut(string(text), label)
	var pages int64
	if _, err := fmt.Sscanf(rest, format, slices.Repeat([]any{&pages}, strings.Count(format, "%"))...); err != nil {
		return 0
	}
	return pages * int64(os.Getpagesize())
}

// ShedOver resets charged connections until the kernel holds no more than limitBytes for them
// all, and returns how many. Each is the fullest of the holder that then has the most.
func ShedOver(limitBytes int64) (ended int) {
	type weighed struct {
		charge
		conn *Conn
		// holderBytes is what its holder has in this connection and in all emptier ones.
		bytes, holderBytes int64
	}
	var all []weighed
	for key, value := range charged.Range {
		conn := key.(*Conn)
		if bytes := conn.HeldBytes(); bytes > 0 {
			all = append(all, weighed{charge: value.(charge), conn: conn, bytes: bytes})
		}
	}
	slices.SortFunc(all, func(a, b weighed) int { return cmp.Compare(a.bytes, b.bytes) })
	totalBytes, byHolder := int64(0), map[any]int64{}
	for i, w := range all {
		byHolder[w.holder] += w.bytes
		totalBytes, all[i].holderBytes = totalBytes+w.bytes, byHolder[w.holder]
	}
	slices.SortFunc(all, func(a, b weighed) int { return cmp.Compare(b.holderBytes, a.holderBytes) })
	for ; totalBytes > limitBytes; ended++ {
		w := all[ended]
		_ = w.conn.tcp.SetLinger(0) // Or the kernel would keep what it has not sent. This fails only if it is closed already.
		w.end()
		totalBytes -= w.bytes
	}
	return ended
}

// IsClosed reports whether this end has been closed, even if not through c.
func (c *Conn) IsClosed() bool { return c.raw.Control(func(uintptr) {}) != nil }

// HeldBytes returns what the connection has of the pool, or zero if it is closed.
func (c *Conn) HeldBytes() int64 {
	var info [unix.SK_MEMINFO_VARS]int32
	_ = c.raw.Control(func(fd uintptr) {
		size := uint32(unsafe.Sizeof(info))
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return int64(info[unix.SK_MEMINFO_RMEM_ALLOC]) + int64(info[unix.SK_MEMINFO_WMEM_QUEUED]) + int64(info[unix.SK_MEMINFO_FWD_ALLOC])
}
