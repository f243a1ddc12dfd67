// Outside stands in for the internet on the network of test/kernels/machines.
//
//	outside DIR ADDRESS NAMESERVER
//
// It runs an ACME authority at https://ADDRESS/dir, which asks NAMESERVER about every host, and an S3 store with the
// bucket "archive". In DIR it leaves acme.pem, which verifies the authority's server, sites.pem, which verifies what
// the authority issues, and s3.env, which leads to the store.
package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/acmeca"
)

const lifetime = 90 * 24 * time.Hour

// process owns the authority for as long as it runs. It is the directory.
type process string

func (process) Fatal(args ...any) { log.Fatal(args...) }
func (process) Cleanup(func())    {}
func (p process) TempDir() string { return string(p) }

func (p process) write(name string, content []byte) {
	if err := os.WriteFile(filepath.Join(string(p), name), content, 0o600); err != nil {
		log.Fatal(err)
	}
}

func (p process) writeCertificate(name string, der []byte) {
	p.write(name, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: outside DIR ADDRESS NAMESERVER")
	}
	dir, address, nameServer := process(os.Args[1]), os.Args[2], os.Args[3]
	dir.write("pid", fmt.Appendln(nil, os.Getpid()))

	store := s3mem.New()
	if err := store.CreateBucket("archive"); err != nil {
		log.Fatal(err)
	}
	go func() { log.Fatal(http.ListenAndServe(address+":9000", gofakes3.New(store).Server())) }()
	dir.write("s3.env", fmt.Appendf(nil, "AWS_ENDPOINT_URL=http://%s:9000\nAWS_REGION=us-east-1\n"+
		"AWS_ACCESS_KEY_ID=test\nAWS_SECRET_ACCESS_KEY=%s\n", address, rand.Text()))

	config := acmeca.Config{HTTPPort: 80, HTTPSPort: 443, NameServer: nameServer + ":53", Lifetime: lifetime}
	authority := acmeca.Start(dir, config)
	key := testkit.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(address)}, NotAfter: time.Now().Add(lifetime)}
	own := testkit.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	dir.writeCertificate("acme.pem", own)
	dir.writeCertificate("sites.pem", authority.Root.Raw)
	security := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{own}, PrivateKey: key}}}
	log.Fatal(http.Serve(testkit.Must(tls.Listen("tcp", address+":443", security)), authority.Handler))
}
