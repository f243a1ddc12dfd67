package pki

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

// Credentials are one holder's certificate and key, the authority that it
// trusts, and the revocations that it knows of. They are safe for concurrent
// use, and the TLS configurations made from them follow every change.
type Credentials struct {
	authority *x509.Certificate
	own       atomic.Pointer[pair]
	revoked   revocations
}

type pair struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// NewCredentials checks that the three belong together.
func NewCredentials(authority, cert *x509.Certificate, key *ecdsa.PrivateKey) (*Credentials, error) {
	if err := cert.CheckSignatureFrom(authority); err != nil {
		return nil, fmt.Errorf("the certificate was not issued by the authority: %w", err)
	}
	if !key.PublicKey.Equal(cert.PublicKey) {
		return nil, errors.New("the certificate is not for this key")
	}
	c := &Credentials{authority: authority}
	c.own.Store(&pair{cert, key})
	return c, nil
}

// Identity returns whom the credentials name.
func (c *Credentials) Identity() Identity { return IdentityOf(c.Certificate()) }

// Certificate returns the holder's present certificate.
func (c *Credentials) Certificate() *x509.Certificate { return c.own.Load().cert }

// Key returns the holder's private key.
func (c *Credentials) Key() *ecdsa.PrivateKey { return c.own.Load().key }

// Authority returns the certificate of the authority that the holder trusts.
func (c *Credentials) Authority() *x509.Certificate { return c.authority }

// Term returns when the certificate was issued, and when it expires.
func (c *Credentials) Term() (issued, expires time.Time) {
	cert := c.Certificate()
	if seconds, err := strconv.ParseInt(cert.Subject.SerialNumber, 10, 64); err == nil {
		return time.Unix(seconds, 0), cert.NotAfter
	}
	return cert.NotBefore.Add(backdate), cert.NotAfter
}

// Adopt makes later handshakes use the certificate and key of newer, which must
// be the same holder's. Open connections are left alone.
func (c *Credentials) Adopt(newer *Credentials) error {
	if !newer.authority.Equal(c.authority) || newer.Identity() != c.Identity() {
		return fmt.Errorf("the new credentials are not those of %s in this cluster", c.Identity())
	}
	c.own.Store(newer.own.Load())
	return nil
}

// Check returns an error unless cert is this cluster's, is current and is not revoked.
func (c *Credentials) Check(cert *x509.Certificate) error {
	if _, err := cert.Verify(x509.VerifyOptions{Roots: Roots(c.authority)}); err != nil {
		return fmt.Errorf("%s is not of this cluster, or its certificate has expired: %w", IdentityOf(cert), err)
	}
	return c.Refuses(IdentityOf(cert).Name)
}

// ServerTLS returns a configuration that admits only clients with a certificate
// of this cluster and one of the given roles.
func (c *Credentials) ServerTLS(admit ...Role) *tls.Config {
	cfg := c.baseTLS()
	cfg.ClientAuth = tls.RequireAndVerifyClientCert
	cfg.ClientCAs = Roots(c.authority)
	cfg.VerifyConnection = func(state tls.ConnectionState) error {
		client := Remote(state)
		if !slices.Contains(admit, client.Role) {
			return fmt.Errorf("%s is not admitted here", client)
		}
		return c.Refuses(client.Name)
	}
	return cfg
}

// OpenTLS returns a configuration for a server whose clients show no certificate.
// It sends the authority's too, for those that know only its fingerprint.
func (c *Credentials) OpenTLS() *tls.Config { return c.baseTLS(c.authority.Raw) }

// ClientTLS returns a configuration that accepts only a server with a
// certificate of this cluster for that role and name. An empty name stands for
// any server of the role.
func (c *Credentials) ClientTLS(role Role, name string) *tls.Config {
	cfg := c.baseTLS()
	// The standard check is of the address. The one below replaces it.
	cfg.InsecureSkipVerify = true
	cfg.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errors.New("the server sent no certificate")
		}
		if err := c.Check(state.PeerCertificates[0]); err != nil {
			return err
		}
		if server := Remote(state); server.Role != role || name != "" && server.Name != name {
			return fmt.Errorf("reached %s instead of %s", server, Identity{role, name})
		}
		return nil
	}
	return cfg
}

// Remote returns who is at the other end of a connection that was set up with
// [Credentials.ServerTLS] or [Credentials.ClientTLS].
func Remote(state tls.ConnectionState) Identity {
	if len(state.PeerCertificates) == 0 {
		return Identity{}
	}
	return IdentityOf(state.PeerCertificates[0])
}

func (c *Credentials) baseTLS(chain ...[]byte) *tls.Config {
	present := func() (*tls.Certificate, error) {
		own := c.own.Load()
		return &tls.Certificate{Certificate: append([][]byte{own.cert.Raw}, chain...), PrivateKey: own.key, Leaf: own.cert}, nil
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return present() },
		GetClientCertificate:   func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return present() },
		SessionTicketsDisabled: true,
	}
}
