package archive

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"strings"

	"filippo.io/age"
	"golang.org/x/crypto/chacha20poly1305"
)

const keyPrefix = "driftwell-archive-key-"

// Key encrypts all of a cluster's archives.
type Key [chacha20poly1305.KeySize]byte

// DeriveKey returns the key of the cluster that has the given key for secrets. It does not give that one away.
func DeriveKey(secretsKey []byte) Key {
	derived, _ := hkdf.Key(sha256.New, secretsKey, nil, "driftwell archive", len(Key{})) // the length is valid
	return Key(derived)
}

// ParseKey reverses [Key.Text].
func ParseKey(text string) (Key, error) {
	digits, prefixed := strings.CutPrefix(strings.TrimSpace(text), keyPrefix)
	key, err := hex.DecodeString(digits)
	if !prefixed || err != nil || len(key) != len(Key{}) {
		return Key{}, errors.New("that is not a key as `driftwell archive key` prints it")
	}
	return Key(key), nil
}

// Text returns the key for an operator to keep.
func (k Key) Text() string { return keyPrefix + hex.EncodeToString(k[:]) }

// ID names the key, and is no secret.
func (k Key) ID() string {
	sum := sha256.Sum256(k[:])
	return hex.EncodeToString(sum[:8])
}

// lock is the age recipient and identity of one object. Unlike a public key, it also shows who wrote the object, and
// under which name.
type lock struct {
	key  Key
	name string
}

const stanzaType = "driftwell-archive-1"

func (l lock) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	aead, _ := chacha20poly1305.NewX(l.key[:]) // the length is valid
	nonce := make([]byte, aead.NonceSize())
	_, _ = rand.Read(nonce) // it never fails
	return []*age.Stanza{{Type: stanzaType, Body: aead.Seal(nonce, nonce, fileKey, []byte(l.name))}}, nil
}

func (l lock) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	aead, _ := chacha20poly1305.NewX(l.key[:])
	if len(stanzas) != 1 || stanzas[0].Type != stanzaType || len(stanzas[0].Body) < aead.NonceSize() {
		return nil, errors.New("it is not of a format that this version of Driftwell can read")
	}
	nonce, sealed := stanzas[0].Body[:aead.NonceSize()], stanzas[0].Body[aead.NonceSize():]
	return aead.Open(nil, nonce, sealed, []byte(l.name))
}
