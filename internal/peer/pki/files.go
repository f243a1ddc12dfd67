package pki

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/driftwell/driftwell/internal/disk"
)

// The PEM files in a directory of credentials, or of an authority.
const (
	AuthorityFile    = "ca.pem"
	AuthorityKeyFile = "ca-key.pem" // only the operator and signers have it
	CertFile         = "cert.pem"
	KeyFile          = "key.pem"
)

// Save writes the authority to dir, which is created if need be.
func (a *Authority) Save(dir string) error {
	if err := savePair(dir, AuthorityFile, AuthorityKeyFile, a.cert, a.key); err != nil {
		return fmt.Errorf("save authority: %w", err)
	}
	return nil
}

// LoadAuthority reverses [Authority.Save].
func LoadAuthority(dir string) (*Authority, error) {
	cert, key, err := loadPair(dir, AuthorityFile, AuthorityKeyFile)
	if err != nil {
		return nil, fmt.Errorf("load authority: %w", err)
	}
	return &Authority{cert: cert, key: key}, nil
}

// Save writes the credentials to dir, which is created if need be. Over earlier
// ones with the same key it is atomic, so other processes may be reading them.
func (c *Credentials) Save(dir string) error {
	own := c.own.Load()
	err := savePEM(filepath.Join(dir, AuthorityFile), "CERTIFICATE", c.authority.Raw)
	if err == nil {
		err = savePair(dir, CertFile, KeyFile, own.cert, own.key)
	}
	if err != nil {
		return fmt.Errorf("save credentials: %w", err)
	}
	return nil
}

// Load reverses [Credentials.Save].
func Load(dir string) (*Credentials, error) {
	cert, key, err := loadPair(dir, CertFile, KeyFile)
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	authority, err := loadCertificate(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	loaded, err := NewCredentials(authority, cert, key)
	if err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", dir, err)
	}
	return loaded, nil
}

// OpenKey returns the key in dir, and first makes one if there is none.
func OpenKey(dir string) (*ecdsa.PrivateKey, error) {
	path := filepath.Join(dir, KeyFile)
	der, err := loadPEM(path)
	if errors.Is(err, fs.ErrNotExist) {
		key, err := NewKey()
		if err != nil {
			return nil, err
		}
		return key, saveKey(path, key)
	} else if err != nil {
		return nil, err
	}
	parsed, _ := x509.ParsePKCS8PrivateKey(der) // nil if it is no key at all
	key, ok := parsed.(*ecdsa.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s is not an ECDSA key", path)
	}
	return key, nil
}

func savePair(dir, certFile, keyFile string, cert *x509.Certificate, key *ecdsa.PrivateKey) error {
	if err := saveKey(filepath.Join(dir, keyFile), key); err != nil {
		return err
	}
	return savePEM(filepath.Join(dir, certFile), "CERTIFICATE", cert.Raw)
}

func saveKey(path string, key *ecdsa.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return savePEM(path, "PRIVATE KEY", der)
}

func savePEM(path, kind string, der []byte) error {
	return WriteSecret(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

// WriteSecret replaces a file, atomically and durably, with one that only its
// owner can read.
func WriteSecret(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return disk.Replace(path, func(file *os.File) error { _, err := file.Write(data); return err })
}

func loadPair(dir, certFile, keyFile string) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, certFile), filepath.Join(dir, keyFile))
	if err != nil {
		return nil, nil, err
	}
	key, ok := pair.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return nil, nil, fmt.Errorf("%s is not an ECDSA key", filepath.Join(dir, keyFile))
	}
	return pair.Leaf, key, nil
}

func loadCertificate(path string) (*x509.Certificate, error) {
	der, err := loadPEM(path)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

func loadPEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM block", path)
	}
	return block.Bytes, nil
}
