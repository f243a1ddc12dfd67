package rig

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"time"

	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/devcluster"
	"github.com/driftwell/driftwell/internal/testkit"
)

// ServeHTTPS restarts a node with a certificate for some hosts. It returns the address, and the certificate's file.
func (c *Cluster) ServeHTTPS(node string, hosts ...string) (address, rootsFile string) {
	c.T.Helper()
	key := testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	cert := &x509.Certificate{
		Subject: pkix.Name{CommonName: hosts[0]}, DNSNames: hosts, IsCA: true, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0),
	}
	dir, signed := c.T.TempDir(), testkit.Must(x509.CreateCertificate(rand.Reader, cert, cert, key.Public(), key))
	for name, block := range map[string]*pem.Block{
		"own.crt": {Type: "CERTIFICATE", Bytes: signed},
		"own.key": {Type: "PRIVATE KEY", Bytes: testkit.Must(x509.MarshalPKCS8PrivateKey(key))},
	} {
		c.Must(os.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(block), 0o600))
	}
	address = controltest.FreeAddr(c.T)
	c.Must(c.Stop(c.T.Context(), node))
	flags := []string{"--https", address, "--https-certificates", dir}
	c.Must(c.StartWith(c.T.Context(), node, devcluster.Extra{Flags: flags}))
	c.Run("nodes", "--wait")
	return address, filepath.Join(dir, "own.crt")
}
