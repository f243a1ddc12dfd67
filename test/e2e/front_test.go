package e2e_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/test/acmeca"
	"github.com/driftwell/driftwell/test/rig"
)

// restartWith gives each node flags of its own.
func restartWith(c *rig.Cluster, flags map[string][]string) {
	c.T.Helper()
	var restarts errgroup.Group
	for node, own := range flags {
		restarts.Go(func() error {
			return errors.Join(c.Stop(c.T.Context(), node), c.StartWith(c.T.Context(), node, devcluster.Extra{Flags: own}))
		})
	}
	c.Must(restarts.Wait())
	c.Run("nodes", "--wait")
}

// overHTTPS makes a request such as "GET https://host/path" at one address, whatever the host.
func overHTTPS(address string, roots *x509.CertPool, request, body string) (*http.Response, string, error) {
	transport := &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	}
	defer transport.CloseIdleConnections()
	method, url, _ := strings.Cut(request, " ")
	req, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return nil, "", err
	}
	answer, err := (&http.Client{Transport: transport, Timeout: rig.Patience}).Do(req)
	if err != nil {
		return nil, "", err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	return answer, string(text), err
}

func TestCertificatesAreOrderedOnceAndServedEverywhere(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "paris", "tokyo"))
	https := map[string]string{}
	for _, node := range c.Nodes() {
		https[node.Name] = controltest.FreeAddr(t)
	}
	// Challenges reach only Paris, and each host can pass only one kind.
	const byHTTP, byTLS = "plain.quaystall.example", "alpn.quaystall.example"
	plain, secure := netip.MustParseAddrPort(strings.TrimPrefix(c.Gateway("paris-1"), "http://")), netip.MustParseAddrPort(https["paris-1"])
	authority := acmeca.Start(t, acmeca.Config{
		Hosts: map[string]netip.Addr{
			byHTTP: plain.Addr(), byTLS: secure.Addr(),
			"ada.rooms.example": plain.Addr(), "bob.rooms.example": plain.Addr(), "nobody.rooms.example": plain.Addr(),
		},
		HTTPPort: plain.Port(), HTTPSPort: secure.Port(), Lifetime: 90 * 24 * time.Hour,
	})
	flags := map[string][]string{}
	for node, address := range https {
		flags[node] = []string{"--https", address, "--https-only", "--trusted-proxies", "127.0.0.0/8", "--acme", "--acme-directory", authority.Directory, "--acme-roots", authority.ServerRootsPath}
	}
	restartWith(c, flags)
	service := c.Deploy(rig.Quaystall().With(rig.Spec{"hosts": []string{byHTTP, byTLS}}))
	book := func(node, host string) error {
		answer, body, err := overHTTPS(https[node], authority.Roots, "POST https://"+host+"/stalls/1/bookings", aBooking)
		if err != nil {
			return fmt.Errorf("%s at %s: %w", host, node, err)
		}
		if cookies := answer.Cookies(); answer.StatusCode != http.StatusCreated || answer.ProtoMajor != 2 || len(cookies) != 1 || !cookies[0].Secure {
			return fmt.Errorf("%s at %s: %s %s %v %s", host, node, answer.Proto, answer.Status, cookies, body)
		}
		return nil
	}

	var first errgroup.Group
	for _, node := range []string{"london-1", "tokyo-1"} {
		first.Go(func() error { return book(node, byHTTP) })
	}
	c.Must(errors.Join(first.Wait(), book("london-1", byTLS)))
	if err := book("london-1", "stranger.example"); err == nil || authority.Issued.Load() != 2 {
		t.Errorf("%d certificates were issued for two hosts, and a stranger got %v", authority.Issued.Load(), err)
	}
	if got := service.Expect("308", "tokyo-1", "GET /stalls/1", "").Header.Get("Location"); got != "https://quaystall/stalls/1" {
		t.Errorf("plain HTTP is sent to %q", got)
	}
	if cookie := service.Expect("200", "tokyo-1", "GET /stalls/1", "", "X-Forwarded-Proto", "https").Header.Get("Set-Cookie"); !strings.Contains(cookie, "; Secure") {
		t.Errorf("behind a load balancer that ends TLS, the cookie is %s", cookie)
	}

	// Only the host of a key that its owner has created gets one.
	rooms := instancesSpec(rig.Spec{"create": "explicit"}).With(rig.Spec{"hosts": []string{"rooms.example"}})
	c.Deploy(rooms)
	c.Run("create", "notes/ada")
	c.Run("create", "notes/bob")
	enter := func(key string) error {
		_, _, err := overHTTPS(https["london-1"], authority.Roots, "GET https://"+key+".rooms.example/notes", "")
		return err
	}
	c.Eventually("a certificate for an instance", func() error { return enter("ada") })
	unknown := enter("nobody")
	c.Run("deploy", c.WriteSpec(rooms.With(rig.Spec{"instances": rig.Spec{"key": "host"}})))
	if anybodys := enter("bob"); unknown == nil || anybodys == nil || authority.Issued.Load() != 3 {
		t.Errorf("%d certificates were issued, and strangers got %v and %v", authority.Issued.Load(), unknown, anybodys)
	}

	c.Eventually("Paris to have the certificates", func() error { return book("paris-1", byTLS) })
	c.Must(c.Kill(t.Context(), devcluster.Catalog))
	c.Must(c.Stop(t.Context(), "paris-1"))
	c.Must(c.StartWith(t.Context(), "paris-1", devcluster.Extra{Flags: flags["paris-1"]}))
	service.AwaitRedundant() // `nodes --wait` would wait for the catalog too.
	c.Must(errors.Join(book("paris-1", byHTTP), book("paris-1", byTLS), book("tokyo-1", byHTTP)))
}

func TestANameServerGetsAWildcardThatEveryNodeShows(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "paris"))
	nameServer, paris := controltest.FreeAddr(t), controltest.FreeAddr(t)
	// No challenge on a port can succeed, so no host gets a certificate of its own.
	authority := acmeca.Start(t, acmeca.Config{NameServer: nameServer, Lifetime: 90 * 24 * time.Hour})
	with := func(flags ...string) []string {
		return append(flags, "--domain", "apps.example",
			"--acme", "--acme-directory", authority.Directory, "--acme-roots", authority.ServerRootsPath)
	}
	restartWith(c, map[string][]string{
		"london-1": with("--https", controltest.FreeAddr(t), "--dns", nameServer), "paris-1": with("--https", paris),
	})
	c.Eventually("the wildcard", func() error {
		log, err := os.ReadFile(machineOf(c, "london-1").Log)
		if err == nil && !strings.Contains(string(log), "certificate obtained successfully") {
			return errors.New("it has not been obtained")
		}
		return err
	})
	for _, name := range []string{"shop", "blog"} {
		c.Deploy(rig.Hostile("cached").With(rig.Spec{"name": name, "f": 0}), "--primary", "paris")
		c.Eventually(name+" to be served", func() error {
			// A handshake that comes before Paris has heard of the wildcard waits for an order of its own.
			secure := &tls.Config{RootCAs: authority.Roots, ServerName: name + ".apps.example"}
			conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", paris, secure)
			if err != nil {
				return err
			}
			return conn.Close()
		})
	}
	if issued := authority.Issued.Load(); issued != 1 {
		t.Errorf("%d certificates were issued", issued)
	}
}

// resolveFor asks as a public resolver does, on behalf of a client's network.
func resolveFor(server, host, network string) (string, error) {
	subnet, query := netip.MustParsePrefix(network), new(dns.Msg).SetQuestion(host+".", dns.TypeA)
	query.SetEdns0(dns.DefaultMsgSize, false).IsEdns0().Option = []dns.EDNS0{
		&dns.EDNS0_SUBNET{Code: dns.EDNS0SUBNET, Family: 1, SourceNetmask: uint8(subnet.Bits()), Address: subnet.Addr().AsSlice()},
	}
	reply, err := dns.Exchange(query, server)
	if err != nil || len(reply.Answer) != 1 {
		return "", fmt.Errorf("got %v: %w", reply, err)
	}
	return dns.Field(reply.Answer[0], 1), nil
}

func TestDNSSendsClientsToANearHealthySite(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, devcluster.Topology{Sites: []devcluster.Site{
		{Name: "london", Lat: 51.5, Lon: -0.1, Disk: "1GiB"}, {Name: "newyork", Lat: 40.7, Lon: -74, Disk: "1GiB"},
		{Name: "paris", Lat: 48.9, Lon: 2.4, Disk: "1GiB"}, {Name: "toronto", Lat: 43.7, Lon: -79.4, Disk: "1GiB"},
	}})
	const london, newyork, paris, toronto, american = "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4", "198.51.100.0/24"
	table, server := filepath.Join(t.TempDir(), "networks"), controltest.FreeAddr(t)
	c.Must(os.WriteFile(table, []byte(american+" newyork\n"), 0o600))
	flags := map[string][]string{}
	for node, ip := range map[string]string{"london-1": london, "newyork-1": newyork, "paris-1": paris, "toronto-1": toronto} {
		flags[node] = []string{"--domain", "apps.example", "--public-ip", ip}
	}
	flags["london-1"] = append(flags["london-1"], "--dns", server, "--dns-networks", table)
	restartWith(c, flags)
	c.Deploy(rig.Quaystall())

	resolver := func(network string) *net.Resolver {
		return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, server)
		}}
	}
	expect := func(forStrangers, forAmerica string) {
		t.Helper()
		c.Eventually("DNS to follow", func() error {
			for _, network := range []string{"udp", "tcp"} {
				if got, err := resolver(network).LookupHost(t.Context(), "quaystall.apps.example."); !slices.Equal(got, []string{forStrangers}) {
					return fmt.Errorf("over %s a stranger gets %v, not %s: %w", network, got, forStrangers, err)
				}
			}
			if got, err := resolveFor(server, "quaystall.apps.example", american); got != forAmerica {
				return fmt.Errorf("America gets %s, not %s: %w", got, forAmerica, err)
			}
			return nil
		})
	}
	expect(london, newyork)
	_, err := resolver("udp").LookupHost(t.Context(), "nothing.apps.example.")
	if denial, ok := errors.AsType[*net.DNSError](err); !ok || !denial.IsNotFound {
		t.Errorf("an unknown service: %v", err)
	}

	c.Must(c.PowerOff(t.Context(), "newyork"))
	expect(london, toronto)
	c.Must(c.StartWith(t.Context(), "newyork", devcluster.Extra{Flags: flags["newyork-1"]}))
	expect(london, newyork)
	c.Must(c.Pause(t.Context(), "newyork"))
	expect(london, toronto)
	c.Must(c.Resume(t.Context(), "newyork"))
	c.Must(c.Isolate(t.Context(), "london", false))
	expect(paris, newyork)
	c.Must(c.Heal(t.Context()))
	expect(london, newyork)
}
