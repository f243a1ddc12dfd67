// Package credentials lays out the files with which a cluster's nodes and its
// operators prove who they are.
//
// An [Authority] is a directory that stays with the operator: it holds the
// cluster's certificate authority and the admin token. A node is given its own
// certificate and only a hash of the token, so its disk does not give the token
// away. Only signers, the few nodes that let others join and renew, also hold
// the authority's key. Operators are given a [ClientConfig]. All files are private
// to their owner. The package starts no goroutines.
package credentials

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
)

// ClusterName is a DNS name in every node's certificate, for clients that must
// check one: etcd, the command line, Prometheus. It is never looked up.
const ClusterName = "driftwell.internal"

const (
	tokenPrefix   = "dwa_"
	tokenFile     = "admin-token"
	tokenHashFile = "admin-token.sha256"
	// secretsKeyFile holds the key under which all nodes encrypt services' secrets.
	secretsKeyFile = "secrets.key"
)

// Authority issues a cluster's credentials.
type Authority struct {
	Issuer *pki.Authority
	dir    string
	caPEM  []byte
	token  []byte
	// secretsKey is the content of its file.
	secretsKey []byte
	// isNew is set if this process has created it, and with it a cluster.
	isNew bool
}

// OpenAuthority returns the authority in dir, and first creates one if there is
// none.
func OpenAuthority(dir string) (*Authority, error) {
	_, err := os.Stat(filepath.Join(dir, pki.AuthorityFile))
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		if err := createAuthority(dir); err != nil {
			return nil, err
		}
	}
	authority, err := LoadAuthority(dir)
	if err != nil {
		return nil, err
	}
	authority.isNew = isNew
	return authority, nil
}

// LoadAuthority returns the authority in dir, which must exist.
func LoadAuthority(dir string) (*Authority, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	issuer, err := pki.LoadAuthority(dir)
	if err != nil {
		return nil, err
	}
	caPEM, err := os.ReadFile(filepath.Join(dir, pki.AuthorityFile))
	if err != nil {
		return nil, err
	}
	token, err := os.ReadFile(filepath.Join(dir, tokenFile))
	if err != nil {
		return nil, err
	}
	secretsKey, err := os.ReadFile(filepath.Join(dir, secretsKeyFile))
	if err != nil {
		return nil, err
	}
	return &Authority{Issuer: issuer, dir: dir, caPEM: caPEM, token: bytes.TrimSpace(token), secretsKey: secretsKey}, nil
}

// createAuthority writes the certificate last, so that it marks a whole one.
func createAuthority(dir string) error {
	issuer, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	if err := pki.WriteSecret(filepath.Join(dir, tokenFile), []byte(pki.NewToken(tokenPrefix)+"\n")); err != nil {
		return err
	}
	if err := pki.WriteSecret(filepath.Join(dir, secretsKeyFile), []byte(rand.Text()+rand.Text()+"\n")); err != nil {
		return err
	}
	return issuer.Save(dir)
}

// Issue writes into dir all that the machine of that name needs, to run a node
// or a member of the catalog.
func (a *Authority) Issue(name id.Node, dir string) error {
	issued, err := a.Issuer.Issue(pki.Node, string(name), ClusterName)
	if err != nil {
		return err
	}
	if a.isNew {
		if err := writeFounding(dir); err != nil {
			return err
		}
	}
	return SaveNode(dir, issued, Shared{tokenHashFile: a.tokenHash(), secretsKeyFile: a.secretsKey})
}

func (a *Authority) tokenHash() []byte {
	return fmt.Appendf(nil, "%x\n", pki.HashToken(string(a.token)))
}

// ChangeToken replaces the admin token. It returns the path of a file, which
// each node needs in its directory of credentials to take the new one.
func (a *Authority) ChangeToken() (hashPath string, err error) {
	a.token, hashPath = []byte(pki.NewToken(tokenPrefix)), filepath.Join(a.dir, tokenHashFile)
	if err := pki.WriteSecret(filepath.Join(a.dir, tokenFile), fmt.Appendf(nil, "%s\n", a.token)); err != nil {
		return "", err
	}
	return hashPath, pki.WriteSecret(hashPath, a.tokenHash())
}

// MakeSigner adds the authority's key to a directory that [Authority.Issue] wrote.
func (a *Authority) MakeSigner(dir string) error { return a.Issuer.Save(dir) }

// Shared is the files, by name, that are the same at every node.
type Shared map[string][]byte

// sharedFiles are all that [Shared] may hold.
var sharedFiles = []string{tokenHashFile, secretsKeyFile}

// SaveNode writes the certificate last, so that it marks a whole directory.
func SaveNode(dir string, issued *pki.Credentials, shared Shared) error {
	for _, name := range sharedFiles {
		if err := pki.WriteSecret(filepath.Join(dir, name), shared[name]); err != nil {
			return err
		}
	}
	return issued.Save(dir)
}

// ClientConfig returns what an operator needs to reach those endpoints.
func (a *Authority) ClientConfig(endpoints []Endpoint) ClientConfig {
	return ClientConfig{Endpoints: endpoints, Token: string(a.token), CA: string(a.caPEM), Authority: a.dir}
}

// Node is what [Authority.Issue] gave to one machine.
type Node struct {
	*pki.Credentials
	Dir string
	// SecretsKey is the same at all nodes, and encrypts services' secrets.
	SecretsKey []byte
	// Signer is nil unless the machine holds the authority's key.
	Signer    *pki.Authority
	tokenHash atomic.Pointer[[]byte]
}

// LoadNode reads a directory that [Authority.Issue] wrote.
func LoadNode(dir string) (*Node, error) {
	issued, err := pki.Load(dir)
	if err != nil {
		return nil, err
	}
	n := &Node{Credentials: issued, Dir: dir}
	shared, err := n.Shared()
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	n.SecretsKey = bytes.TrimSpace(shared[secretsKeyFile])
	if !n.reloadTokenHash() {
		return nil, fmt.Errorf("load credentials: %s does not hold a SHA-256 hash", filepath.Join(dir, tokenHashFile))
	}
	n.Signer, err = pki.LoadAuthority(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return n, nil
}

// Shared reads what a machine that joins must be given.
func (n *Node) Shared() (shared Shared, err error) {
	shared = Shared{}
	for _, name := range sharedFiles {
		shared[name], err = os.ReadFile(filepath.Join(n.Dir, name))
		if err != nil {
			return nil, err
		}
	}
	return shared, nil
}

// reloadTokenHash keeps the last one if the file is unusable.
func (n *Node) reloadTokenHash() bool {
	text, _ := os.ReadFile(filepath.Join(n.Dir, tokenHashFile)) // none is not a hash
	hash, err := hex.DecodeString(string(bytes.TrimSpace(text)))
	if err != nil || len(hash) != sha256.Size {
		return false
	}
	n.tokenHash.Store(&hash)
	return true
}

// Admits reports, in constant time, whether token is the admin token. It reads
// the hash anew, so that a token can be changed without a restart.
func (n *Node) Admits(token string) bool {
	n.reloadTokenHash()
	hash := pki.HashToken(token)
	return subtle.ConstantTimeCompare(hash[:], *n.tokenHash.Load()) == 1
}

// CatalogTLS configures a client of the cluster's own etcd.
func (n *Node) CatalogTLS() *tls.Config { return n.ClientTLS(pki.Node, "") }

// OutsideTLS configures a client of an etcd that is not Driftwell's, from the
// ca.pem, cert.pem and key.pem in dir. Host names are checked as usual.
func OutsideTLS(dir string) (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, pki.CertFile), filepath.Join(dir, pki.KeyFile))
	if err != nil {
		return nil, err
	}
	caPEM, err := os.ReadFile(filepath.Join(dir, pki.AuthorityFile))
	if err != nil {
		return nil, err
	}
	roots, err := certPool(caPEM)
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{pair}, RootCAs: roots}, nil
}
