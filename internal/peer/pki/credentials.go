package pki

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// Credentials are one holder's certificate and key, and the authority that it
// trusts.
type Credentials struct {
	authority *x509.Certificate
	cert      *x509.Certificate
	key       *ecdsa.PrivateKey
}

// Identity returns whom the credentials name.
func (c *Credentials) Identity() Identity { return identityOf(c.cert) }

// ServerTLS returns a configuration that admits only clients with a certificate
// of this cluster and one of the given roles.
func (c *Credentials) ServerTLS(admit ...Role) *tls.Config {
	cfg := c.baseTLS()
	cfg.ClientAuth = tls.RequireAndVerifyClientCert
	cfg.ClientCAs = c.roots()
	cfg.VerifyConnection = func(state tls.ConnectionState) error {
		if client := Remote(state); !slices.Contains(admit, client.Role) {
			return fmt.Errorf("%s is not admitted here", client)
		}
		return nil
	}
	return cfg
}

// ClientTLS returns a configuration that accepts only a server with a
// certificate of this cluster for that role and name. An empty name stands for
// any server of the role.
func (c *Credentials) ClientTLS(role Role, name string) *tls.Config {
	cfg := c.baseTLS()
	// The standard check is of the address. The one below replaces it.
	cfg.InsecureSkipVerify = true
	options := x509.VerifyOptions{Roots: c.roots()}
	cfg.VerifyConnection = func(state tls.ConnectionState) error {
		if len(state.PeerCertificates) == 0 {
			return errors.New("the server sent no certificate")
		}
		if _, err := state.PeerCertificates[0].Verify(options); err != nil {
			return fmt.Errorf("the server is not of this cluster: %w", err)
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
	return identityOf(state.PeerCertificates[0])
}

func (c *Credentials) baseTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{c.cert.Raw}, PrivateKey: c.key, Leaf: c.cert}},
		SessionTicketsDisabled: true,
	}
}

func (c *Credentials) roots() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(c.authority)
	return pool
}
