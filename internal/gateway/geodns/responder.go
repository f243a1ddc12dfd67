// Package geodns is the name server of a cluster's domain. It answers for each
// service with the addresses of one site: the healthy one nearest to the client,
// among those that the service's spec allows.
//
// Any of those serves any request, so a poor choice costs time and nothing else.
// The package promises that:
//   - it gives out only gateways that passed their last health check. If it knows
//     of none it fails the query, so that the resolver asks another name server;
//   - it denies a name only when it is sure, since resolvers remember denials;
//   - no query but ACME's waits for the network, and none outside the domain is answered.
//
// All goroutines belong to [Responder.Serve].
package geodns

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	// serversLabel holds the name servers' own names, as NODE.ns.DOMAIN.
	serversLabel = spec.NameServersLabel
	serversTTL   = time.Hour
	// maxAddresses keeps an answer small, and so of little use in a flood.
	maxAddresses = 8
	// udpBytes crosses any path without fragments.
	udpBytes = 1232
)

// ErrUnknownService is [Config.Lookup]'s word that no service has the host.
var ErrUnknownService = errors.New("no such service")

// ErrOnlyHostsBelow is an [ErrUnknownService] for a name that has a service's host below it. To deny such a name
// would deny that host too (RFC 8020).
var ErrOnlyHostsBelow = fmt.Errorf("%w, but there is one below", ErrUnknownService)

// Node is what the responder needs of a node's record.
type Node struct {
	Name id.Node
	Site id.Site
	// Point is zero if the node does not say where it is.
	Point Point
	// IPs are where clients reach it.
	IPs []netip.Addr
	// HealthURL is where this node reaches its gateway's health check.
	HealthURL string
	// NameServer marks a node that runs a responder.
	NameServer bool
}

// Config joins a responder to its node. Its functions never block, except Challenge.
type Config struct {
	Site   id.Site
	Domain string
	// TTL is how long resolvers keep an answer, and so keep using a lost site.
	TTL     time.Duration
	Locator *Locator
	Nodes   func() []Node
	RTT     func(id.Node) time.Duration
	// Lookup returns nil for a service's host, and an error other than
	// [ErrUnknownService] if it cannot tell.
	Lookup func(host string) error
	// Sites, if set, returns those to which a host's service is confined, or none if it may be at any.
	Sites func(host string) []id.Site
	// Challenge, if set, returns the text of ACME's record, if there is one. It may wait briefly.
	Challenge func() string
	// Observe is told of each answer: its code, and the site if it names one.
	Observe func(code string, site id.Site)
	Logger  *slog.Logger
}

// Responder is one name server.
type Responder struct {
	config Config
	zone   string
	health health
}

// New returns a responder, which must then be served.
func New(config Config) *Responder {
	return &Responder{config: config, zone: dns.CanonicalName(config.Domain)}
}

// Serve answers on both sockets until ctx ends or one of them fails, and closes them.
func (r *Responder) Serve(ctx context.Context, udp net.PacketConn, tcp net.Listener) error {
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error { r.health.watch(ctx, r.config); return nil })
	parts.Go(func() error { <-ctx.Done(); _, _ = udp.Close(), tcp.Close(); return nil })
	for _, server := range []*dns.Server{{PacketConn: udp, UDPSize: udpBytes}, {Listener: &sheddingListener{Listener: tcp}}} {
		server.Handler = r
		parts.Go(func() error {
			if err := server.ActivateAndServe(); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	return parts.Wait()
}

// ServeDNS answers one query.
func (r *Responder) ServeDNS(w dns.ResponseWriter, query *dns.Msg) {
	source, _ := netip.ParseAddrPort(w.RemoteAddr().String()) // a socket's is well formed
	reply, site := r.answer(query, source.Addr().Unmap())
	if w.RemoteAddr().Network() == "udp" {
		limit := dns.MinMsgSize
		if edns := query.IsEdns0(); edns != nil {
			limit = min(int(edns.UDPSize()), udpBytes)
		}
		reply.Truncate(limit)
	}
	r.config.Observe(dns.RcodeToString[reply.Rcode], site)
	_ = w.WriteMsg(reply) // the resolver asks again
}

func (r *Responder) answer(query *dns.Msg, source netip.Addr) (reply *dns.Msg, site id.Site) {
	reply = new(dns.Msg).SetReply(query)
	client, subnet := source, new(dns.EDNS0_SUBNET)
	if edns := query.IsEdns0(); edns != nil {
		reply.SetEdns0(udpBytes, false)
		if edns.Version() != 0 {
			return reply.SetRcode(query, dns.RcodeBadVers), ""
		}
		if asked := clientSubnet(edns); asked != nil {
			*subnet, subnet.SourceScope = *asked, 0
			reply.IsEdns0().Option = []dns.EDNS0{subnet}
			if addr, ok := netip.AddrFromSlice(subnet.Address); ok && subnet.SourceNetmask > 0 {
				client = addr.Unmap()
			}
		}
	}
	switch {
	case query.Opcode != dns.OpcodeQuery || len(query.Question) != 1:
		reply.Rcode = dns.RcodeNotImplemented
	case query.Question[0].Qclass != dns.ClassINET || !dns.IsSubDomain(r.zone, query.Question[0].Name):
		reply.Rcode = dns.RcodeRefused
	default:
		if site = r.fill(reply, client); site != "" && !r.config.Locator.isEmpty() {
			// All of the subnet counts, or a resolver would reuse the answer next door.
			subnet.SourceScope = subnet.SourceNetmask
		}
	}
	return reply, site
}

func clientSubnet(edns *dns.OPT) *dns.EDNS0_SUBNET {
	for _, option := range edns.Option {
		if subnet, ok := option.(*dns.EDNS0_SUBNET); ok {
			return subnet
		}
	}
	return nil
}

// fill answers a question within the zone, and returns the site that it chose, if any.
func (r *Responder) fill(reply *dns.Msg, client netip.Addr) (site id.Site) {
	question, view := reply.Question[0], r.health.view()
	name := dns.CanonicalName(question.Name)
	label := strings.TrimSuffix(strings.TrimSuffix(name, r.zone), ".")
	server, isServer := strings.CutSuffix(label, "."+serversLabel)
	var err error
	switch {
	case label == "" && question.Qtype == dns.TypeSOA:
		reply.Answer = []dns.RR{r.soa(view)}
	case label == "" && question.Qtype == dns.TypeNS:
		for _, node := range view.servers {
			host := r.serverName(node)
			reply.Answer = append(reply.Answer, &dns.NS{Hdr: header(question.Name, dns.TypeNS, serversTTL), Ns: host})
			reply.Extra = slices.Concat(addresses(host, dns.TypeA, serversTTL, node.IPs), addresses(host, dns.TypeAAAA, serversTTL, node.IPs), reply.Extra)
		}
	case label == "_acme-challenge" && r.config.Challenge != nil: // It always exists, since resolvers remember denials.
		reply.Answer = r.challenge(question)
	case isServer:
		var node Node
		if node, err = r.server(view, id.Node(server), name); err == nil {
			reply.Answer = addresses(question.Name, question.Qtype, serversTTL, node.IPs)
		}
	default:
		if label != "" {
			err = r.config.Lookup(strings.TrimSuffix(name, "."))
		}
		if err != nil && label == serversLabel { // which has names under it, and so exists, whatever is known of services
			err = nil
			break
		}
		if err == nil && (question.Qtype == dns.TypeA || question.Qtype == dns.TypeAAAA) {
			var nearest place
			allowed := view.within(r.sitesOf(strings.TrimSuffix(name, ".")))
			nearest, err = allowed.nearest(r.config.Locator.locate(client), r.config.Site, question.Qtype == dns.TypeA)
			site, reply.Answer = nearest.site, addresses(question.Name, question.Qtype, r.config.TTL, nearest.ips)
		}
	}
	switch unknown := errors.Is(err, ErrUnknownService); {
	case err != nil && !unknown:
		reply.Rcode = dns.RcodeServerFailure
		return ""
	case unknown && !errors.Is(err, ErrOnlyHostsBelow):
		reply.Rcode = dns.RcodeNameError
	}
	reply.Authoritative = true
	if len(reply.Answer) == 0 {
		reply.Ns = []dns.RR{r.soa(view)}
	}
	return site
}

func (r *Responder) sitesOf(host string) []id.Site {
	if r.config.Sites == nil {
		return nil
	}
	return r.config.Sites(host)
}

func (r *Responder) challenge(question dns.Question) []dns.RR {
	if question.Qtype == dns.TypeTXT {
		if text := r.config.Challenge(); text != "" {
			return []dns.RR{&dns.TXT{Hdr: header(question.Name, dns.TypeTXT, 0), Txt: []string{text}}}
		}
	}
	return nil
}

// server denies a name only once the mirror has caught up, as looking up an unknown host makes it do.
func (r *Responder) server(v *view, node id.Node, name string) (Node, error) {
	if known, err := v.server(node); !errors.Is(err, ErrUnknownService) {
		return known, err
	}
	if err := r.config.Lookup(strings.TrimSuffix(name, ".")); err != nil && !errors.Is(err, ErrUnknownService) {
		return Node{}, err
	}
	for _, n := range r.config.Nodes() {
		if n.NameServer && n.Name == node {
			return n, nil
		}
	}
	return Node{}, ErrUnknownService
}

func (r *Responder) serverName(node Node) string {
	return string(node.Name) + "." + serversLabel + "." + r.zone
}

// soa has timers that matter only to zone transfers, which are not offered.
func (r *Responder) soa(view *view) dns.RR {
	first := r.zone
	if len(view.servers) > 0 {
		first = r.serverName(view.servers[0])
	}
	hdr := header(r.zone, dns.TypeSOA, r.config.TTL)
	return &dns.SOA{Hdr: hdr, Ns: first, Mbox: "hostmaster." + r.zone, Serial: 1, Refresh: 3600, Retry: 600, Expire: 14 * 86400, Minttl: hdr.Ttl}
}

func header(name string, kind uint16, ttl time.Duration) dns.RR_Header {
	return dns.RR_Header{Name: name, Rrtype: kind, Class: dns.ClassINET, Ttl: uint32(ttl.Seconds())}
}

// addresses are shuffled, which spreads clients over a site's nodes.
func addresses(name string, kind uint16, ttl time.Duration, ips []netip.Addr) (records []dns.RR) {
	for _, i := range rand.Perm(len(ips)) {
		switch ip := ips[i]; {
		case kind == dns.TypeA && ip.Is4():
			records = append(records, &dns.A{Hdr: header(name, kind, ttl), A: ip.AsSlice()})
		case kind == dns.TypeAAAA && ip.Is6():
			records = append(records, &dns.AAAA{Hdr: header(name, kind, ttl), AAAA: ip.AsSlice()})
		}
	}
	return records[:min(len(records), maxAddresses)]
}
