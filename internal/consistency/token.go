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
	tokenFormat   = 1
	macBytes      = 16
	maxTokenChars = 64
)

// ErrForged reports a token that the service did not issue, or a damaged one.
var ErrForged = errors.New("the session token was not issued for this service")

// Token stands for all that a client has written to and read from a service.
type Token struct {
	Service id.Service
	Version id.Version
}

// Sign returns the form of t that clients carry, which is safe in a header, a
// cookie or a URL. The service's name is signed but not spelled out.
//
// key must stay the same across a name's incarnations. That lets a node verify
// a token of an incarnation that has ended, or that it has not yet heard of.
func (t Token) Sign(key []byte) string {
	w := make(wire.Writer, 0, maxTokenChars)
	w.Byte(tokenFormat)
	w.Uint(uint64(t.Service.Incarnation))
	w.Uint(uint64(t.Version))

	mac := signerFor(key)
	defer signers.Put(mac)
	mac.Write(w)
	mac.Write([]byte(t.Service.Name))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(w)[:len(w)+macBytes])
}

// signer is an HMAC and its key. Making one takes longer than signing does, and each request needs two.
type signer struct {
	hash.Hash
	key []byte
}

var signers sync.Pool

func signerFor(key []byte) *signer {
	if s, ok := signers.Get().(*signer); ok && hmac.Equal(s.key, key) {
		s.Reset()
		return s
	}
	return &signer{hmac.New(sha256.New, key), bytes.Clone(key)}
}

// Verify reverses [Token.Sign] for any incarnation of the named service. Its
// only error is [ErrForged].
func Verify(key []byte, service, text string) (Token, error) {
	if len(text) > maxTokenChars {
		return Token{}, ErrForged
	}
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return Token{}, ErrForged
	}
	r := wire.NewReader(raw)
	r.Byte()
	t := Token{
		Service: id.Service{Name: service, Incarnation: id.Incarnation(r.Uint())},
		Version: id.Version(r.Uint()),
	}
	// Comparing the whole text covers the format byte and the length, and
	// leaves each token exactly one spelling.
	if !hmac.Equal([]byte(t.Sign(key)), []byte(text)) {
		return Token{}, ErrForged
	}
	return t, nil
}

// Claimed returns the incarnation that a token names, whoever made it.
func Claimed(text string) (incarnation id.Incarnation, wellFormed bool) {
	if len(text) > maxTokenChars {
		return 0, false
	}
	raw, err := base64.RawURLEncoding.DecodeString(text)
	r := wire.NewReader(raw)
	format, incarnation := r.Byte(), id.Incarnation(r.Uint())
	r.Uint()
	r.Raw(macBytes)
	return incarnation, err == nil && format == tokenFormat && r.Finish() == nil
}

// After reports whether t is later than u in the life of a service's name.
func (t Token) After(u Token) bool {
	if t.Service.Incarnation != u.Service.Incarnation {
		return t.Service.Incarnation > u.Service.Incarnation
	}
	return t.Version > u.Version
}
