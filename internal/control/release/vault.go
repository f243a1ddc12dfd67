package release

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/driftwell/driftwell/internal/id"
)

// The bounds keep a container's environment within what the kernel accepts.
const (
	MaxSecrets     = 64
	MaxSecretBytes = 16 << 10
)

const keyBytes = 32

var variableName = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]{0,127}$`)

// CheckSecret returns why a value cannot be a secret of that name. The error shows
// no value, nor a malformed name, which a mistake may have made of a value.
func CheckSecret(name, value string) error {
	switch {
	case !variableName.MatchString(name):
		return errors.New("a secret's name must be letters, digits and underscores, and not begin with a digit")
	case value == "":
		return fmt.Errorf("the secret %s is empty", name)
	case len(value) > MaxSecretBytes:
		return fmt.Errorf("the secret %s is longer than %d bytes", name, MaxSecretBytes)
	case strings.ContainsRune(value, 0) || !utf8.ValidString(value):
		return fmt.Errorf("the secret %s is not text; encode it, with base64 say", name)
	}
	return nil
}

// Vault seals secrets with AES-256-GCM under the cluster's key. A sealed value
// opens only for the service and the name that it was sealed for.
//
// The nonce is a keyed hash of all three, so sealing a value again gives the same
// bytes, and a deploy that repeats a secret is seen to change nothing.
type Vault struct {
	aead     cipher.AEAD
	nonceKey []byte
}

// NewVault takes the key that all of a cluster's nodes share.
func NewVault(clusterKey []byte) (*Vault, error) {
	if len(clusterKey) < keyBytes {
		return nil, errors.New("the cluster's key for secrets is too short")
	}
	keys, err := hkdf.Key(sha256.New, clusterKey, nil, "driftwell secrets", 2*keyBytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(keys[:keyBytes])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	return &Vault{aead: aead, nonceKey: keys[keyBytes:]}, err
}

// label is the same for a service and its instances.
func label(service, name string) []byte { return []byte(id.ParentOf(service) + "\x00" + name + "\x00") }

// Seal checks and encrypts a service's secrets.
func (v *Vault) Seal(service string, secrets map[string]string) (map[string][]byte, error) {
	if len(secrets) > MaxSecrets {
		return nil, fmt.Errorf("a service may have %d secrets", MaxSecrets)
	}
	sealed := make(map[string][]byte, len(secrets))
	for name, value := range secrets {
		if err := CheckSecret(name, value); err != nil {
			return nil, err
		}
		mac := hmac.New(sha256.New, v.nonceKey)
		mac.Write(append(label(service, name), value...))
		nonce := mac.Sum(nil)[:v.aead.NonceSize()]
		sealed[name] = v.aead.Seal(nonce, nonce, []byte(value), label(service, name))
	}
	return sealed, nil
}

// Open reverses [Vault.Seal].
func (v *Vault) Open(service string, sealed map[string][]byte) (map[string]string, error) {
	secrets := make(map[string]string, len(sealed))
	for name, box := range sealed {
		var value []byte
		err := errors.New("it is cut short")
		if n := v.aead.NonceSize(); len(box) >= n {
			value, err = v.aead.Open(nil, box[:n], box[n:], label(service, name))
		}
		if err != nil {
			return nil, fmt.Errorf("the secret %s cannot be decrypted (does this node have the cluster's secrets.key?): %w", name, err)
		}
		secrets[name] = string(value)
	}
	return secrets, nil
}
