package relay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	packetBytes = 1500
	// tunnelQueue is how many packets the kernel keeps for a relay that is late. It drops any more.
	tunnelQueue = 1 << 14
	// A tunnel takes one block of the upper half of the loopback range, so no packet can leave the machine.
	firstBlock = 127<<24 | 128<<16
	blockBits  = 10
	blocks     = 1 << (23 - blockBits)
)

// tunnel is a TUN device that gets all packets for a block of addresses. The device and its route end with its
// queues, among which the kernel shares out the connections.
type tunnel struct {
	queues []*os.File
	block  uint32
}

func (t *tunnel) close() (err error) {
	for _, queue := range t.queues {
		err = errors.Join(err, queue.Close())
	}
	return err
}

func openTunnel(queues int) (*tunnel, error) {
	t, device := new(tunnel), &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "dwdev%d"}}
	for range queues { // The first gives the device its name. Asked for all at once, the library makes a device for each.
		device = &netlink.Tuntap{
			LinkAttrs: netlink.LinkAttrs{Name: device.Name},
			Mode:      netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_MULTI_QUEUE_DEFAULTS, NonPersist: true, Queues: 1,
		}
		if err := netlink.LinkAdd(device); err != nil {
			return nil, fmt.Errorf("make a TUN device: %w", errors.Join(err, t.close()))
		}
		t.queues = append(t.queues, device.Fds...)
	}
	err := errors.Join(
		netlink.LinkSetMTU(device, packetBytes),
		netlink.LinkSetTxQLen(device, tunnelQueue),
		os.WriteFile("/proc/sys/net/ipv4/conf/"+device.Name+"/route_localnet", []byte("1"), 0),
		keepUnaddressed(device),
		netlink.LinkSetUp(device))
	if err == nil {
		t.block, err = routeFreeBlock(device.Index)
	}
	if err != nil {
		return nil, fmt.Errorf("set up %s: %w", device.Name, errors.Join(err, t.close()))
	}
	return t, nil
}

// keepUnaddressed stops the kernel from giving a device an IPv6 address of its own.
// Chromium aborts all its requests whenever the machine gains or loses an address.
func keepUnaddressed(device netlink.Link) error {
	const generateNone = 1 // IN6_ADDR_GEN_MODE_NONE
	if err := netlink.LinkSetIP6AddrGenMode(device, generateNone); !errors.Is(err, unix.EAFNOSUPPORT) {
		return err
	}
	return nil // This kernel has no IPv6.
}

// routeFreeBlock routes the first block that no other tunnel has to a device.
func routeFreeBlock(device int) (block uint32, err error) {
	for i := range uint32(blocks) {
		block = firstBlock + i<<blockBits
		err = netlink.RouteAdd(&netlink.Route{
			LinkIndex: device, Table: unix.RT_TABLE_LOCAL, Scope: netlink.SCOPE_LINK,
			Dst: &net.IPNet{IP: ipv4(block).AsSlice(), Mask: net.CIDRMask(32-blockBits, 32)},
		})
		if !errors.Is(err, unix.EEXIST) {
			break
		}
	}
	return block, err
}

func ipv4(number uint32) netip.Addr {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, number)))
}

// segment is an IPv4 packet that carries TCP.
type segment []byte

// Offsets and sizes in the headers of IPv4 and TCP.
const (
	protocolAt, ipChecksumAt, sourceAt, targetAt = 9, 10, 12, 16
	tcpLengthAt, tcpChecksumAt                   = 12, 16
	leastHeaderBytes                             = 20
)

func (s segment) valid() bool {
	isIPv4 := len(s) >= leastHeaderBytes && s[0]>>4 == 4
	return isIPv4 && s[protocolAt] == unix.IPPROTO_TCP && len(s) >= s.tcpAt()+leastHeaderBytes
}

func (s segment) tcpAt() int         { return int(s[0]&0xf) * 4 }
func (s segment) target() netip.Addr { return netip.AddrFrom4([4]byte(s[targetAt:])) }
func (s segment) payloadBytes() int  { return len(s) - s.tcpAt() - int(s[s.tcpAt()+tcpLengthAt]>>4)*4 }

func (s segment) source() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(s[sourceAt:])), binary.BigEndian.Uint16(s[s.tcpAt():]))
}

// readdress replaces both addresses, and adjusts the two checksums that cover them.
func (s segment) readdress(source, target netip.Addr) {
	addresses := s[sourceAt : targetAt+4]
	before := sumOfWords(addresses)
	*(*[4]byte)(s[sourceAt:]), *(*[4]byte)(s[targetAt:]) = source.As4(), target.As4()
	change := uint32(^before) + uint32(sumOfWords(addresses))
	for _, checksum := range [][]byte{s[ipChecksumAt:], s[s.tcpAt()+tcpChecksumAt:]} {
		binary.BigEndian.PutUint16(checksum, ^fold(uint32(^binary.BigEndian.Uint16(checksum))+change))
	}
}

// sumOfWords adds in ones' complement, as the checksums do.
func sumOfWords(data []byte) uint16 {
	var sum uint32
	for ; len(data) > 0; data = data[2:] {
		sum += uint32(binary.BigEndian.Uint16(data))
	}
	return fold(sum)
}

func fold(sum uint32) uint16 {
	sum = sum>>16 + sum&0xffff
	return uint16(sum>>16 + sum)
}
