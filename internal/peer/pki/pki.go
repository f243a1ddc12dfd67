// Package pki issues and checks the certificates of one cluster, and the tokens of its admin API.
//
// Each certificate carries an [Identity]: a role and a name. Connections are
// checked against that identity rather than against an address, so a node may
// move, or be reached through a relay. Only the cluster's own [Authority] is
// trusted, never the system's roots.
//
// A [Revocation] is of a name, and so of all its certificates, past and future.
// It is signed by the authority and never lapses, so it can be taken from anyone
// and in any order. The package starts no goroutines.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"strconv"
	"time"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 30 * year
	issuedLifetime    = 10 * year
	// backdate keeps a node whose wall clock is far behind in touch with the rest.
	backdate = year
)

// Role is what the holder of a certificate may do.
type Role string

const (
	// Node is a Driftwell node. No other role may use the peer port.
	Node Role = "node"
	// Admin is a person or a script that uses the admin API.
	Admin Role = "admin"
)

// Identity is whom a certificate names.
type Identity struct {
	Role Role
	Name string
}

func (i Identity) String() string { return fmt.Sprintf("%s %q", i.Role, i.Name) }

// IdentityOf returns whom a certificate names, whoever issued it.
func IdentityOf(cert *x509.Certificate) Identity {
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
	key, err := NewKey()
	if err != nil {
		return nil, fmt.Errorf("create authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Driftwell cluster authority"},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	cert, err := (&Authority{cert: template, key: key}).certify(template, &key.PublicKey, authorityLifetime)
	if err != nil {
		return nil, fmt.Errorf("create authority: %w", err)
	}
	return &Authority{cert: cert, key: key}, nil
}

// NewKey makes a private key of the one kind that a cluster uses.
func NewKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// Certificate returns the authority's own certificate, which is public.
func (a *Authority) Certificate() *x509.Certificate { return a.cert }

// Issue creates a key, and credentials that last long enough to need no renewal.
func (a *Authority) Issue(role Role, name string, hosts ...string) (*Credentials, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	cert, err := a.Certify(Identity{role, name}, &key.PublicKey, issuedLifetime, hosts...)
	if err != nil {
		return nil, err
	}
	return NewCredentials(a.cert, cert, key)
}

// Certify makes a certificate that serves for both ends of a connection. hosts
// are IP addresses and DNS names, for clients such as etcd's that check those.
func (a *Authority) Certify(holder Identity, key *ecdsa.PublicKey, lifetime time.Duration, hosts ...string) (*x509.Certificate, error) {
	return a.certifyHolder(false, holder, key, lifetime, hosts)
}

// CertifyFromStart is [Authority.Certify] for a signer, whose clock may be years ahead. The certificate is valid from when the
// authority's is, so it stays valid once that clock is put right. Its subject's serial number says when it was issued.
func (a *Authority) CertifyFromStart(holder Identity, key *ecdsa.PublicKey, lifetime time.Duration, hosts ...string) (*x509.Certificate, error) {
	return a.certifyHolder(true, holder, key, lifetime, hosts)
}

func (a *Authority) certifyHolder(fromStart bool, holder Identity, key *ecdsa.PublicKey, lifetime time.Duration, hosts []string) (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: holder.Name, OrganizationalUnit: []string{string(holder.Role)}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if fromStart {
		template.NotBefore, template.Subject.SerialNumber = a.cert.NotBefore, strconv.FormatInt(time.Now().Unix(), 10)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	cert, err := a.certify(template, key, lifetime)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %s: %w", holder, err)
	}
	return cert, nil
}

func (a *Authority) certify(template *x509.Certificate, key *ecdsa.PublicKey, lifetime time.Duration) (*x509.Certificate, error) {
	now := time.Now()
	template.NotAfter = now.Add(lifetime)
	if template.NotBefore.IsZero() {
		template.NotBefore = now.Add(-backdate)
	}
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}
