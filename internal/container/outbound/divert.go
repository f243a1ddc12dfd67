package outbound

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"unsafe"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const dnsPort = 53

// ResolvConf is the /etc/resolv.conf of a container that has a [Relay].
const ResolvConf = "nameserver 127.0.0.53\noptions edns0\n"

var (
	// relayAddress is where the relay listens, inside the container: for DNS, and for
	// every connection that was meant for somewhere else.
	relayAddress = netip.MustParseAddrPort("127.0.0.53:53")
	// Self is every container's own address, which it must have before [Open]. It is from a corner of the private
	// ranges that networks seldom use, since a container cannot reach a machine that has the same.
	Self = netip.MustParseAddr("172.30.255.254")
)

// divert sends all TCP that leaves the calling thread's network namespace to the
// relay. The namespace still has only its loopback, so nothing else gets anywhere.
// Closing what it returns takes the kernel milliseconds, so that is left for later.
func divert() (*nftables.Conn, error) {
	const loopback = 1
	everywhere := &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}
	route := &netlink.Route{LinkIndex: loopback, Dst: everywhere, Src: Self.AsSlice(), Scope: netlink.SCOPE_LINK}
	if err := netlink.RouteAdd(route); err != nil {
		return nil, fmt.Errorf("add a route: %w", err)
	}
	tables, err := nftables.New(nftables.AsLasting())
	if err != nil {
		return nil, fmt.Errorf("open nftables: %w", err)
	}
	table := tables.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "driftwell"})
	chain := tables.AddChain(&nftables.Chain{
		Table: table, Name: "outbound", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityNATDest,
	})
	const destinationOffset = 16 // in an IPv4 header
	tables.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{unix.IPPROTO_TCP}},
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: destinationOffset, Len: 4},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte{127}},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: Self.AsSlice()},
		&expr.Immediate{Register: 1, Data: relayAddress.Addr().AsSlice()},
		&expr.Immediate{Register: 2, Data: binary.BigEndian.AppendUint16(nil, relayAddress.Port())},
		&expr.NAT{Type: expr.NATTypeDestNAT, Family: unix.NFPROTO_IPV4, RegAddrMin: 1, RegProtoMin: 2},
	}})
	if err := tables.Flush(); err != nil {
		return nil, errors.Join(fmt.Errorf("add a rule (the kernel needs nf_tables and nft_nat): %w", err), tables.CloseLasting())
	}
	return tables, nil
}

// destination returns where a connection that came to the relay was meant to go.
func destination(conn *net.TCPConn) (netip.AddrPort, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return netip.AddrPort{}, err
	}
	var (
		address [unix.SizeofSockaddrInet4]byte
		length  = uint32(len(address))
		errno   unix.Errno
	)
	err = raw.Control(func(fd uintptr) {
		_, _, errno = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_IP, unix.SO_ORIGINAL_DST,
			uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&length)), 0)
	})
	if errno != 0 {
		err = os.NewSyscallError("getsockopt", errno)
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(address[4:8])), binary.BigEndian.Uint16(address[2:4])), err
}
