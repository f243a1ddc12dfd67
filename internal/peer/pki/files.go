package pki

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// The PEM files in a directory of credentials, or of an authority.
const (
	AuthorityFile    = "ca.pem"
	AuthorityKeyFile = "ca-key.pem" // only in the authority's directory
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

// Save writes the credentials to dir, which is created if need be.
func (c *Credentials) Save(dir string) error {
	err := savePair(dir, CertFile, KeyFile, c.cert, c.key)
	if err == nil {
		err = savePEM(filepath.Join(dir, AuthorityFile), "CERTIFICATE", c.authority.Raw)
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
	if err := cert.CheckSignatureFrom(authority); err != nil {
		return nil, fmt.Errorf("load credentials: %s in %s was not issued by its %s: %w", CertFile, dir, AuthorityFile, err)
	}
	return &Credentials{authority: authority, cert: cert, key: key}, nil
}

func savePair(dir, certFile, keyFile string, cert *x509.Certificate, key *ecdsa.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := savePEM(filepath.Join(dir, keyFile), "PRIVATE KEY", der); err != nil {
		return err
	}
	return savePEM(filepath.Join(dir, certFile), "CERTIFICATE", cert.Raw)
}

// savePEM syncs, because a node cannot start without these files.
func savePEM(path, kind string, der []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: kind, Bytes: der}), file.Sync(), file.Close())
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
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM block", path)
	}
	return x509.ParseCertificate(block.Bytes)
}
