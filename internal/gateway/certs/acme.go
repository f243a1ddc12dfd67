package certs

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net"

	"github.com/caddyserver/certmagic"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/zaplog"
)

// LetsEncrypt is the directory of the best-known ACME authority.
const LetsEncrypt = certmagic.LetsEncryptProductionCA

// ACME says how to order certificates. Using it agrees to the authority's terms.
type ACME struct {
	// Directory is the authority's URL, and Email is whom it may write to.
	Directory, Email string
	// Roots verify the authority's own server. They are nil for the system's.
	Roots *x509.CertPool
	Store Store
	// Owner says whose a host is. If it is nil, all are the operator's.
	Owner func(host string) (id.Tenant, error)
	// Domain is the cluster's. A node that IsNameServer for it orders its wildcard.
	Domain       string
	IsNameServer bool
	// HTTP and HTTPS are where this node's gateway listens.
	HTTP, HTTPS *net.TCPAddr
}

func (s *Source) openACME() {
	acme := s.config.ACME
	logger := zaplog.New(s.config.Logger.With("part", "acme"), slog.LevelInfo)
	opened := make(chan struct{})
	defer close(opened)
	s.cache = certmagic.NewCache(certmagic.CacheOptions{
		GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) { <-opened; return s.magic, nil },
		Logger:           logger,
	})
	s.storage = newStorage(acme.Store)
	s.magic = certmagic.New(s.cache, certmagic.Config{
		OnDemand: &certmagic.OnDemandConfig{DecisionFunc: func(_ context.Context, host string) error { return s.mayOrder(host) }},
		Storage:  s.storage,
		// A key and its certificate are two writes, and a failure between them must
		// not leave a pair that does not match.
		ReusePrivateKeys:    true,
		DisableStorageCheck: true,
		// Stapling would have a handshake wait for the authority and the catalog.
		OCSP:   certmagic.OCSPConfig{DisableStapling: true},
		Logger: logger,
	})
	// certmagic finds these ports taken, and so leaves the challenges to the gateway.
	s.issuer = certmagic.NewACMEIssuer(s.magic, certmagic.ACMEIssuer{
		CA: acme.Directory, Email: acme.Email, Agreed: true, TrustedRoots: acme.Roots, Logger: logger,
		ListenHost: acme.HTTP.IP.String(), AltHTTPPort: acme.HTTP.Port, AltTLSALPNPort: acme.HTTPS.Port,
	})
	s.magic.Issuers = []certmagic.Issuer{accounts{s.issuer, acme}}
}
