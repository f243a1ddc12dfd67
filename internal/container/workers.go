package container

// A worker that is killed just after it has begun an answer leaves nobody holding the connection, so no search for its
// [Handlers] can find it. But it could have been any process that accepts connections, and those can be known beforehand.

import (
	"fmt"
	"net"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// workers watches the processes that hold the app's listening socket, and counts those that SIGKILL ends.
type workers struct {
	finding  sync.Mutex
	examined []int // all the processes of the last look, in order

	mu     sync.RWMutex
	pidfds map[int]int // a descriptor for each process's ID
	killed uint64
	closed bool
}

// KilledWorkers takes a connection from [Container.Dial]. Of the processes that held its listening socket at an earlier call,
// it returns how many have been killed. Before Linux 6.15 it misses one whose parent has already waited for it.
func (c *Container) KilledWorkers(conn net.Conn) uint64 {
	if address, isTCP := conn.RemoteAddr().(*net.TCPAddr); isTCP {
		c.findWorkers(address)
	}
	return c.workers.count()
}

// findWorkers examines each process once.
func (c *Container) findWorkers(address *net.TCPAddr) {
	w := &c.workers
	w.finding.Lock()
	defer w.finding.Unlock()
	pids, err := c.cgroup.Pids()
	if err != nil {
		return
	}
	slices.Sort(pids)
	fresh := slices.DeleteFunc(slices.Clone(pids), func(pid int) bool {
		_, examined := slices.BinarySearch(w.examined, pid)
		return examined
	})
	if len(fresh) > 0 {
		// No connection comes from port 0, so the kernel answers with the socket that would accept one.
		inode, err := c.socketInode(address, &net.TCPAddr{IP: address.IP})
		if err != nil {
			return
		}
		link, left := fmt.Sprintf("socket:[%d]", inode), maxSearchedAtOnce
		for _, pid := range fresh {
			if left > 0 && holds(pid, link, &left) {
				w.watch(pid)
			}
		}
	}
	w.examined = pids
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
			if delete(w.pidfds, pid); status.Signal() == unix.SIGKILL {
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
