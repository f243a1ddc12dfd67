// Package acmeca runs an ACME authority on loopback for tests: Let's Encrypt's
// Pebble, with a name server of its own. All that it starts ends with the test.
package acmeca

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/core"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"
	"github.com/miekg/dns"
)

// Config says where the authority sends its challenges.
type Config struct {
	// Hosts gives the IPv4 address of each host.
	Hosts               map[string]netip.Addr
	HTTPPort, HTTPSPort uint16
	// NameServer, if set, is the address of one that is asked in place of Hosts.
	NameServer string
	// Lifetime is that of its certificates.
	Lifetime time.Duration
	// OrdersPerAccount is its rate limit. Zero is none.
	OrdersPerAccount int64
	// Orders is its limit for all accounts together, as for one domain. Zero is none.
	Orders int64
	// Accounts is how many may be registered. Zero is any number.
	Accounts int64
}

// Authority is a running ACME authority.
type Authority struct {
	Directory string
	// ServerRoots, and the file at ServerRootsPath, verify the authority's own server.
	ServerRoots     *x509.CertPool
	ServerRootsPath string
	// Roots verify the certificates that it issues.
	Roots *x509.CertPool
	// Root is the one certificate in Roots.
	Root *x509.Certificate
	// Handler is that of the authority's server.
	Handler http.Handler
	// Issued counts them.
	Issued atomic.Int64
	// Revoked is how many of the first it wants renewed at once.
	Revoked atomic.Int64
}

// Owner is the part of a test that an authority needs.
type Owner interface {
	Fatal(args ...any)
	Cleanup(func())
	TempDir() string
}

// Start returns an authority that is ready for orders.
func Start(t Owner, config Config) *Authority {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	check(os.Setenv("PEBBLE_VA_NOSLEEP", "1"))
	check(os.Setenv("PEBBLE_WFE_NONCEREJECT", "0"))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() { _ = dns.ActivateAndServe(listener, nil, resolver(config.Hosts)) }()

	quiet, store := log.New(io.Discard, "", 0), db.NewMemoryStore()
	issuer := ca.New(quiet, store, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": {ValidityPeriod: uint64(config.Lifetime.Seconds())}})
	nameServer := cmp.Or(config.NameServer, listener.Addr().String())
	validator := va.New(quiet, int(config.HTTPPort), int(config.HTTPSPort), false, nameServer, store)
	front := wfe.New(quiet, store, validator, issuer, []string{"acme.test"}, false, false, 0, 0)
	a, handler := &Authority{ServerRoots: x509.NewCertPool(), Roots: x509.NewCertPool()}, front.Handler()
	var orders, askedAbout sync.Map
	var accounts, allOrders atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		limited := config.Accounts > 0 && r.URL.Path == "/sign-me-up" && accounts.Add(1) > config.Accounts
		if config.OrdersPerAccount > 0 && r.URL.Path == "/order-plz" {
			count, _ := orders.LoadOrStore(accountOf(r), new(atomic.Int64))
			limited = count.(*atomic.Int64).Add(1) > config.OrdersPerAccount
		}
		if limited || config.Orders > 0 && r.URL.Path == "/order-plz" && allOrders.Add(1) > config.Orders {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusTooManyRequests)
			_, _ = io.WriteString(w, `{"type": "urn:ietf:params:acme:error:rateLimited"}`)
			return
		}
		if strings.Contains(r.URL.Path, "/renewalInfo/") && a.Revoked.Load() > 0 {
			number, _ := askedAbout.LoadOrStore(r.URL.Path, a.Issued.Load())
			if number.(int64) <= a.Revoked.Load() {
				w.Header().Set("Content-Type", "application/json")
				_ = json.NewEncoder(w).Encode(core.RenewalInfoImmediate(time.Now()))
				return
			}
		}
		if strings.HasPrefix(r.URL.Path, "/finalize-order/") {
			a.Issued.Add(1)
		}
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)

	a.Directory, a.ServerRootsPath = server.URL+wfe.DirectoryPath, filepath.Join(t.TempDir(), "roots.pem")
	a.ServerRoots.AddCert(server.Certificate())
	a.Root, a.Handler = issuer.GetRootCert(0).Cert, server.Config.Handler
	a.Roots.AddCert(a.Root)
	check(os.WriteFile(a.ServerRootsPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return a
}

// accountOf returns who says that they have signed a request, and leaves its body to be read again.
func accountOf(r *http.Request) string {
	body, _ := io.ReadAll(r.Body) // Pebble refuses whatever is malformed
	r.Body = io.NopCloser(bytes.NewReader(body))
	var fields struct{ Protected, KID string }
	_ = json.Unmarshal(body, &fields)
	protected, _ := base64.RawURLEncoding.DecodeString(fields.Protected)
	_ = json.Unmarshal(protected, &fields)
	return fields.KID
}

func resolver(hosts map[string]netip.Addr) dns.HandlerFunc {
	return func(w dns.ResponseWriter, query *dns.Msg) {
		reply, question := new(dns.Msg).SetReply(query), query.Question[0]
		if ip, ok := hosts[strings.TrimSuffix(question.Name, ".")]; ok && question.Qtype == dns.TypeA {
			reply.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: ip.AsSlice()}}
		}
		_ = w.WriteMsg(reply)
	}
}
