package fusedev

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var trialModes = os.Getenv("MODE")

func has(m string) bool { return strings.Contains(trialModes, m) }

var tNoStreak, tPin, tIdle, tKeep, tWide, tTrace, tNoSlice, tNoRest, tBlock = has("nostreak"), has("pin"), has("idle"), has("keep"), has("wide"), has("trace"), has("noslice"), has("norest"), has("block")

func cpuOf(tid uint32) int {
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/task/%d/stat", tid, tid), unix.O_RDONLY, 0)
	if err != nil {
		return -1
	}
	defer unix.Close(fd)
	var buf [1024]byte
	n, _ := unix.Read(fd, buf[:])
	if n <= 0 {
		return -1
	}
	f := bytes.Fields(buf[bytes.LastIndexByte(buf[:n], ')')+1 : n])
	c, _ := strconv.Atoi(string(f[36]))
	return c
}

type follower struct {
	on         bool
	cpu, empty int
	tid        uint32
	at         time.Duration
	keepCPU    atomic.Int32
	keeping    atomic.Bool
	moves      int
	self       int32
}

func pinTo(c int) {
	var set unix.CPUSet
	set.Set(c)
	_ = unix.SchedSetaffinity(0, &set)
}

func (s *server) follow(tid uint32) {
	f := &s.follower
	now := time.Since(epoch)
	if !f.on || tid == 0 {
		return
	}
	if tid != f.tid || (tPin && !tBlock && f.empty > 1) || now-f.at > time.Millisecond {
		f.tid, f.at = tid, now
		if c := cpuOf(tid); c >= 0 && c != f.cpu {
			f.cpu = c
			f.moves++
			if tPin {
				pinTo(c)
			}
			f.keepCPU.Store(int32(c))
		}
	}
	f.empty = 0
}

func (s *server) beginFollowing() func() {
	runtime.LockOSThread()
	f := &s.follower
	var all unix.CPUSet
	_ = unix.SchedGetaffinity(0, &all)
	f.on, f.cpu, f.self = true, -1, int32(unix.Gettid())
	if tIdle {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
	}
	var stop atomic.Bool
	if tKeep {
		go func() {
			runtime.LockOSThread()
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
			for c := int32(-1); !stop.Load(); {
				if n := f.keepCPU.Load(); n != c {
					c = n
					pinTo(int(c))
				}
				unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
			}
		}()
	}
	return func() {
		stop.Store(true)
		f.on = false
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL}, 0)
		_ = unix.SchedSetaffinity(0, &all)
		runtime.UnlockOSThread()
	}
}

var trace struct {
	sync.Mutex
	n   int
	buf bytes.Buffer
}

func traceOne(request []byte, began time.Duration) {
	h := headerOf(request)
	now := time.Since(epoch)
	trace.Lock()
	defer trace.Unlock()
	if trace.n++; trace.n > 20000 && trace.n < 30000 {
		var cpu uint32
		unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
		fmt.Fprintln(&trace.buf, began.Microseconds(), (now - began).Microseconds(), opNames[min(int(h.Opcode), 45)], h.NodeId, h.Pid, cpu)
	} else if trace.n == 30000 {
		_ = os.WriteFile(os.Getenv("TRACE"), trace.buf.Bytes(), 0o644)
	}
}
