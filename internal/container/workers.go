package container

// A worker that is killed just after it has begun an answer leaves nobody holding the connection, so no search for its
// [Handlers] can find it. But it could have been any process that accepts connections, and those can be known beforehand.
// This stands in for [hangUps] where the kernel offers none.

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A new process may be about to run another program, or to listen. It is examined whenever its age has doubled, up to settledAfter.
	settledAfter = time.Second
	// maxSearchDebt lets a burst of examinations take more than their share of a processor.
	maxSearchDebt = 4 * time.Second
)

type examinations struct{ first, last time.Time }

// workers watches the processes that hold the app's listening socket, and counts those that SIGKILL ends.
type workers struct {
	finding  sync.Mutex
	examined map[int]examinations // all the processes of the last look
	paidAt   time.Time            // when the examinations so far will have taken one part in searchShare of a processor

	mu     sync.RWMutex
	pidfds map[int]int // a descriptor for each process's ID
	killed uint64
	closed bool
}

// KilledWorkers takes a connection from [Container.Dial]. Of the processes that held its listening socket at an earlier call,
// it returns how many have been killed. Before Linux 6.15 it misses one whose parent has already waited for it.
// Where the kernel takes notes it counts none.
func (c *Container) KilledWorkers(conn net.Conn) uint64 {
	if address, isTCP := conn.RemoteAddr().(*net.TCPAddr); isTCP && len(c.hangUpGroups()) == 0 {
		c.findWorkers(address)
	}
	return c.workers.count()
}

// findWorkers examines the processes that are due.
func (c *Container) findWorkers(address *net.TCPAddr) {
	w := &c.workers
	w.finding.Lock()
	defer w.finding.Unlock()
	now := time.Now()
	if w.paidAt.Sub(now) > maxSearchDebt {
		return
	}
	pids, err := c.cgroup.Pids()
	if err != nil {
		return
	}
	examined, due := make(map[int]examinations, len(pids)), []int(nil)
	for _, pid := range pids {
		e := w.examined[pid]
		if age := e.last.Sub(e.first); age < settledAfter && now.Sub(e.last) > age {
			e, due = examinations{cmp.Or(e.first, now), now}, append(due, pid)
		}
		examined[pid] = e
	}
	if len(due) > 0 {
		defer func() { w.paidAt = now.Add(max(w.paidAt.Sub(now), 0) + min(searchShare*time.Since(now), time.Second)) }()
		// No connection comes from port 0, so the kernel answers with the socket that would accept one.
		inode, err := c.socketInode(address, &net.TCPAddr{IP: address.IP})
		if err != nil {
			return
		}
		link, left := fmt.Sprintf("socket:[%d]", inode), maxSearchedAtOnce
		for i := 0; i < len(due) && left > 0; i++ {
			w.examine(due[i], link, &left)
		}
	}
	w.examined = examined
}

// examine takes a process for a worker if it was forked with the listener, or has made that its own.
// Many servers leave theirs open in the programs that they run, which then hold it without knowing.
func (w *workers) examine(pid int, listener string, left *int) {
	forked := onlyForked(pid)
	if slices.ContainsFunc(descriptorsOf(pid, listener, left), func(fd string) bool { return forked || closesOnExec(pid, fd) }) {
		w.watch(pid)
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if fd, watched := w.pidfds[pid]; watched && !forked && *left > 0 {
		if status, gone := exitStatus(pid, fd); status == 0 && !gone { // One that is dying holds nothing, and has yet to be counted.
			_ = unix.Close(fd)
			delete(w.pidfds, pid)
		}
	}
}

// onlyForked reports whether a process still runs the program that it was forked from.
func onlyForked(pid int) bool {
	const flagsField, forkNoExec = 9 - 3, 0x40 // counted from the one after the name, and PF_FORKNOEXEC
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= flagsField {
		return false
	}
	flags, _ := strconv.ParseUint(string(fields[flagsField]), 10, 32)
	return flags&forkNoExec != 0
}

// closesOnExec reports whether a descriptor has a flag that none has which came through an exec untouched.
func closesOnExec(pid int, fd string) bool {
	info, err := os.Open(fmt.Sprintf("/proc/%d/fdinfo/%s", pid, fd))
	if err != nil {
		return false
	}
	defer func() { _ = info.Close() }()
	var position, flags int
	_, _ = fmt.Fscanf(info, "pos: %d\nflags: %o", &position, &flags)
	return flags&unix.O_CLOEXEC != 0
}

func (w *workers) watch(pid int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, watched := w.pidfds[pid]; watched || w.closed || len(w.pidfds) >= maxWatched {
		return
	}
	if w.pidfds == nil {
		w.pidfds = map[int]int{}
	}
	if fd, err := unix.PidfdOpen(pid, 0); err == nil {
		w.pidfds[pid] = fd
	}
}

// count returns how many have been killed. It counts each before its connections close.
func (w *workers) count() uint64 {
	ended := map[int]unix.WaitStatus{}
	w.mu.RLock() // Many requests look at once.
	killed := w.killed
	for pid, fd := range w.pidfds {
		if status, gone := exitStatus(pid, fd); gone || status.Signal() == unix.SIGKILL {
			ended[pid] = status
		}
	}
	w.mu.RUnlock()
	if len(ended) == 0 {
		return killed
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for pid, status := range ended {
		if fd, watched := w.pidfds[pid]; watched {
			_ = unix.Close(fd)
			delete(w.pidfds, pid)
			if status.Signal() == unix.SIGKILL {
				w.killed++
			}
		}
	}
	return w.killed
}

func (w *workers) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	closePidfds(w.pidfds)
	w.pidfds, w.closed = nil, true
}
