package outbound

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// surveyLife is how long the addresses of the machine and the cluster are trusted.
	surveyLife    = time.Second
	surveyTimeout = 5 * time.Second
)

var (
	// never holds what is no other machine, and what clouds answer with their keys.
	never = prefixes("0.0.0.0/8", "127.0.0.0/8", "169.254.0.0/16", "192.0.0.0/24", "224.0.0.0/3",
		"168.63.129.16/32", "100.100.100.200/32")
	private = prefixes("10.0.0.0/8", "100.64.0.0/10", "172.16.0.0/12", "192.168.0.0/16", "198.18.0.0/15")
)

func prefixes(texts ...string) (list []netip.Prefix) {
	for _, text := range texts {
		list = append(list, netip.MustParsePrefix(text))
	}
	return list
}

func within(list []netip.Prefix, addr netip.Addr) bool {
	return slices.ContainsFunc(list, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// Rules are an operator's changes to what apps may reach.
type Rules struct {
	// Allow opens private networks. Deny closes any, and wins.
	Allow, Deny []netip.Prefix
	// Resolvers answer apps' DNS queries. None means those of /etc/resolv.conf.
	Resolvers []netip.AddrPort
}

// Digest is equal for rules that open and close the same networks, in whatever order.
func (r Rules) Digest() string {
	inOrder := func(networks []netip.Prefix) []netip.Prefix {
		return slices.Compact(slices.SortedFunc(slices.Values(networks), netip.Prefix.Compare))
	}
	sum := sha256.Sum256(fmt.Append(nil, inOrder(r.Allow), inOrder(r.Deny)))
	return hex.EncodeToString(sum[:8])
}

// Policy says where apps may connect to: by default, anywhere on the public
// internet that is not this machine or part of the cluster. It judges addresses
// and never names, so no answer from DNS can get around it. It is safe for
// concurrent use.
type Policy struct {
	Rules
	// Cluster, if set, lists the nodes and the catalog, each as a host, host:port or URL.
	Cluster func() []string

	mu       sync.Mutex
	surveyed time.Time
	own      map[netip.Addr]bool
	resolved map[string][]netip.Addr // the last good answer for each of the cluster's hosts
}

// Check returns why an app may not connect to addr, or nil.
func (p *Policy) Check(addr netip.Addr) error {
	switch addr = addr.Unmap(); {
	case !addr.Is4() || within(never, addr):
		return errors.New("it is not an address of the outside network")
	case within(p.Deny, addr):
		return errors.New("the operator has closed that network")
	case within(private, addr) && !within(p.Allow, addr):
		return errors.New("it is a private address")
	}
	own, err := p.ownAddresses()
	if err != nil {
		return fmt.Errorf("it cannot be told from the cluster's own: %w", err)
	}
	if own[addr] {
		return errors.New("it belongs to the cluster")
	}
	return nil
}

func (p *Policy) ownAddresses() (map[netip.Addr]bool, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.surveyed) < surveyLife {
		return p.own, nil
	}
	local, err := net.InterfaceAddrs()
	if err != nil {
		return nil, err
	}
	own := map[netip.Addr]bool{}
	for _, addr := range local {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			own[prefix.Addr()] = true
		}
	}
	if p.Cluster != nil {
		p.resolve(p.Cluster())
	}
	for _, addrs := range p.resolved {
		for _, addr := range addrs {
			own[addr.Unmap()] = true
		}
	}
	p.own, p.surveyed = own, time.Now()
	return own, nil
}

// resolve keeps a host's last addresses while its name does not resolve.
func (p *Policy) resolve(endpoints []string) {
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	resolved := map[string][]netip.Addr{}
	for _, endpoint := range endpoints {
		host := hostOf(endpoint)
		if _, done := resolved[host]; done || host == "" {
			continue
		}
		addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			addrs = p.resolved[host]
		}
		resolved[host] = addrs
	}
	p.resolved = resolved
}

func hostOf(endpoint string) string {
	if parsed, err := url.Parse(endpoint); err == nil && parsed.Host != "" {
		return parsed.Hostname()
	}
	if host, _, err := net.SplitHostPort(endpoint); err == nil {
		return host
	}
	return endpoint
}

// resolvers reads the machine's file each time, since DHCP rewrites it.
func (p *Policy) resolvers() []netip.AddrPort {
	if len(p.Resolvers) > 0 {
		return p.Resolvers
	}
	text, _ := os.ReadFile("/etc/resolv.conf") // without it, there are none
	var found []netip.AddrPort
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) >= 2 && fields[0] == "nameserver" {
			if addr, err := netip.ParseAddr(fields[1]); err == nil {
				found = append(found, netip.AddrPortFrom(addr, dnsPort))
			}
		}
	}
	return found
}
