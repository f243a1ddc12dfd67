package pki

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// ErrRevoked means that a name has been put out of the cluster for good.
var ErrRevoked = errors.New("has been revoked")

// Purpose keeps a signature that was made for one use from serving for another.
type Purpose string

const purposeRevoke Purpose = "revocation"

// digest is of text that no certificate can begin with.
func (p Purpose) digest(statement []byte) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "driftwell %s\x00%s", p, statement))
	return sum[:]
}

// Sign puts the authority's word behind a statement.
func (a *Authority) Sign(purpose Purpose, statement []byte) ([]byte, error) {
	return ecdsa.SignASN1(rand.Reader, a.key, purpose.digest(statement))
}

// Signed reports whether the authority made signature with [Authority.Sign].
func (c *Credentials) Signed(purpose Purpose, statement, signature []byte) bool {
	return signedBy(c.authority, purpose, statement, signature)
}

func signedBy(authority *x509.Certificate, purpose Purpose, statement, signature []byte) bool {
	key, ok := authority.PublicKey.(*ecdsa.PublicKey)
	return ok && ecdsa.VerifyASN1(key, purpose.digest(statement), signature)
}

// Revocation is the authority's word that a name is no longer to be trusted.
type Revocation struct {
	Name      string `json:"name"`
	Signature []byte `json:"signature"`
}

// Revoke signs a revocation, which binds those who [Credentials.Honour] it.
func (a *Authority) Revoke(name string) (Revocation, error) {
	signature, err := a.Sign(purposeRevoke, []byte(name))
	return Revocation{name, signature}, err
}

// Genuine reports whether this cluster's authority made a revocation.
func (c *Credentials) Genuine(r Revocation) bool { return r.SignedBy(c.authority) }

// SignedBy reports whether the authority with that certificate made the revocation.
func (r Revocation) SignedBy(authority *x509.Certificate) bool {
	return signedBy(authority, purposeRevoke, []byte(r.Name), r.Signature)
}

type revocations struct {
	mu       sync.RWMutex
	byName   map[string]Revocation
	watchers []*func(name string)
}

// Honour refuses the name in all later handshakes, and reports whether that is news.
func (c *Credentials) Honour(r Revocation) (news bool, err error) {
	if c.Refuses(r.Name) != nil {
		return false, nil
	}
	if !c.Genuine(r) {
		return false, fmt.Errorf("the revocation of %q is not signed by this cluster's authority", r.Name)
	}
	c.revoked.mu.Lock()
	if c.revoked.byName == nil {
		c.revoked.byName = map[string]Revocation{}
	}
	c.revoked.byName[r.Name] = r
	watchers := c.revoked.watchers
	c.revoked.mu.Unlock()
	for _, fn := range watchers {
		(*fn)(r.Name)
	}
	return true, nil
}

// OnRevoke adds a function to be called, by Honour, once a name is refused. It
// is for closing the connections that are already open. stop takes it away again.
func (c *Credentials) OnRevoke(fn func(name string)) (stop func()) {
	c.revoked.mu.Lock()
	defer c.revoked.mu.Unlock()
	c.revoked.watchers = append(c.revoked.watchers, &fn)
	return func() {
		c.revoked.mu.Lock()
		defer c.revoked.mu.Unlock()
		// Honour may be going through the old list.
		c.revoked.watchers = slices.DeleteFunc(slices.Clone(c.revoked.watchers), func(other *func(string)) bool { return other == &fn })
	}
}

// Refuses returns [ErrRevoked] for a name that is, and otherwise nil.
func (c *Credentials) Refuses(name string) error {
	if _, revoked := c.Revocation(name); revoked {
		return fmt.Errorf("%s %w", name, ErrRevoked)
	}
	return nil
}

// Revocation returns the one that was honoured for a name.
func (c *Credentials) Revocation(name string) (Revocation, bool) {
	c.revoked.mu.RLock()
	defer c.revoked.mu.RUnlock()
	r, ok := c.revoked.byName[name]
	return r, ok
}

// Revocations returns all that have been honoured, by name.
func (c *Credentials) Revocations() []Revocation {
	c.revoked.mu.RLock()
	defer c.revoked.mu.RUnlock()
	return slices.SortedFunc(maps.Values(c.revoked.byName), func(a, b Revocation) int { return cmp.Compare(a.Name, b.Name) })
}
