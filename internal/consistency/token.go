package consistency

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"hash"
	"sync"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

const (
	// The second format has a release after the version.
	plainFormat, releaseFormat = 1, 2

	macBytes      = 16
	maxTokenChars = 64
)

// ErrForged reports a token that the service did not issue, or a damaged one.
var ErrForged = errors.New("the session token was not issued for this service")

// Token stands for all that a client has written to and read from a service.
type Token struct {
	Service id.Service
	Version id.Version
	// Release is the one that Version belongs to, or zero if that is not known.
	Release id.Release
}

// IsWithin reports whether the token is sure to cover nothing of a later release than that.
func (t Token) IsWithin(release id.Release) bool {
	return t.Version == 0 || t.Release != 0 && t.Release <= release
}

// Sign returns the form of t that clients carry, which is safe in a header, a
// cookie or a URL. The service's name is signed but not spelled out.
//
// key must stay the same across a name's incarnations. That lets a node verify
// a token of an incarnation that has ended, or that it has not yet heard of.
func (t Token) Sign(key []byte) string {
	mac := signerFor(key)
	defer signers.Put(mac)
	if mac.lastText == "" || mac.last != t {
		mac.last, mac.lastText = t, string(mac.appendSigned(make([]byte, 0, maxTokenChars), t))
	}
	return mac.lastText
}

func (mac *signer) appendSigned(text []byte, t Token) []byte {
	mac.Reset()
	w := wire.Writer(mac.scratch[:0])
	w.Byte(plainFormat)
	w.Uint(uint64(t.Service.Incarnation))
	w.Uint(uint64(t.Version))
	if t.Release != 0 {
		w[0] = releaseFormat
		w.Uint(uint64(t.Release))
	}
	mac.Write(append(w, t.Service.Name...))
	return base64.RawURLEncoding.AppendEncode(text, mac.Sum(w)[:len(w)+macBytes])
}

// signer is an HMAC and its key. Making one takes longer than signing does, and each request needs two.
type signer struct {
	hash.Hash
	key []byte
	// scratch holds a token's fields, with its service's name and then its signature after them.
	scratch [96]byte
	// Most responses of a busy service show the same version as the one before.
	last     Token
	lastText string
}

var signers sync.Pool

func signerFor(key []byte) *signer {
	if s, ok := signers.Get().(*signer); ok && hmac.Equal(s.key, key) {
		return s
	}
	return &signer{Hash: hmac.New(sha256.New, key), key: bytes.Clone(key)}
}

// Verify reverses [Token.Sign] for any incarnation of the named service. Its
// only error is [ErrForged].
func Verify(key []byte, service, text string) (Token, error) {
	t, wellFormed := decode(text)
	t.Service.Name = service
	mac := signerFor(key)
	defer signers.Put(mac)
	// Comparing the whole text covers the format byte and the length, and
	// leaves each token exactly one spelling.
	if !wellFormed || !hmac.Equal(mac.appendSigned(make([]byte, 0, maxTokenChars), t), []byte(text)) {
		return Token{}, ErrForged
	}
	return t, nil
}

// Claimed returns the incarnation that a token names, whoever made it.
func Claimed(text string) (incarnation id.Incarnation, wellFormed bool) {
	t, wellFormed := decode(text)
	return t.Service.Incarnation, wellFormed
}

// decode returns all of a token but its service's name, and checks no signature.
func decode(text string) (t Token, wellFormed bool) {
	if len(text) > maxTokenChars {
		return t, false
	}
	raw, err := base64.RawURLEncoding.AppendDecode(make([]byte, 0, maxTokenChars), []byte(text))
	r := wire.NewReader(raw)
	format := r.Byte()
	t.Service.Incarnation, t.Version = id.Incarnation(r.Uint()), id.Version(r.Uint())
	if format == releaseFormat {
		t.Release = id.Release(r.Uint())
	}
	r.Raw(macBytes)
	isKnown := format == plainFormat || format == releaseFormat
	return t, err == nil && isKnown && r.Finish() == nil
}

// After reports whether t is later than u in the life of a service's name.
func (t Token) After(u Token) bool {
	if t.Service.Incarnation != u.Service.Incarnation {
		return t.Service.Incarnation > u.Service.Incarnation
	}
	return t.Version > u.Version
}
