package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/container/cgroup"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/devcluster/loopdisk"
	"github.com/driftwell/driftwell/internal/devcluster/relay"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	catalogMembers = 3
	// signers is how many of the first nodes hold the authority's key.
	signers = 3
	// A relayed connection takes two descriptors, and each node makes up to four to every other. Beyond
	// mostRelayedNodes their packets are routed instead, which takes none.
	mostRelayedNodes = 32
)

// wire decides every machine's addresses, credentials and command line.
func (s *supervisor) wire() (err error) {
	topology := s.plan.Topology
	for _, site := range topology.Sites {
		for _, name := range site.nodeNames() {
			m := s.addMachine(name, site.Name)
			m.disk, m.diskBytes = loopdisk.Disk(s.dir.machine(name)), site.diskBytes()
			m.dir = filepath.Join(m.disk.Root(), "node")
			s.nodes = append(s.nodes, m)
		}
	}
	members := 1
	if len(topology.Sites) >= catalogMembers {
		members = catalogMembers
	}
	for i, site := range topology.Sites[:members] {
		m := s.addMachine(fmt.Sprintf("%s-%d", Catalog, i+1), site.Name)
		m.dir = filepath.Join(s.dir.machine(m.name), "data")
		s.catalog = append(s.catalog, m)
	}
	config := relay.Config{
		Delay:    func(a, b string) time.Duration { return topology.RTT(a, b) / 2 },
		Mbit:     cmp.Or(topology.LinkMbit, defaultLinkMbit),
		Identify: s.identifyMember,
	}
	if topology.LossPercent != nil {
		config.LossPercent = *topology.LossPercent
	}
	for _, m := range s.machines {
		config.Hosts = append(config.Hosts, relay.Host{Name: m.name, Site: m.site, IP: m.sourceIP})
	}
	s.network, err = relay.New(config)
	if err != nil {
		return err
	}
	for _, m := range s.machines {
		m.network = s.network
	}
	catalog, err := s.wireCatalog()
	if err != nil {
		return err
	}
	if err := s.wireNodes(catalog); err != nil {
		return err
	}
	return s.issueCredentials()
}

func (s *supervisor) addMachine(name, site string) *machine {
	const perBlock = 250
	n := len(s.machines)
	m := &machine{
		name: name, site: site, layout: s.dir, binary: s.plan.Binary, logger: s.logger,
		cgroup: s.plan.Cgroup.Child(name), runtimeDir: filepath.Join(s.plan.RuntimeDir, name),
		// Other clusters use the same ones, but never towards our relays.
		sourceIP: netip.AddrFrom4([4]byte{127, 1, byte(n / perBlock), byte(n%perBlock + 1)}),
	}
	s.machines = append(s.machines, m)
	return m
}

// wireCatalog returns the addresses at which nodes reach the catalog.
func (s *supervisor) wireCatalog() (string, error) {
	var endpoints, cluster []string
	for _, m := range s.catalog {
		listen, endpoint, err := s.relayedAddress(m)
		if err != nil {
			return "", err
		}
		peer, advertised, err := s.relayedAddress(m)
		if err != nil {
			return "", err
		}
		m.listen, m.args = peer, []string{"catalog", "--listen", listen, "--peer", peer}
		endpoints, cluster = append(endpoints, endpoint), append(cluster, m.name+"="+advertised)
	}
	for _, m := range s.catalog {
		m.args = append(m.args, "--cluster", strings.Join(cluster, ","))
	}
	return strings.Join(endpoints, ","), nil
}

// identifyMember names the member of the catalog that made a connection.
// It is needed because etcd will not dial from a chosen loopback address.
func (s *supervisor) identifyMember(source, target netip.AddrPort) string {
	for _, m := range s.catalog {
		if r := m.running(); r != nil && hasSocket(r.process.Pid, source, target) {
			return m.name
		}
	}
	return ""
}

func hasSocket(pid int, source, target netip.AddrPort) bool {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(process) }()
	descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)) // none if it has ended
	for _, entry := range descriptors {
		number, _ := strconv.Atoi(entry.Name())
		fd, err := unix.PidfdGetfd(process, number, 0)
		if err != nil {
			continue
		}
		own, _ := unix.Getsockname(fd) // nil unless it is a socket
		peer, _ := unix.Getpeername(fd)
		_ = unix.Close(fd)
		if addrPort(own) == source && addrPort(peer) == target {
			return true
		}
	}
	return false
}

func addrPort(address unix.Sockaddr) netip.AddrPort {
	if v4, ok := address.(*unix.SockaddrInet4); ok {
		return netip.AddrPortFrom(netip.AddrFrom4(v4.Addr), uint16(v4.Port))
	}
	return netip.AddrPort{}
}

func (s *supervisor) wireNodes(catalog string) error {
	cpus := cgroup.CPUs()
	advertised, err := s.wirePeers()
	if err != nil {
		return err
	}
	for _, m := range s.nodes {
		gateway, gatewayErr := reserveAddress()
		admin, adminErr := reserveAddress()
		if err := errors.Join(gatewayErr, adminErr); err != nil {
			return err
		}
		m.listen, m.admin, m.extra = gateway, admin, s.plan.Extra
		// This is no flag, since a node may be given an earlier release's program.
		store := []string{"DRIFTWELL_ARCHIVE=" + s.dir.archive(), EnvArchive + "=" + s.dir.archive()}
		m.extra.Env = slices.Concat(store, []string{EnvPortsIP + "=" + portsIP(gateway).String()}, m.extra.Env)
		site := s.plan.Topology.site(m.site)
		// Nodes take their cores in turn, and share some only if there are too few.
		own := min(site.Cores, len(cpus))
		m.cpus, cpus = cpus[:own], slices.Concat(cpus[own:], cpus[:own])
		m.args = []string{
			"node", "--site", m.site, "--gateway", gateway, "--admin", admin,
			"--peer", m.peer, "--advertise", advertised[m.name],
			"--source-ip", m.sourceIP.String(), "--catalog", catalog, "--domain", "localhost", fmt.Sprintf("--location=%g,%g", site.Lat, site.Lon),
		}
		if s.plan.Topology.Leases {
			m.args = append(m.args, "--lease-host", m.name)
		}
	}
	return nil
}

// wirePeers gives each node an address to listen on for the others, and returns those at which they reach it.
func (s *supervisor) wirePeers() (advertised map[string]string, err error) {
	advertised, listeners := map[string]string{}, map[string]netip.AddrPort{}
	for _, m := range s.nodes {
		m.peer, advertised[m.name], err = s.relayedAddress(m)
		if err != nil {
			return nil, err
		}
		listeners[m.name] = netip.MustParseAddrPort(m.peer)
		if s.plan.Direct {
			advertised[m.name] = m.peer
		}
	}
	isLarge := len(s.nodes) > mostRelayedNodes && !s.plan.Direct
	if s.plan.Topology.LossPercent == nil && !isLarge {
		return advertised, nil
	}
	routed, err := s.network.Route(listeners)
	for name, address := range routed {
		advertised[name] = address.String()
	}
	return advertised, err
}

// relayedAddress returns an address for m to listen on, and the one that leads there through the network.
func (s *supervisor) relayedAddress(m *machine) (listen, relayed string, err error) {
	if listen, err = reserveAddress(); err == nil {
		relayed, err = s.network.Listen(m.name, listen)
	}
	return listen, relayed, err
}

// reserveAddress keeps a port for as long as this process lives, by binding a
// socket that never listens. The kernel then hands the port to nobody else,
// even while its machine is down, but lets a listener that names it share it.
func reserveAddress() (string, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", os.NewSyscallError("socket", err)
	}
	// Shared only after binding, so that the port chosen is one that nobody has.
	err = errors.Join(unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	address, nameErr := unix.Getsockname(fd)
	if err = errors.Join(err, nameErr); err != nil {
		return "", fmt.Errorf("reserve a port: %w", errors.Join(err, unix.Close(fd)))
	}
	return addrPort(address).String(), nil
}

func (s *supervisor) issueCredentials() error {
	authority, err := credentials.OpenAuthority(s.dir.authority())
	if err != nil {
		return err
	}
	for _, m := range s.machines {
		if err := authority.Issue(id.Node(m.name), m.credentials()); err != nil {
			return err
		}
	}
	var endpoints []credentials.Endpoint
	for i, m := range s.nodes {
		if i < signers {
			if err := authority.MakeSigner(m.credentials()); err != nil {
				return err
			}
		}
		endpoints = append(endpoints, credentials.Endpoint{Node: id.Node(m.name), Address: m.admin})
	}
	config := authority.ClientConfig(endpoints)
	config.Development = true
	return config.Save(s.dir.config())
}

// EnvArchive tells a node which store is the development cluster's own, and so on the machine that has every site.
const EnvArchive = "DRIFTWELL_DEV_ARCHIVE"

// EnvPortsIP gives a node a loopback address of its own for services' public ports, since all open the same numbers.
const EnvPortsIP = "DRIFTWELL_DEV_PORTS_IP"

// portsIP makes an address from a gateway's port, which no other node on the machine has, in any cluster.
func portsIP(gateway string) netip.Addr {
	port := netip.MustParseAddrPort(gateway).Port()
	return netip.AddrFrom4([4]byte{127, 2, byte(port >> 8), byte(port)})
}
