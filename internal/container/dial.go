package container

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/outbound"
)

// The node's connections come from these addresses, because many apps trust whoever connects from
// their loopback. RFC 7335 keeps the first for addresses that never leave a host, and RFC 6666 the second for none at all.
var nodeAddress4, nodeAddress6 = net.ParseIP("192.0.0.3").To4(), net.ParseIP("100::3")

// setUpNetwork gives the calling thread's network an eth0 with a private address, without which some servers will
// not start. It is one end of a pair, as Docker's is, but the other end is in the same network and leads nowhere.
func setUpNetwork() error {
	pair := netlink.NewVeth(netlink.LinkAttrs{Name: "eth0", NumTxQueues: 1, NumRxQueues: 1})
	pair.PeerName = "nowhere"
	if err := netlink.LinkAdd(pair); err != nil {
		return fmt.Errorf("add an interface (the kernel needs veth): %w", err)
	}
	for _, end := range []netlink.Link{&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: pair.PeerName}}, pair} {
		const noLinkLocalAddress = 1                               // IN6_ADDR_GEN_MODE_NONE
		_ = netlink.LinkSetIP6AddrGenMode(end, noLinkLocalAddress) // the kernel may have no IPv6
		if err := netlink.LinkSetUp(end); err != nil {
			return fmt.Errorf("turn on an interface: %w", err)
		}
	}
	own := &netlink.Addr{IPNet: netlink.NewIPNet(outbound.Self.AsSlice())}
	return errors.Join(netlink.AddrAdd(pair, own), routeToNode())
}

// routeToNode lets the calling thread's network answer those addresses, without giving them to any interface.
func routeToNode() error {
	add := func(ip net.IP) error {
		const loopback = 1
		to := &net.IPNet{IP: ip, Mask: net.CIDRMask(8*len(ip), 8*len(ip))}
		return netlink.RouteAdd(&netlink.Route{LinkIndex: loopback, Dst: to, Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST})
	}
	_ = add(nodeAddress6) // the kernel may have no IPv6
	return add(nodeAddress4)
}

// Dial connects to a TCP port on the container's loopback, over IPv4 or else IPv6, or else on its own address.
// While the listener's queue is full it waits, until ctx ends.
func (c *Container) Dial(ctx context.Context, port int) (net.Conn, error) {
	if groups := c.hangUpGroups(); len(groups) > 0 {
		c.ownNotes.open(c.hangUps, groups) // Any answer may come without a length, even the first.
	}
	var conn net.Conn
	err := inNetwork(c.network, func() (err error) {
		from4, _ := netip.AddrFromSlice(nodeAddress4)
		conn, err = c.handshakes.dial(ctx, from4, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(port)))
		if errors.Is(err, unix.ECONNREFUSED) {
			from6, _ := netip.AddrFromSlice(nodeAddress6)
			six, err6 := c.handshakes.dial(ctx, from6, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(port)))
			if failure, ok := errors.AsType[net.Error](err6); err6 == nil || ok && failure.Timeout() { // It listens there, perhaps with a full queue.
				conn, err = six, err6
			}
		}
		if errors.Is(err, unix.ECONNREFUSED) {
			conn, err = c.handshakes.dial(ctx, from4, netip.AddrPortFrom(outbound.Self, uint16(port)))
		}
		return err
	})
	if tcp, ok := conn.(*net.TCPConn); ok && c.tenant != nil {
		c.uncharged.addDialed(tcp)
	}
	return conn, err
}

// inNetwork runs work on a thread that is in the given network namespace.
func inNetwork(namespace *os.File, work func() error) error {
	home, err := ownNetwork()
	if err != nil {
		return err
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if err := enterNetwork(namespace); err != nil {
			runtime.UnlockOSThread()
			result <- fmt.Errorf("enter the container's network: %w", err)
			return
		}
		err := work()
		if enterNetwork(home) == nil { // otherwise the thread ends with this goroutine
			runtime.UnlockOSThread()
		}
		result <- err
	}()
	defer func() { _ = home.Close() }()
	return <-result
}

// ownNetwork does not use /proc/self, whose thread may be inside a container.
func ownNetwork() (*os.File, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return os.Open("/proc/thread-self/ns/net")
}

// enterNetwork holds the descriptor, so that a concurrent Close cannot let its
// number come to mean another tenant's network.
func enterNetwork(namespace *os.File) error {
	raw, err := namespace.SyscallConn()
	if err != nil {
		return err
	}
	if held := raw.Control(func(fd uintptr) { err = unix.Setns(int(fd), unix.CLONE_NEWNET) }); held != nil {
		return held
	}
	return err
}
