package container

// All of a machine's sockets take their buffers from one pool. A control group is charged for a connection
// only once it has been accepted, so those that wait in a listener's queue are counted here, at the most that each can hold.

import (
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// receiveBufferBytes is the most that a TCP socket in a tenant's container can be sent and leave unread.
// It is ample for a loopback, which is all that a container has.
const receiveBufferBytes = 256 << 10

// tenantReceiveBuffers is the tcp_rmem of such a container. Its filter keeps SO_RCVBUF from overriding that.
var tenantReceiveBuffers = fmt.Sprint(4<<10, 128<<10, receiveBufferBytes)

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

// unacceptedBytes returns the most that the container's listeners can hold, and stops counting once that is over enough.
func (c *Container) unacceptedBytes(enough int64) int64 {
	var waiting int64
	_ = inNetwork(c.network, func() (err error) { // it may have been closed
		waiting, err = countUnaccepted(enough / receiveBufferBytes)
		return err
	})
	return waiting * receiveBufferBytes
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
	_                      [48]byte
}

// diagQueueOffset is where an inet_diag_msg has the length of a listener's queue.
const diagQueueOffset = 56

// countUnaccepted counts the TCP listeners of the thread's network, and the connections in their queues.
func countUnaccepted(enough int64) (count int64, err error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(socket) }()
	buffer := make([]byte, 8<<10)
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		request := diagRequest{Family: family, Protocol: unix.IPPROTO_TCP, States: 1 << tcpListening}
		request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
		if err := binary.Write(fdWriter(socket), binary.NativeEndian, request); err != nil {
			return count, os.NewSyscallError("write", err)
		}
		for done := false; !done; {
			n, err := unix.Read(socket, buffer)
			if err != nil {
				return count, os.NewSyscallError("read", err)
			}
			messages, err := syscall.ParseNetlinkMessage(buffer[:n])
			if err != nil {
				return count, err
			}
			for _, message := range messages {
				if done = message.Header.Type != unix.SOCK_DIAG_BY_FAMILY; !done {
					count += 1 + int64(binary.NativeEndian.Uint32(message.Data[diagQueueOffset:]))
				} else if status := int32(binary.NativeEndian.Uint32(message.Data)); status < 0 {
					return count, os.NewSyscallError("sock_diag", unix.Errno(-status))
				}
			}
			if count > enough {
				return count, nil
			}
		}
	}
	return count, nil
}

type fdWriter int

func (fd fdWriter) Write(data []byte) (int, error) { return unix.Write(int(fd), data) }
