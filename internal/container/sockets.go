package container

// All of a machine's sockets take their buffers from one pool. A control group is charged for a connection
// only once it has been accepted, so those that wait in a listener's queue are counted here, at the most that each can hold.
// So are the node's ends of connections to the app, and netlink sockets, which are outside that pool and are charged to nobody.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/socket"
)

// BufferBytes is the most that a TCP socket in a tenant's network can hold in each direction, even one of the node's.
// It is ample for a loopback, which is all that a container has.
const BufferBytes = 256 << 10

// maxTimeWaits is how many closed connections a container's network remembers. Each keeps a port for a minute, and with a
// connection for each request they would soon have them all. They guard against late packets, which a loopback does not have.
const maxTimeWaits = "4096"

// tenantBuffers is the tcp_rmem and tcp_wmem of such a container. Its filter keeps SO_RCVBUF and SO_SNDBUF from overriding that.
var tenantBuffers = fmt.Sprint(4<<10, 128<<10, BufferBytes)

// netlinkSocketBytes is the most that a tenant's netlink socket can hold: a full queue, and a last
// error that quotes the longest request, in an allocation of up to twice its size.
var netlinkSocketBytes = sync.OnceValue(func() int64 {
	return cmp.Or(sysctl("net/core/rmem_default", 0), BufferBytes) + 2*cmp.Or(sysctl("net/core/wmem_default", 0), BufferBytes)
})

// uncharged finds the sockets of a tenant's container for which no control group is charged. It is safe for concurrent use.
type uncharged struct {
	mu sync.Mutex
	// protocols is the table of its network's sockets, and is nil until it runs. By then the kernel and the node had ownNetlinks.
	protocols   *os.File
	ownNetlinks int64
	// dialed has the node's ends of connections to the app. Closed ones are dropped when there are twice as many as were kept before.
	dialed []*socket.Conn
	kept   int
}

// begin must be called on a thread in the container's network, before anything of its image runs.
func (u *uncharged) begin() (err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.protocols, err = os.Open("/proc/thread-self/net/protocols")
	u.ownNetlinks = countNetlinks(u.protocols)
	return err
}

func (u *uncharged) close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	_ = u.protocols.Close() // it may be nil
}

// netlinkBytes returns the most that the app's netlink sockets can hold. To read what they do hold takes a walk through all of the machine's.
func (u *uncharged) netlinkBytes() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return max(0, countNetlinks(u.protocols)-u.ownNetlinks) * netlinkSocketBytes()
}

// countNetlinks is zero for a table that is nil or closed.
func countNetlinks(protocols *os.File) (count int64) {
	var table [8 << 10]byte
	n, _ := protocols.ReadAt(table[:], 0)
	_, row, _ := bytes.Cut(table[:n], []byte("\nNETLINK "))
	_, _ = fmt.Sscan(string(row), new(int), &count)
	return count
}

func (u *uncharged) addDialed(conn *socket.Conn) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.dialed) > 2*u.kept {
		u.dialed = slices.DeleteFunc(u.dialed, (*socket.Conn).IsClosed)
		u.kept = len(u.dialed)
	}
	u.dialed = append(u.dialed, conn)
}

// weighDialed records what each of the node's ends holds, which is mostly what the app has not let it send.
func (u *uncharged) weighDialed(held map[*socket.Conn]int64) {
	u.mu.Lock()
	dialed := slices.Clone(u.dialed)
	u.mu.Unlock()
	for _, conn := range dialed {
		if bytes := conn.HeldBytes(); bytes > 0 {
			held[conn] = bytes
		}
	}
}

// socketPoolBytes returns what all of the machine's sockets hold. Each also counts as a page,
// so that listeners are noticed before they are too many to list quickly.
func socketPoolBytes() (bytes int64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return MachineBytes() // so the containers are asked
	}
	stat, err := proc.NetSockstat()
	if err != nil {
		return MachineBytes()
	}
	bytes = int64(runtime.NumCPU()) << 20 // which each may not have added to the count yet
	for _, protocol := range stat.Protocols {
		for _, pages := range []*int{protocol.Mem, protocol.Alloc} {
			if pages != nil {
				bytes += int64(*pages) * int64(os.Getpagesize())
			}
		}
	}
	return bytes
}

// SocketsCrowded reports whether the sockets of the container's tenant hold over a quarter of what would get one of its containers stopped.
func (c *Container) SocketsCrowded() bool {
	return c.tenant != nil && c.tenant.cgroup.SocketBytes() > c.runtime.Shares.Sockets.Each/4
}

// listenQueues counts TCP listeners, and the connections that they have not accepted.
type listenQueues struct {
	sockets int64            // of both kinds
	atPort  map[uint16]int64 // connections only
}

// bytes returns the most that they can hold.
func (q listenQueues) bytes() int64 { return q.sockets * BufferBytes }

// unaccepted returns the container's queues, and stops counting once they can hold over enoughBytes.
func (c *Container) unaccepted(enoughBytes int64) (queues listenQueues) {
	_ = inNetwork(c.network, func() (err error) { // it may have been closed
		queues, err = countUnaccepted(enoughBytes)
		return err
	})
	return queues
}

// CheckListeners returns an error if the kernel cannot say how many connections wait to be accepted.
func CheckListeners() error {
	_, err := countUnaccepted(0)
	return err
}

// diagRequest is a netlink header and an inet_diag_req_v2. The netlink library asks only for sockets
// in every state, which takes a walk through all of the machine's connections.
type diagRequest struct {
	Header                 unix.NlMsghdr
	Family, Protocol, _, _ uint8
	States                 uint32
	// The rest names one socket. Its ports and addresses are in the network's order.
	LocalPort, RemotePort [2]byte
	Local, Remote         [16]byte
	_                     uint32
	Cookie                uint64
}

// These are where an inet_diag_msg has a socket's state and port, the length of a listener's queue, and the inode.
const diagStateOffset, diagPortOffset, diagQueueOffset, diagInodeOffset = 1, 4, 56, 68

// countUnaccepted counts the TCP listeners of the thread's network, and the connections in their queues.
func countUnaccepted(enoughBytes int64) (count listenQueues, err error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return count, os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }()
	buffer := make([]byte, 8<<10)
	count.atPort = map[uint16]int64{}
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		request := diagRequest{Family: family, Protocol: unix.IPPROTO_TCP, States: 1 << tcpListening}
		request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
		if err := binary.Write(fdWriter(fd), binary.NativeEndian, request); err != nil {
			return count, os.NewSyscallError("write", err)
		}
		for done := false; !done; {
			n, err := unix.Read(fd, buffer)
			if err != nil {
				return count, os.NewSyscallError("read", err)
			}
			messages, err := syscall.ParseNetlinkMessage(buffer[:n])
			if err != nil {
				return count, err
			}
			for _, message := range messages {
				if done = message.Header.Type != unix.SOCK_DIAG_BY_FAMILY; !done {
					waiting := int64(binary.NativeEndian.Uint32(message.Data[diagQueueOffset:]))
					count.sockets += 1 + waiting
					count.atPort[binary.BigEndian.Uint16(message.Data[diagPortOffset:])] += waiting
				} else if status := int32(binary.NativeEndian.Uint32(message.Data)); status < 0 {
					return count, os.NewSyscallError("sock_diag", unix.Errno(-status))
				}
			}
			if count.bytes() > enoughBytes {
				return count, nil
			}
		}
	}
	return count, nil
}

type fdWriter int

func (fd fdWriter) Write(data []byte) (int, error) { return unix.Write(int(fd), data) }
