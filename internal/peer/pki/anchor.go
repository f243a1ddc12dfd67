package pki

import (
	"crypto/rand"
	"crypto/x509"
	"time"
)

// An authority is trusted because its certificate is on the disk, and cannot be changed in a running cluster. If its
// date counted, every connection would fail on one day. So only the dates of the certificates that it issues do.

// endOfTime is the date that stands for none (RFC 5280, section 4.1.2.5).
var endOfTime = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// Roots returns a pool that trusts an authority for ever.
func Roots(authority *x509.Certificate) *x509.CertPool {
	lasting, pool := *authority, x509.NewCertPool()
	lasting.NotAfter = endOfTime
	pool.AddCert(&lasting)
	return pool
}

// SaveRoots is [Roots] for a library that takes only a file. Nobody checks a root's signature, so any key will do for that.
func SaveRoots(path string, authority *x509.Certificate) error {
	key, err := NewKey()
	if err != nil {
		return err
	}
	lasting := *authority
	lasting.NotAfter, lasting.PublicKey = endOfTime, nil
	der, err := x509.CreateCertificate(rand.Reader, &lasting, &lasting, authority.PublicKey, key)
	if err != nil {
		return err
	}
	return savePEM(path, "CERTIFICATE", der)
}
