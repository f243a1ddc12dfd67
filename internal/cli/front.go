//go:build linux

package cli

import (
	"crypto/x509"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/net/http/httpguts"

	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/gateway/certs"
	"github.com/driftwell/driftwell/internal/gateway/geodns"
	"github.com/driftwell/driftwell/internal/node"
	"github.com/driftwell/driftwell/internal/tunnel/exposed"
)

// frontFlags are those for HTTPS and DNS that are not simply a node's configuration.
type frontFlags struct {
	useACME                            bool
	acme                               certs.ACME
	acmeRoots, networksPath, geoIPPath string
	publicIPs                          []string
}

func (f *frontFlags) register(cmd *cobra.Command, config *node.Config) {
	flags := cmd.Flags()
	// Off by default, since it needs --acme or certificates of your own. Turn it on to face clients with nothing in front of the node
	// to end TLS. No gain was measured. See journal/https-and-dns.md.
	flags.StringVar(&config.HTTPS.Listen, "https", "", "an `address` on which to listen for clients with HTTPS, such as :443")
	// Off by default, since it needs --https. Turn it on so that no service is served over plain HTTP. No gain was measured, and no
	// journal entry covers it: see docs/reference/nodes.md.
	flags.BoolVar(&config.HTTPS.Only, "https-only", false, "redirect plain HTTP to HTTPS")
	flags.StringVar(&config.HTTPS.CertificatesDir, "https-certificates", "", "a `directory` of your own certificates, as NAME.crt and NAME.key")
	// Off by default, since it agrees to an authority's terms for the operator. It gets and renews certificates unattended, so turn it
	// on once the hosts lead to the cluster. No gain was measured, and no public authority has been tried. See
	// journal/https-and-dns.md.
	flags.BoolVar(&f.useACME, "acme", false, "order certificates for services' hosts, and agree to the authority's terms")
	flags.StringVar(&f.acme.Email, "acme-email", "", "the `address` to which the ACME authority may write")
	flags.StringVar(&f.acme.Directory, "acme-directory", certs.LetsEncrypt, "the ACME authority's `URL`")
	flags.StringVar(&f.acmeRoots, "acme-roots", "", "for a private ACME authority, a PEM `file` that verifies its server")
	flags.TextVar(&config.TenantsPorts, "tenant-ports", exposed.DefaultForTenants,
		"the `range` of public port numbers that tenants' services may claim")
	// None by default, since whoever is named can choose a client's address. Name your load balancers, or all their clients count as
	// one, and share its limits. That gain was not measured. See journal/bugs/a-client-could-choose-its-address.md.
	flags.Func("trusted-proxies",
		"the `networks` of your load balancers, such as 10.0.0.0/24, whose X-Forwarded-For and -Proto are believed",
		appendEach(&config.TrustedProxies, netip.ParsePrefix))
	flags.Func("trusted-headers",
		"the `names` of other forwarding headers that your load balancers always set or remove, such as X-Forwarded-Port",
		appendEach(&config.ProxyFields, parseHeaderName))
	// Off by default, since it is of use only once the domain is delegated to the nodes. It sends each client to a healthy site
	// nearby, so turn it on at two or more sites if nothing else does that. The gain was not measured. See journal/https-and-dns.md.
	flags.StringVar(&config.DNS.Listen, "dns", "", "an `address` on which to be a name server for --domain, such as 192.0.2.5:53")
	flags.DurationVar(&config.DNS.TTL, "dns-ttl", 10*time.Second, "how long resolvers keep an answer, and so keep using a lost site")
	// This table and the next are off by default, since only the operator has one: a GeoIP database cannot be shipped. They choose a
	// site by the client's address, so give one if the name server's own site is often not the nearest. The gain was not measured. See
	// journal/https-and-dns.md.
	flags.StringVar(&f.networksPath, "dns-networks", "", "a `file` with a network and its sites on each line")
	flags.StringVar(&f.geoIPPath, "dns-geoip", "", "a GeoIP city database, a `file` in MaxMind's format; nodes then need --location")
	flags.StringSliceVar(&f.publicIPs, "public-ip", nil, "the IPv4 and IPv6 `addresses` that DNS gives out for this node (default: its gateway's)")
}

func (f *frontFlags) complete(config *node.Config) (err error) {
	config.PortsIP, _ = netip.ParseAddr(os.Getenv(devcluster.EnvPortsIP)) // Only a development cluster sets it.
	https := &config.HTTPS
	switch hasSource := https.CertificatesDir != "" || f.useACME; {
	case https.Listen == "" && (hasSource || https.Only):
		return usagef("--acme, --https-certificates and --https-only need --https")
	case https.Listen != "" && !hasSource:
		return usagef("--https needs --acme, --https-certificates or both")
	case config.DNS.Listen == "" && (f.networksPath != "" || f.geoIPPath != ""):
		return usagef("--dns-networks and --dns-geoip need --dns")
	case config.DNS.TTL < 0:
		return usagef("--dns-ttl cannot be negative")
	}
	for i, text := range f.publicIPs {
		ip, err := netip.ParseAddr(text)
		if ip = ip.Unmap(); err != nil || i > 1 || i == 1 && ip.Is4() == config.PublicIPs[0].Is4() {
			return usagef("--public-ip takes an IPv4 address, an IPv6 address, or one of each")
		}
		config.PublicIPs = append(config.PublicIPs, ip)
	}
	if f.useACME {
		https.ACME = &f.acme
	}
	if f.acmeRoots != "" {
		text, err := os.ReadFile(f.acmeRoots)
		f.acme.Roots = x509.NewCertPool()
		if err == nil && !f.acme.Roots.AppendCertsFromPEM(text) {
			err = fmt.Errorf("%s holds no PEM certificate", f.acmeRoots)
		}
		if err != nil {
			return usagef("--acme-roots: %v", err)
		}
	}
	config.DNS.Locator, err = geodns.LoadLocator(f.networksPath, f.geoIPPath)
	if err != nil {
		return usageError{err}
	}
	return nil
}

func parseHeaderName(text string) (string, error) {
	if !httpguts.ValidHeaderFieldName(text) || strings.Contains(text, "*") {
		return "", fmt.Errorf("%q is not the name of one header", text)
	}
	return http.CanonicalHeaderKey(text), nil
}
