package cluster

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
)

// Tap records the packets that go to or from some TCP addresses on the loopback, as a hostile network could.
// It sees no others. Its stop returns up to 64 MiB of them.
func Tap(addresses ...string) (stop func() []byte, err error) {
	const sourcePort, targetPort, pass = 34, 36, 1 << 17 // after Ethernet's header, and IPv4's
	var filter []syscall.SockFilter
	for _, offset := range []uint32{sourcePort, targetPort} {
		filter = append(filter, syscall.SockFilter{Code: syscall.BPF_LD | syscall.BPF_H | syscall.BPF_ABS, K: offset})
		for _, address := range addresses {
			parsed, err := netip.ParseAddrPort(address)
			if err != nil {
				return nil, err
			}
			filter = append(filter,
				syscall.SockFilter{Code: syscall.BPF_JMP | syscall.BPF_JEQ | syscall.BPF_K, Jf: 1, K: uint32(parsed.Port())},
				syscall.SockFilter{Code: syscall.BPF_RET | syscall.BPF_K, K: pass})
		}
	}
	filter = append(filter, syscall.SockFilter{Code: syscall.BPF_RET | syscall.BPF_K})
	loopback, err := net.InterfaceByName("lo")
	if err != nil {
		return nil, err
	}
	fd, err := syscall.Socket(syscall.AF_PACKET, syscall.SOCK_RAW|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(fd), "tap")
	ipv4 := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, syscall.ETH_P_IP))
	err = syscall.AttachLsf(fd, filter) //nolint:staticcheck // The check uses only the standard library.
	if err == nil {
		err = syscall.Bind(fd, &syscall.SockaddrLinklayer{Protocol: ipv4, Ifindex: loopback.Index})
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	recorded := make(chan []byte)
	go func() {
		var packets []byte
		for packet := make([]byte, pass); len(packets) < 64<<20; {
			n, err := io.ReadAtLeast(socket, packet, 1)
			if err != nil {
				break
			}
			packets = append(packets, packet[:n]...)
		}
		recorded <- packets
	}()
	return func() []byte { _ = socket.Close(); return <-recorded }, nil
}
