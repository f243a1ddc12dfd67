// Package pki issues and checks the certificates of one cluster.
//
// Each certificate carries an [Identity]: a role and a name. Connections are
// checked against that identity rather than against an address, so a node may
// move, or be reached through a relay. Only the cluster's own [Authority] is
// trusted, never the system's roots.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"time"
)

const (
	lifetime = 10 * 365 * 24 * time.Hour
	// backdate keeps a node whose wall clock is far behind in touch with the rest.
	backdate = 365 * 24 * time.Hour
)

// Role is what the holder of a certificate may do.
type Role string

const (
	// Node is a Driftwell node. No other role may use the peer port.
	Node Role = "node"
	// Catalog is a process that stores the catalog.
	Catalog Role = "catalog"
	// Admin is a person or a script that uses the admin API.
	Admin Role = "admin"
)

// Identity is whom a certificate names.
type Identity struct {
	Role Role
	Name string
}

func (i Identity) String() string { return fmt.Sprintf("%s %q", i.Role, i.Name) }

func identityOf(cert *x509.Certificate) Identity {
	identity := Identity{Name: cert.Subject.CommonName}
	if units := cert.Subject.OrganizationalUnit; len(units) == 1 {
		identity.Role = Role(units[0])
	}
	return identity
}

// Authority is a cluster's certificate authority, with its private key.
type Authority struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// NewAuthority creates the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	cert, key, err := sign(nil, &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Driftwell cluster authority"},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	})
	if err != nil {
		return nil, fmt.Errorf("create authority: %w", err)
	}
	return &Authority{cert: cert, key: key}, nil
}

// Issue creates credentials that serve for both ends of a connection. hosts are
// IP addresses and DNS names, for clients such as etcd's that check those.
func (a *Authority) Issue(role Role, name string, hosts ...string) (*Credentials, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	cert, key, err := sign(a, template)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %s: %w", Identity{role, name}, err)
	}
	return &Credentials{authority: a.cert, cert: cert, key: key}, nil
}

// sign makes a key and its certificate, which is self-signed if issuer is nil.
func sign(issuer *Authority, template *x509.Certificate) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &Authority{cert: template, key: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdate), now.Add(lifetime)
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.cert, key.Public(), issuer.key)
	if err != nil {
		return nil, nil, err
	}
	cert, err := x509.ParseCertificate(der)
	return cert, key, err
}
