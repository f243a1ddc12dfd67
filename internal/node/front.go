package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/gateway/certs"
	"github.com/driftwell/driftwell/internal/gateway/geodns"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/node/port"
	"github.com/driftwell/driftwell/internal/socket"
	"github.com/driftwell/driftwell/internal/spec"
)

// HTTPS configures the gateway's second port.
type HTTPS struct {
	// Listen is empty for none.
	Listen string
	// CertificatesDir and ACME are as in [certs.Config]. The node fills in what
	// ACME needs of it.
	CertificatesDir string
	ACME            *certs.ACME
	// Only redirects the plain port's requests here.
	Only bool
}

// DNS configures the node's name server.
type DNS struct {
	// Listen is empty for none.
	Listen  string
	TTL     time.Duration
	Locator *geodns.Locator
}

// front is all that faces clients. The sockets that were not asked for are nil.
type front struct {
	plain, secure, dnsTCP net.Listener
	dnsUDP                net.PacketConn
	limits                port.Limits // of each of the gateway's ports

	certificates *certs.Source
	servers      port.Servers
	// diverter is set once the port for HTTPS is served.
	diverter atomic.Pointer[port.Diverter]
	// inner takes the HTTP connections that come through tunnels.
	inner       port.Inner
	innerServer *http.Server
	// lastServers has that server. It stops after the members, since an app may call another during its stop_grace.
	lastServers port.Servers
}

// maxRequests leaves a quarter of a port's connections to those that can be shed for a newcomer.
func (f *front) maxRequests() int64 {
	return min(int64(f.limits.Connections)*3/4, gateway.DefaultMaxNodeRequests)
}

// listen opens a TCP port until the node ends.
func (n *node) listen(what, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", what, err)
	}
	n.closers = append(n.closers, listener.Close)
	return listener, nil
}

func (n *node) claimFront() error {
	clients, err := port.MaxClients()
	if err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	f := &n.front
	f.limits = port.Limits{Connections: clients, MemoryBytes: container.MachineBytes() / 4, Proxies: n.TrustedProxies}
	if n.HTTPS.Listen != "" {
		f.secure, err = n.listen("the gateway for HTTPS", n.HTTPS.Listen)
		if err != nil {
			return err
		}
		f.limits.Connections /= 2
		f.limits.MemoryBytes /= 2
	}
	f.plain, err = n.listen("the gateway", n.Gateway)
	if err != nil {
		return err
	}
	if n.DNS.Listen == "" {
		return nil
	}
	f.dnsTCP, err = n.listen("the name server", n.DNS.Listen)
	if err != nil {
		return err
	}
	f.dnsUDP, err = net.ListenPacket("udp", f.dnsTCP.Addr().String())
	if err != nil {
		return fmt.Errorf("open the name server: %w", err)
	}
	n.closers = append(n.closers, f.dnsUDP.Close)
	return nil
}

// boundSockets keeps clients, streams and outbound connections from emptying the kernel's memory for TCP, until ctx ends.
func (n *node) boundSockets(ctx context.Context) {
	socket.KeepWithinPool(ctx, container.MachineBytes(), func(ended int) {
		n.Logger.Warn("connections were reset, because their unread bytes took too much of net.ipv4.tcp_mem", "count", ended)
	})
}

// publicIPs returns the addresses that DNS gives out for this node, one of each kind at most.
func (n *node) publicIPs() (v4, v6 netip.Addr) {
	ips := n.PublicIPs
	if gateway, err := netip.ParseAddrPort(n.reachable(n.front.plain)); err == nil && len(ips) == 0 {
		ips = []netip.Addr{gateway.Addr()}
	}
	for _, ip := range ips {
		if ip.Is4() {
			v4 = ip
		} else {
			v6 = ip
		}
	}
	return v4, v6
}

func (n *node) openCertificates() (err error) {
	if n.front.secure == nil {
		return nil
	}
	if acme := n.HTTPS.ACME; acme != nil {
		acme.Store, acme.HTTP, acme.HTTPS = n.catalog, n.front.plain.Addr().(*net.TCPAddr), n.front.secure.Addr().(*net.TCPAddr)
		acme.Domain, acme.IsNameServer = spec.CanonicalHost(n.Domain), n.DNS.Listen != ""
		acme.Owner = n.ownerOfHost
	}
	n.front.certificates, err = certs.Open(certs.Config{
		Dir: n.HTTPS.CertificatesDir, ACME: n.HTTPS.ACME, Logger: n.Logger, MayOrderFirst: n.mayOrderFirst,
		Hosts: func(host string) error { _, err := n.ownerOfHost(host); return err },
	})
	return err
}

func (n *node) ownerOfHost(host string) (id.Tenant, error) {
	if target, err := n.directory().tlsPortAt(host)(); err == nil {
		return target.Tenant, nil
	}
	service, err := n.catalog.Lookup(host)
	return service.Tenant, err
}

// httpsPort is zero if there is none.
func (f *front) httpsPort() int {
	if f.secure == nil {
		return 0
	}
	return f.secure.Addr().(*net.TCPAddr).Port
}

// serveFront runs the servers until [port.Servers.Stop], and the rest until ctx ends.
func (n *node) serveFront(ctx context.Context, parts *errgroup.Group) {
	f, plain := &n.front, n.gateway.Server()
	plain.Handler = f.servers.Count(plain.Handler)
	f.servers.Add(plain)
	var screen port.Screen = n.gateway
	if f.secure != nil {
		screen = nil // It would refuse challenges and redirects too.
		if n.HTTPS.Only {
			plain.Handler = gateway.RedirectToHTTPS(plain.Handler, n.TrustedProxies)
		}
		plain.Handler = f.certificates.Challenges(plain.Handler)
		secure := n.gateway.Server()
		secure.Handler, secure.TLSConfig = f.servers.Count(secure.Handler), f.certificates.TLS()
		// Scanners fail handshakes all day.
		secure.ErrorLog = slog.NewLogLogger(n.Logger.Handler(), slog.LevelDebug)
		clients := n.divertTLS(ctx, secure, port.LimitClients(secure, f.secure, f.limits))
		f.servers.Add(secure)
		parts.Go(func() error { f.certificates.Run(ctx); return nil })
		f.serve(parts, secure, clients, nil)
	}
	limited := port.LimitClients(plain, f.plain, f.limits)
	parts.Go(func() error { n.servePublicPorts(ctx, limited); return nil })
	parts.Go(func() error { return untilClosed(f.innerServer.Serve(f.inner)) })
	f.serve(parts, plain, limited, screen)
	if f.dnsUDP != nil {
		var challenge func() string
		if n.HTTPS.ACME != nil {
			challenge = f.certificates.DNSChallenge
		}
		responder := geodns.New(geodns.Config{
			Site: n.Site, Domain: n.Domain, TTL: n.DNS.TTL, Locator: n.DNS.Locator, Nodes: n.directory().gateways, Lookup: n.directory().resolve,
			RTT: n.peers.RTT, Observe: n.metrics.observeDNS, Challenge: challenge, Logger: n.Logger,
			Sites: n.directory().sitesOf,
		})
		parts.Go(func() error { return responder.Serve(ctx, f.dnsUDP, f.dnsTCP) })
	}
}

func (f *front) serve(parts *errgroup.Group, server *http.Server, listener net.Listener, screen port.Screen) {
	clients, err := f.servers.Plain(server, listener, screen)
	parts.Go(func() error {
		if err != nil {
			return fmt.Errorf("open the gateway: %w", err)
		}
		return untilClosed(server.Serve(clients))
	})
}
