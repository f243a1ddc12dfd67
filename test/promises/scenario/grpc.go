package scenario

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/driftwell/driftwell/test/promises/grpc"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

func grpcScenarios() []Scenario {
	return []Scenario{{Name: "storm-grpc", About: "every fault, with unary and streaming gRPC calls at every HTTPS port",
		Nodes: 4, Service: Service{F: 1, Level: record.Session, Readers: "live", Locks: true}, Play: stormOfGRPC}}
}

func stormOfGRPC(s *Stage) {
	addresses, trust := s.serveHTTPS()
	s.Murmur()
	stop := s.Play(8, 50*ms, load.Caller(addresses, trust, record.Session))
	s.Storm(func() {})
	stop()

	ends := map[string]int{}
	s.recorder.With(func(r *record.Record) {
		for _, a := range r.Attempts {
			if a.CallStatus != "" {
				ends[strings.TrimSpace(a.CallStatus+" "+a.Code)]++
			}
		}
	})
	s.Logf("the calls ended with %v", ends)
	s.Meets(ends[grpc.OK] > 0 && ends[grpc.Unavailable+" outcome-unknown"] > 0, "both a whole call and an interrupted one")
}

// serveHTTPS restarts the nodes with an HTTPS port, and returns the address of each.
func (s *Stage) serveHTTPS() (addresses map[string]string, trust *tls.Config) {
	dir := s.path("certificates")
	trust = s.writeCertificate(dir)
	addresses, s.StartFlags = map[string]string{}, map[string][]string{}
	for _, node := range s.Nodes {
		// No other node on the machine has this gateway's port, so none has an address that is made from it.
		port := netip.MustParseAddrPort(strings.TrimPrefix(node.Gateway, "http://")).Port()
		address := fmt.Sprintf("127.3.%d.%d:8443", port/256, port%256)
		addresses[node.Name] = address
		s.StartFlags[node.Name] = []string{"--node-flag=--https=" + address, "--node-flag=--https-certificates=" + dir}
	}
	s.Strike("stop", s.Names()...)
	s.Recover()
	return addresses, trust
}

// writeCertificate makes one for the service, which signs itself.
func (s *Stage) writeCertificate(dir string) *tls.Config {
	public, private, err := ed25519.GenerateKey(nil)
	s.Must(err)
	template := &x509.Certificate{DNSNames: []string{serviceName}, NotBefore: time.Now(),
		NotAfter: time.Now().AddDate(1, 0, 0)}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	s.Must(err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	s.Must(err)
	key = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	signed = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed})
	s.Must(os.Mkdir(dir, 0o700))
	s.Must(os.WriteFile(filepath.Join(dir, "own.key"), key, 0o600))
	s.Must(os.WriteFile(filepath.Join(dir, "own.crt"), signed, 0o600))
	trust := &tls.Config{ServerName: serviceName, RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM(signed)
	return trust
}
