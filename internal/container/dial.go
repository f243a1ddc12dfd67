package container

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/outbound"
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/socket"
)

// nodeAddresses returns those from which the node's connections come.
// They are not the loopback's, which many apps trust.
func (c *Container) nodeAddresses() (v4, v6 net.IP) {
	if c.config.PrivateProxy {
		return privateNode4, privateNode6
	}
	return reservedNode4, reservedNode6
}

var (
	privateNode4, privateNode6 = net.ParseIP("172.30.255.253").To4(), net.ParseIP("fd64:7277:656c::3")
	// RFC 7335 keeps the first for addresses that never leave a host, and RFC 6666 the second for none at all.
	reservedNode4, reservedNode6 = net.ParseIP("192.0.0.3").To4(), net.ParseIP("100::3")
	// Licences and node IDs are derived from these, so they are the same at every start. They are locally administered.
	ownMAC, nowhereMAC = net.HardwareAddr{0x02, 0x64, 0x72, 0x77, 0, 1}, net.HardwareAddr{0x02, 0x64, 0x72, 0x77, 0, 2}
)

// setUpNetwork gives the calling thread's network an eth0 with a private address, without which some servers will
// not start. It is one end of a pair, as Docker's is, but the other end is in the same network and leads nowhere.
func (c *Container) setUpNetwork() error {
	pair := netlink.NewVeth(netlink.LinkAttrs{Name: "eth0", NumTxQueues: 1, NumRxQueues: 1, HardwareAddr: ownMAC})
	pair.PeerName, pair.PeerHardwareAddr = "nowhere", nowhereMAC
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
	return errors.Join(
		netlink.AddrAdd(pair, own), routeToNode(c.nodeAddresses()), routeToNode(reservedNode4, reservedNode6),
		c.setUpDetour())
}

// routeToNode lets the calling thread's network answer those addresses, without giving them to any interface.
func routeToNode(nodeAddress4, nodeAddress6 net.IP) error {
	add := func(ip net.IP) error {
		const loopback = 1
		to := &net.IPNet{IP: ip, Mask: net.CIDRMask(8*len(ip), 8*len(ip))}
		return netlink.RouteReplace(&netlink.Route{
			LinkIndex: loopback, Dst: to, Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST,
		})
	}
	_ = add(nodeAddress6) // the kernel may have no IPv6
	return add(nodeAddress4)
}

// Dial connects to a TCP port on the container's loopback, over IPv4 or else IPv6, or else on its own address.
// It waits, until ctx ends, while the listener's queue is full or the service has all its share of descriptors.
func (c *Container) Dial(ctx context.Context, port int) (net.Conn, error) {
	from4, from6 := c.nodeAddresses()
	return c.dialFrom(ctx, from4, from6, port)
}

// DialAsStranger is [Container.Dial] from an address in no private range, which an app has no reason to trust.
func (c *Container) DialAsStranger(ctx context.Context, port int) (net.Conn, error) {
	return c.dialFrom(ctx, reservedNode4, reservedNode6, port)
}

func (c *Container) dialFrom(ctx context.Context, nodeAddress4, nodeAddress6 net.IP, port int) (net.Conn, error) {
	c.openOwnNotes() // Any answer may come without a length, even the first.
	dial := func(from net.IP, to netip.Addr) (net.Conn, error) {
		source, _ := netip.AddrFromSlice(from)
		return c.dialAddress(ctx, source, netip.AddrPortFrom(to, uint16(port)))
	}
	conn, err := dial(nodeAddress4, netip.AddrFrom4([4]byte{127, 0, 0, 1}))
	if errors.Is(err, unix.ECONNREFUSED) {
		six, err6 := dial(nodeAddress6, netip.IPv6Loopback())
		failure, ok := errors.AsType[net.Error](err6)
		if hasFullQueue := ok && failure.Timeout(); err6 == nil || hasFullQueue {
			conn, err = six, err6
		}
	}
	if errors.Is(err, unix.ECONNREFUSED) {
		conn, err = dial(nodeAddress4, outbound.Self)
	}
	return conn, err
}

// dialAddress makes one connection, within the shares of the container's service and tenant.
func (c *Container) dialAddress(ctx context.Context, from netip.Addr, to netip.AddrPort) (net.Conn, error) {
	hasDescriptor := false
	conn, err := c.handshakes.dial(ctx, func(work func() error) error {
		hasDescriptor = hasDescriptor || c.runtime.descriptors.Take(c.holder(), 1)
		hasRoom := hasDescriptor && (c.tenant == nil || c.tenant.backlog.admit(c, to.Port()))
		if !hasRoom && c.hasListener(to.Port()) { // Callers take a wait to show that the app still listens.
			return errNoRoom
		}
		return inNetwork(c.network, work)
	}, from, to)
	var dialed *socket.Conn
	if err == nil {
		if dialed = socket.New(conn.(*net.TCPConn)); c.tenant != nil {
			c.uncharged.addDialed(dialed)
		}
	}
	if hasDescriptor {
		c.runtime.descriptors.Assign(c.holder(), 1, dialed)
	}
	return conn, err
}

func (c *Container) hasListener(port uint16) bool {
	_, found := c.unaccepted(math.MaxInt64).atPort[port]
	return found
}

// admitCall reports whether the node has descriptors for both ends of a connection that the app has made.
func (c *Container) admitCall(call *socket.Conn) bool {
	admitted := c.runtime.descriptors.Take(c.holder(), 2)
	if admitted {
		c.runtime.descriptors.Assign(c.holder(), 2, call)
	}
	return admitted
}

func (c *Container) holder() fair.Holder {
	return fair.Holder{Tenant: c.config.Tenant, Service: c.config.Name}
}

// inNetwork runs work with the caller's thread in the given network namespace. Calls must not nest.
// Most requests come this way, and a goroutine of its own would cost each of them two wake-ups of a thread.
func inNetwork(namespace *os.File, work func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := ownNetwork()
	if err != nil {
		return err
	}
	if err := enterNetwork(namespace); err != nil {
		return fmt.Errorf("enter the container's network: %w", err)
	}
	defer func() {
		// Nothing else may run on this thread until it is back. Only a lack of kernel memory can delay that.
		for enterNetwork(home) != nil {
			time.Sleep(time.Millisecond)
		}
	}()
	return work()
}

// homeNetwork is the node's own network namespace, once it has been opened.
var homeNetwork atomic.Pointer[os.File]

// ownNetwork needs a locked thread. It does not use /proc/self, whose thread may be inside a container.
func ownNetwork() (*os.File, error) {
	if homeNetwork.Load() == nil {
		home, err := os.Open("/proc/thread-self/ns/net")
		if err != nil {
			return nil, err
		}
		// A thread that could not come back must never leave.
		if err := enterNetwork(home); err != nil {
			return nil, errors.Join(fmt.Errorf("enter the node's own network: %w", err), home.Close())
		}
		if !homeNetwork.CompareAndSwap(nil, home) {
			_ = home.Close()
		}
	}
	return homeNetwork.Load(), nil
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
