package container

// A supervisor may kill a worker that takes too long, as uWSGI does, and the kernel then closes the worker's
// connections as if their answers were whole. Apps also kill helpers, so it matters who held the connection.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// searchAfter spares the answers that end at once.
	searchAfter = 20 * time.Millisecond
	// A search reads up to maxSearched descriptors, and a container's searches take one part in searchShare of a processor.
	maxSearched, searchShare = 1 << 14, 20
	// maxSearchedAtOnce is for a search that a request waits for.
	maxSearchedAtOnce = 1 << 12
	// maxHandlers bounds the descriptors that are kept for one connection, and maxHandled the connections of one container.
	maxHandlers, maxHandled = 4, 256
)

// Handlers watches the processes that hold the app's end of one connection. It is safe for concurrent use.
type Handlers struct {
	timer *time.Timer
	// killedUnfound needs no search to have found the processes. Its caller holds mu.
	killedUnfound func() bool

	mu sync.Mutex
	// pidfds has a descriptor for each process's ID, once they have been found.
	pidfds map[int]int
	// leave gives back the connection's place among its container's. It is nil once the watch is closed.
	leave func()
}

// WatchHandlers takes a connection from [Container.Dial], and what [Container.KilledWorkers]
// returned before its request was sent. The caller must close the result.
func (c *Container) WatchHandlers(conn net.Conn, killedBefore uint64) *Handlers {
	h := new(Handlers)
	ours, isTCP := conn.LocalAddr().(*net.TCPAddr)
	h.killedUnfound = func() bool { return len(h.pidfds) == 0 && c.workers.count() > killedBefore }
	if groups := c.hangUpGroups(); isTCP && len(groups) > 0 {
		h.killedUnfound = func() bool {
			how := c.closerOf(groups, conn.RemoteAddr().(*net.TCPAddr), ours)
			return how == closerKilled || how == closerUnknown
		}
	}
	if c.handled.Add(1) > maxHandled || !isTCP {
		c.handled.Add(-1)
		return h
	}
	h.leave = func() { c.handled.Add(-1) }
	h.timer = time.AfterFunc(searchAfter, func() {
		c.searching.Lock()
		defer c.searching.Unlock()
		if h.isClosed() {
			return
		}
		began := time.Now()
		h.keep(c.handlersOf(conn.RemoteAddr().(*net.TCPAddr), ours))
		time.Sleep(min(searchShare*time.Since(began), time.Second))
	})
	return h
}

// Killed reports whether a signal has ended them all, or the kernel has noted a killing among its [hangUps]. Where it takes no notes
// and they have not been found, any worker's killing counts. Before Linux 6.15 it otherwise misses one whose parent has already waited for it.
func (h *Handlers) Killed() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.killedUnfound() {
		return true
	}
	for pid, fd := range h.pidfds {
		if status, _ := exitStatus(pid, fd); !status.Signaled() {
			return false
		}
	}
	return len(h.pidfds) > 0
}

// Close ends the watch. It may be called again.
func (h *Handlers) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.leave != nil {
		h.timer.Stop()
		h.leave()
		closePidfds(h.pidfds)
		h.leave, h.pidfds = nil, nil
	}
}

func (h *Handlers) isClosed() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.leave == nil
}

func (h *Handlers) keep(pidfds map[int]int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.leave == nil {
		closePidfds(pidfds)
	} else {
		h.pidfds = pidfds
	}
}

func closePidfds(pidfds map[int]int) {
	for _, fd := range pidfds {
		_ = unix.Close(fd)
	}
}

// handlersOf returns all the processes that hold the app's end of a connection, or none.
func (c *Container) handlersOf(theirs, ours *net.TCPAddr) map[int]int {
	inode, err := c.socketInode(theirs, ours)
	if err != nil || inode == 0 {
		return nil
	}
	pids, _ := c.cgroup.Pids()
	found, link, left := map[int]int{}, fmt.Sprintf("socket:[%d]", inode), maxSearched
	for _, pid := range pids {
		if len(descriptorsOf(pid, link, &left)) > 0 {
			if fd, err := unix.PidfdOpen(pid, 0); err == nil {
				found[pid] = fd
			}
		}
		if left <= 0 || len(found) > maxHandlers {
			closePidfds(found)
			return nil
		}
	}
	return found
}

// descriptorsOf returns those that have a link, and counts all that it reads against left. To read a link asks nothing of the file's own mount.
func descriptorsOf(pid int, link string, left *int) []string {
	dir, err := os.Open("/proc/" + strconv.Itoa(pid) + "/fd")
	if err != nil {
		return nil
	}
	defer func() { _ = dir.Close() }()
	names, _ := dir.Readdirnames(*left)
	*left -= len(names) + 1
	return slices.DeleteFunc(names, func(name string) bool {
		target, _ := os.Readlink(dir.Name() + "/" + name)
		return target != link
	})
}

func (c *Container) socketInode(local, remote *net.TCPAddr) (inode uint32, err error) {
	err = inNetwork(c.network, func() (err error) {
		inode, err = socketInode(local, remote)
		return err
	})
	return inode, err
}

var errNoSocket = errors.New("the kernel knows of no such socket")

// socketInode looks up one socket of the calling thread's network. It is zero if no process holds that.
func socketInode(local, remote *net.TCPAddr) (uint32, error) {
	found, err := lookUpSocket(local, remote)
	if err != nil {
		return 0, err
	}
	return binary.NativeEndian.Uint32(found[diagInodeOffset:]), nil
}

// lookUpSocket returns its inet_diag_msg.
func lookUpSocket(local, remote *net.TCPAddr) ([]byte, error) {
	request, from, to := diagRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, Cookie: math.MaxUint64}, local.IP.To4(), remote.IP.To4()
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if from == nil {
		request.Family, from, to = unix.AF_INET6, local.IP, remote.IP
	}
	binary.BigEndian.PutUint16(request.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(request.RemotePort[:], uint16(remote.Port))
	copy(request.Local[:], from)
	copy(request.Remote[:], to)

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(fd) }()
	if err := binary.Write(fdWriter(fd), binary.NativeEndian, request); err != nil {
		return nil, err
	}
	reply := make([]byte, 1024)
	n, err := unix.Read(fd, reply) // The kernel answers as it is asked.
	if err != nil || n < unix.NLMSG_HDRLEN+diagInodeOffset+4 || binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return nil, errors.Join(err, errNoSocket)
	}
	return reply[unix.NLMSG_HDRLEN:n], nil
}
