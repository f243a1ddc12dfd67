package enrol

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/spec"
)

const (
	purposeInvite pki.Purpose = "invitation"
	// tokenPrefix gives the format's version, and lets scanners for secrets find a token.
	tokenPrefix = "dwjoin1_"
	// maxAddresses keeps a token on one line, however large the cluster.
	maxAddresses = 4
	// revokedMark begins the names that follow the addresses.
	revokedMark = "!"
)

var errMalformedToken = errors.New("that is not a whole token from `driftwell node invite`")

// Invitation is the authority's word that one machine may join under a name.
type Invitation struct {
	Node      id.Node `json:"node"`
	Site      id.Site `json:"site"`
	ExpiresAt int64   `json:"expires_at"` // in Unix seconds
	Signature []byte  `json:"signature"`
}

// statement is what is signed. It also tells invitations apart, which the
// signature cannot: anyone can turn one ECDSA signature into another.
func (i Invitation) statement() string { return fmt.Sprintf("%s %s %d", i.Node, i.Site, i.ExpiresAt) }

func (i Invitation) checkNames() error {
	return errors.Join(spec.CheckName(string(i.Node)), spec.CheckName(string(i.Site)))
}

// Token is all that a machine needs to join. It is a secret until it is used.
type Token struct {
	Invitation
	// Fingerprint is the SHA-256 of the authority's certificate.
	Fingerprint [sha256.Size]byte
	// Addresses are some nodes' admin APIs.
	Addresses []string
	// Revoked are the machines that it must not be shown to, though they have certificates.
	Revoked []id.Node
}

// Invite makes a token. It needs no running cluster, and leaves no trace in one.
func Invite(authority *pki.Authority, node id.Node, site id.Site, expires time.Time, addresses []string) (t Token, err error) {
	t = Token{
		Invitation:  Invitation{Node: node, Site: site, ExpiresAt: expires.Unix()},
		Fingerprint: sha256.Sum256(authority.Certificate().Raw),
		Addresses:   addresses[:min(len(addresses), maxAddresses)],
	}
	if err := t.checkNames(); err != nil {
		return t, err
	}
	t.Signature, err = authority.Sign(purposeInvite, []byte(t.statement()))
	return t, err
}

// IsFor reports whether the token is for the name and cluster that held has already.
func (t Token) IsFor(held *pki.Credentials) bool {
	return held.Identity().Name == string(t.Node) && sha256.Sum256(held.Authority().Raw) == t.Fingerprint
}

// String returns one word that a shell leaves alone.
func (t Token) String() string {
	data := append(append(t.Fingerprint[:], byte(len(t.Signature))), t.Signature...)
	data = fmt.Appendf(data, "%s %s", t.statement(), strings.Join(t.Addresses, " "))
	for _, node := range t.Revoked {
		data = fmt.Append(data, " "+revokedMark, node)
	}
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(append(data, '\n'))
}

// ParseToken reverses [Token.String]. Only the cluster can tell whether it is genuine.
func ParseToken(text string) (t Token, err error) {
	text, marked := strings.CutPrefix(strings.TrimSpace(text), tokenPrefix)
	data, err := base64.RawURLEncoding.DecodeString(text)
	if !marked || err != nil || len(data) <= sha256.Size {
		return t, errMalformedToken
	}
	copy(t.Fingerprint[:], data)
	signatureBytes, data := int(data[sha256.Size]), data[sha256.Size+1:]
	if len(data) <= signatureBytes || data[len(data)-1] != '\n' {
		return t, errMalformedToken
	}
	fields := strings.Fields(string(data[signatureBytes:]))
	if len(fields) < 4 {
		return t, errMalformedToken
	}
	t.Signature, t.Node, t.Site = data[:signatureBytes], id.Node(fields[0]), id.Site(fields[1])
	for _, field := range fields[3:] {
		if node, revoked := strings.CutPrefix(field, revokedMark); revoked {
			t.Revoked = append(t.Revoked, id.Node(node))
		} else {
			t.Addresses = append(t.Addresses, field)
		}
	}
	t.ExpiresAt, err = strconv.ParseInt(fields[2], 10, 64)
	if err != nil || t.checkNames() != nil {
		return t, errMalformedToken
	}
	return t, nil
}
