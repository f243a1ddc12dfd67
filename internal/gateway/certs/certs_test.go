package certs_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/gateway/certs"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/acmeca"
)

var (
	check, await = testkit.Check, testkit.Await
	quiet        = slog.New(slog.DiscardHandler)
)

func listen(t *testing.T) *net.TCPListener {
	listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// serve returns what gets the certificate that the source shows for a host, or nil.
func serve(t *testing.T, source *certs.Source, listener net.Listener) func(host string) *x509.Certificate {
	testkit.Run(t, source.Run)
	server := &http.Server{TLSConfig: source.TLS(), ErrorLog: slog.NewLogLogger(quiet.Handler(), slog.LevelDebug)}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	return func(host string) *x509.Certificate {
		conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{ServerName: host, InsecureSkipVerify: true})
		if err != nil {
			return nil
		}
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0]
	}
}

func writePair(t *testing.T, base string, lifetime time.Duration, hosts ...string) *x509.Certificate {
	key := testkit.Must(pki.NewKey())
	cert := testkit.Must(testkit.Must(pki.NewAuthority()).Certify(pki.Identity{}, &key.PublicKey, lifetime, hosts...))
	check(t, os.WriteFile(base+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(key))}), 0o600))
	check(t, os.WriteFile(base+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw}), 0o600))
	return cert
}

func TestOwnCertificatesAreChosenByHostAndReloaded(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if _, err := certs.Open(certs.Config{Dir: dir}); err == nil {
		t.Error("an empty directory was taken")
	}
	wildcard := writePair(t, filepath.Join(dir, "all"), time.Hour, "*.apps.example")
	shop := writePair(t, filepath.Join(dir, "shop"), 2*time.Hour, "Shop.apps.example", "shop.example")
	writePair(t, filepath.Join(dir, "shop-old"), time.Minute, "shop.example")
	shown := serve(t, testkit.Must(certs.Open(certs.Config{Dir: dir, Logger: quiet})), listen(t))
	for host, want := range map[string]*x509.Certificate{
		"blog.apps.example": wildcard, "shop.APPS.example": shop, "shop.example": shop, "": shop, "a.b.apps.example": nil, "apps.example": nil,
	} {
		if !shown(host).Equal(want) {
			t.Errorf("%q got the wrong certificate", host)
		}
	}

	check(t, os.WriteFile(filepath.Join(dir, "all.key"), []byte("half written"), 0o600))
	renewed := writePair(t, filepath.Join(dir, "shop"), 3*time.Hour, "shop.example")
	await(t, "the new certificate is shown", func() bool { return shown("shop.example").Equal(renewed) })
	if !shown("blog.apps.example").Equal(wildcard) {
		t.Error("a broken file displaced a sound certificate")
	}
	if _, err := certs.Open(certs.Config{Dir: dir}); err == nil {
		t.Error("a broken file was taken at the start")
	}
}

func TestAnOrderedCertificateIsRenewedAndOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	etcd := controltest.NewCluster(t, 1)
	store := catalog.Open(etcd.Config(catalog.Node{Name: "a", Site: "a"}))
	testkit.Run(t, store.Run)
	await(t, "the catalog answers", store.Connected)
	plain, secure := listen(t), listen(t)
	acme := &certs.ACME{Store: store, HTTP: plain.Addr().(*net.TCPAddr), HTTPS: secure.Addr().(*net.TCPAddr)}
	// certmagic tracks orders by host across the process, and the last renewal here never ends.
	shop := strings.ToLower(rand.Text()) + ".example"
	loopback := netip.MustParseAddr("127.0.0.1")
	authority := acmeca.Start(t, acmeca.Config{
		Hosts: map[string]netip.Addr{shop: loopback, "stranger.example": loopback}, HTTPPort: uint16(acme.HTTP.Port), HTTPSPort: uint16(acme.HTTPS.Port),
		Lifetime: 10 * time.Minute, // which certmagic takes to be always due
	})
	acme.Directory, acme.Roots = authority.Directory, authority.ServerRoots
	source := testkit.Must(certs.Open(certs.Config{ACME: acme, Logger: quiet, Hosts: func(host string) error {
		if host != shop {
			return errors.New("no service has it")
		}
		return nil
	}}))
	go func() { _ = http.Serve(plain, source.Challenges(http.NotFoundHandler())) }()
	shown := serve(t, source, secure)

	if shown("stranger.example") != nil || authority.Issued.Load() != 0 {
		t.Error("a certificate was ordered for a stranger")
	}
	first := shown(shop)
	if first == nil {
		t.Fatal("no certificate was ordered")
	}
	await(t, "it is renewed", func() bool {
		now := shown(shop)
		if now == nil {
			t.Fatal("a handshake failed during the renewal")
		}
		return !now.Equal(first)
	})
	etcd.Stop(0)
	await(t, "the catalog is missed", func() bool { return !store.Connected() })
	if shown(shop) == nil {
		t.Error("a certificate that cannot be renewed is no longer served")
	}
}

// serveTenants returns what makes a handshake for a host of one of the owners, at an authority with the given limits.
func serveTenants(t *testing.T, limits acmeca.Config, owners map[string]id.Tenant) func(host string, patience time.Duration) error {
	store := catalog.Open(controltest.NewCluster(t, 1).Config(catalog.Node{Name: "a", Site: "a"}))
	testkit.Run(t, store.Run)
	await(t, "the catalog answers", store.Connected)
	// certmagic tracks orders by host across the process, and one that is refused would be tried again for minutes.
	plain, secure, domain := listen(t), listen(t), "."+strings.ToLower(rand.Text())+".example"
	acme := &certs.ACME{Store: store, HTTP: plain.Addr().(*net.TCPAddr), HTTPS: secure.Addr().(*net.TCPAddr)}
	acme.Owner = func(host string) (id.Tenant, error) { return owners[strings.TrimSuffix(host, domain)], nil }
	limits.Hosts, limits.HTTPPort, limits.HTTPSPort, limits.Lifetime = map[string]netip.Addr{}, uint16(acme.HTTP.Port), uint16(acme.HTTPS.Port), 90*24*time.Hour
	for host := range owners {
		limits.Hosts[host+domain] = netip.MustParseAddr("127.0.0.1")
	}
	authority := acmeca.Start(t, limits)
	acme.Directory, acme.Roots = authority.Directory, authority.ServerRoots
	source := testkit.Must(certs.Open(certs.Config{ACME: acme, Logger: quiet, Hosts: func(string) error { return nil }}))
	go func() { _ = http.Serve(plain, source.Challenges(http.NotFoundHandler())) }()
	serve(t, source, secure)
	return func(host string, patience time.Duration) error {
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: patience}, "tcp", secure.Addr().String(), &tls.Config{ServerName: host + domain, RootCAs: authority.Roots})
		if err == nil {
			_ = conn.Close()
		}
		return err
	}
}

func TestATenantsHostsLeaveAnotherTenantItsCertificate(t *testing.T) {
	t.Parallel()
	handshake := serveTenants(t, acmeca.Config{OrdersPerAccount: 2}, map[string]id.Tenant{"a": "mallory", "b": "mallory", "c": "mallory", "alice": "alice", "own": ""})
	check(t, handshake("a", 30*time.Second))
	check(t, handshake("b", 30*time.Second))
	if handshake("c", 3*time.Second) == nil {
		t.Error("mallory has ordered from more than one account")
	}
	for _, host := range []string{"alice", "own"} {
		if err := handshake(host, 30*time.Second); err != nil {
			t.Errorf("%s has no certificate: %v", host, err)
		}
	}
}

func TestATenantCannotUseUpTheCertificatesOfTheClustersDomain(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "another tenant has no certificate") {
		return
	}
	handshake := serveTenants(t, acmeca.Config{Orders: 1}, map[string]id.Tenant{"a": "mallory", "alice": "alice"})
	_ = handshake("a", time.Minute) // Only its order matters.
	if err := handshake("alice", 3*time.Second); err != nil {
		t.Errorf("another tenant has no certificate: %v", err)
	}
}

func TestATenantThatIsRefusedAnAccountStillGetsItsCertificate(t *testing.T) {
	t.Parallel()
	handshake := serveTenants(t, acmeca.Config{Accounts: 1}, map[string]id.Tenant{"alice": "alice", "own": ""})
	check(t, handshake("own", 30*time.Second))
	check(t, handshake("alice", 30*time.Second))
}

// writeDated writes a pair that is valid from and until some hours from now.
func writeDated(t *testing.T, base, host string, from, until int) *x509.Certificate {
	key := testkit.Must(pki.NewKey())
	template := &x509.Certificate{DNSNames: []string{host}, NotBefore: time.Now().Add(time.Duration(from) * time.Hour), NotAfter: time.Now().Add(time.Duration(until) * time.Hour)}
	der := testkit.Must(x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key))
	check(t, os.WriteFile(base+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(key))}), 0o600))
	check(t, os.WriteFile(base+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	return testkit.Must(x509.ParseCertificate(der))
}

func TestACurrentCertificateIsShownBeforeOneThatIsExpiredOrNotYetValid(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	write := func(name, host string, from, until int) *x509.Certificate {
		return writeDated(t, filepath.Join(dir, name), host, from, until)
	}
	wildcard := write("all", "*.apps.example", -1, 720)
	write("all-next", "*.apps.example", 48, 2000)
	write("expired", "shop.apps.example", -720, -1)
	write("early", "blog.apps.example", 48, 2000)
	// To a node whose clock is wrong, none may seem current. It shows the one that lasts longest.
	write("past-1", "past.example", -720, -48)
	past := write("past-2", "past.example", -72, -1)
	future := write("future-1", "future.example", 48, 720)
	write("future-2", "future.example", -720, -1)
	shown := serve(t, testkit.Must(certs.Open(certs.Config{Dir: dir, Logger: quiet})), listen(t))
	for host, want := range map[string]*x509.Certificate{
		"wiki.apps.example": wildcard, "shop.apps.example": wildcard, "blog.apps.example": wildcard, "": wildcard,
		"past.example": past, "future.example": future,
	} {
		if !shown(host).Equal(want) {
			t.Errorf("%q got the wrong certificate", host)
		}
	}
}
