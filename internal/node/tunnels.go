package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/node/port"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/stream"
	"github.com/driftwell/driftwell/internal/tunnel"
	"github.com/driftwell/driftwell/internal/tunnel/exposed"
	"github.com/driftwell/driftwell/internal/tunnel/targets"
)

func (n *node) newDialer() *tunnel.Dialer {
	counter := func(name, help string) *prometheus.CounterVec {
		options := prometheus.CounterOpts{Namespace: "driftwell", Subsystem: "port", Name: name, Help: help}
		vector := prometheus.NewCounterVec(options, []string{"service"})
		n.metrics.registry.MustRegister(vector)
		return vector
	}
	opened := counter("connections_total", "Connections to a service's ports that entered the cluster at this node.")
	sent := counter("sent_bytes_total", "Bytes that those connections have sent to the app.")
	received := counter("received_bytes_total", "Bytes that those connections have received from the app.")
	return tunnel.NewDialer(tunnel.Config{
		Peers: n.peers, Local: n.host.Connect, Deadline: cmp.Or(n.RequestDeadline, gateway.DefaultDeadline),
		Gateway: n.connectToGateway, Admit: n.admit,
		Nodes: n.nodesWithinSitesOf,
		Meter: func(target tunnel.Target) tunnel.Meter {
			name := id.ParentOf(target.Service.Name)
			opened.WithLabelValues(name).Inc()
			return &portMeter{target.Service.Name, n.demand, sent.WithLabelValues(name), received.WithLabelValues(name)}
		},
	})
}

type portMeter struct {
	service        string
	demand         *telemetry.Demand
	sent, received prometheus.Counter
}

func (m *portMeter) Sent(bytes int)     { m.sent.Add(float64(bytes)) }
func (m *portMeter) Received(bytes int) { m.received.Add(float64(bytes)) }

// Turn counts as a write, since only the primary can serve it, and it may wait for a quorum.
func (m *portMeter) Turn() {
	m.demand.Count(telemetry.Attempt{Service: m.service, Write: true, Answered: true})
}

// nodesWithinSitesOf returns the nodes at the sites that a service's spec allows.
func (n *node) nodesWithinSitesOf(service string) (nodes []id.Node) {
	record, isKnown := n.catalog.Service(id.ParentOf(service))
	for node, site := range n.directory().Sites() {
		if isKnown && record.Spec.AllowsSite(site) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// connectToGateway returns a connection whose HTTP requests all go to the target, whatever their host.
func (n *node) connectToGateway(target tunnel.Target) stream.Conn {
	find := func() (gateway.Service, error) {
		record, err := targets.Owned(n.catalog, target.Tenant, target.Service.Name)
		if err == nil && !record.Spec.ServesHTTP() {
			err = gateway.ErrUnknownService
		}
		return n.directory().describe(&record), err
	}
	// A tenant is one client, however many services it has. No name of either has a slash.
	client := cmp.Or(string(target.Tenant), "/"+target.Service.Name)
	if target.FromApp {
		return n.front.inner.Connect(client, n.front.lastServers.Count(n.gateway.ForApp(find)))
	}
	return n.front.inner.Connect(client, n.front.servers.Count(n.gateway.ForTenant(find)))
}

// innerMemoryBytes is enough for 16,384 idle connections.
const innerMemoryBytes = 512 << 20

// openInner returns the server for the HTTP requests that come through tunnels.
func (n *node) openInner() *http.Server {
	server := n.gateway.Server()
	limits := port.Limits{Connections: n.front.limits.Connections, MemoryBytes: innerMemoryBytes}
	n.front.inner = port.NewInner(server, limits)
	n.front.lastServers.Add(server)
	return server
}

// servePublicPorts shares the bounds of the gateway's plain port, whose listener is limited.
func (n *node) servePublicPorts(ctx context.Context, limited net.Listener) {
	ports := exposed.New(exposed.Config{
		Mirror: n.catalog, ForTenants: n.TenantsPorts, Record: n.events.Record,
		IP:    cmp.Or(n.PortsIP, limited.Addr().(*net.TCPAddr).AddrPort().Addr()),
		Limit: func(listener *net.TCPListener) net.Listener { return port.Beside(limited, listener) },
		Serve: func(ctx context.Context, conn net.Conn, number int) {
			n.servePublic(ctx, conn, targets.AtNumber(n.catalog, number))
		},
	})
	peer.HandleJSON(n.peers, exposed.Method, func(_ context.Context, _ id.Node, service string) ([]string, error) {
		return ports.Problems(service), nil
	})
	ports.Run(ctx)
}

// serveTLSPort resets the connection if the service leaves this site, so that the client makes one that is passed on.
func (n *node) serveTLSPort(ctx context.Context, conn *tls.Conn, host string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer notify.When(gateway.SiteCheckInterval, func() bool { return n.passesOn(host) }, cancel)()
	n.servePublic(ctx, conn, n.directory().tlsPortAt(host))
}

// divertTLS takes the connections for `expose: tls` from those of a server for HTTPS.
func (n *node) divertTLS(ctx context.Context, server *http.Server, limited net.Listener) net.Listener {
	diverter := port.Divert(limited, server.TLSConfig.Clone(), port.Diversion{
		HandshakeTimeout: server.ReadHeaderTimeout, Wants: n.directory().hasTLSPort,
		MayWant:  n.directory().mayHaveTLSPort,
		Serve:    func(conn *tls.Conn, host string) { n.serveTLSPort(ctx, conn, host) },
		PassesOn: n.passesOn,
		PassOn:   func(conn stream.Conn, host string, client netip.AddrPort) { n.passOn(ctx, conn, host, client) },
	})
	n.front.diverter.Store(diverter)
	return diverter
}

func (n *node) servePublic(ctx context.Context, conn net.Conn, find tunnel.Finder) {
	if err := n.tunnels.Serve(ctx, stream.Socket(conn), port.BeginRaw(conn), find); err != nil {
		n.Logger.Debug("a connection was reset", "address", conn.LocalAddr(), "error", err)
	}
}

func (d directory) tlsPortAt(host string) tunnel.Finder {
	return targets.AtHost(d.mirror, host)
}

func (d directory) hasTLSPort(host string) bool {
	_, err := d.tlsPortAt(host)()
	return err == nil
}

func (d directory) mayHaveTLSPort(host string) bool {
	_, err := d.tlsPortAt(host)()
	return host != "" && !targets.IsDenial(err)
}

// hasPublicPort reports whether clients would look a host up in order to connect to a port.
func (d directory) hasPublicPort(host string) bool {
	record, _ := d.mirror.LookupShared(host)
	return len(record.Spec.PublicNumbers()) > 0 || d.hasTLSPort(host)
}
