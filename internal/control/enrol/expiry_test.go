package enrol_test

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/enrol"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

// expiredAuthority returns one whose certificate ran out yesterday.
func expiredAuthority(t *testing.T) *credentials.Authority {
	dir := t.TempDir()
	cert := *testkit.Must(credentials.OpenAuthority(dir)).Issuer.Certificate()
	cert.NotBefore, cert.NotAfter = time.Now().AddDate(-30, 0, 0), time.Now().AddDate(0, 0, -1)
	keyDir := t.TempDir()
	check(t, pki.WriteSecret(filepath.Join(keyDir, pki.KeyFile), testkit.Must(os.ReadFile(filepath.Join(dir, pki.AuthorityKeyFile)))))
	der := testkit.Must(x509.CreateCertificate(rand.Reader, &cert, &cert, cert.PublicKey, testkit.Must(pki.OpenKey(keyDir))))
	check(t, pki.WriteSecret(filepath.Join(dir, pki.AuthorityFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})))
	return testkit.Must(credentials.LoadAuthority(dir))
}

func TestAClusterOutlivesItsAuthoritysCertificate(t *testing.T) {
	t.Parallel()
	etcd := controltest.NewClusterOf(t, expiredAuthority(t), 2) // of which both are needed
	signer := newSigner(t, etcd, "signer").start(t, etcd)
	meet(t, signer)
	dir := t.TempDir()
	testkit.Must(enrol.Join(t.Context(), invite(etcd, "new", time.Hour, signer.admin), dir, credentials.Settings{}))
	meet(t, signer, newMachine(t, dir).start(t, etcd))
	config := etcd.Authority.ClientConfig([]credentials.Endpoint{{Node: "signer", Address: signer.admin}})
	config.KnowsRevocations = true
	client := admin.NewClient(config)
	defer client.Close()
	testkit.Must(client.List(t.Context()))
}

// certifyFor replaces the certificate in dir with one that has a lifetime.
func certifyFor(t *testing.T, authority *credentials.Authority, dir string, lifetime time.Duration) {
	held := testkit.Must(pki.Load(dir))
	cert := testkit.Must(authority.Issuer.Certify(held.Identity(), &held.Key().PublicKey, lifetime, credentials.ClusterName))
	check(t, testkit.Must(pki.NewCredentials(held.Authority(), cert, held.Key())).Save(dir))
}

func TestAMachineThatReturnsJustInTimeRenews(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		authority, dir := testkit.Must(credentials.OpenAuthority(t.TempDir())), t.TempDir()
		check(t, authority.Issue("a", dir))
		certifyFor(t, authority, dir, enrol.DefaultLifetime)
		time.Sleep(enrol.DefaultLifetime - 5*time.Minute)
		held := testkit.Must(credentials.LoadNode(dir))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		enrol.KeepRenewed(ctx, held, func(context.Context, enrol.Request) (enrol.Grant, error) {
			if err := held.Check(held.Certificate()); err != nil {
				return enrol.Grant{}, err
			}
			return enrol.Grant{Certificate: testkit.Must(authority.Issuer.Certify(held.Identity(), &held.Key().PublicKey, enrol.DefaultLifetime)).Raw}, nil
		}, quiet)
		check(t, held.Check(held.Certificate()))
	})
}

func TestARunningMachineWhoseCertificateHasExpiredSoonTakesANewOne(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		authority, dir := testkit.Must(credentials.OpenAuthority(t.TempDir())), t.TempDir()
		check(t, authority.Issue("a", dir))
		certifyFor(t, authority, dir, enrol.DefaultLifetime)
		time.Sleep(2 * enrol.DefaultLifetime)
		held := testkit.Must(credentials.LoadNode(dir))
		check(t, authority.Issue("a", dir))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		enrol.KeepRenewed(ctx, held, func(context.Context, enrol.Request) (enrol.Grant, error) { return enrol.Grant{}, enrol.ErrNoSigner }, quiet)
		check(t, held.Check(held.Certificate()))
	})
}

// No invitation can be redeemed then.
func TestANodeThatHasExpiredReturnsWithoutTheCatalogOnceItIsIssuedCredentials(t *testing.T) {
	t.Parallel()
	etcd := controltest.NewCluster(t, 1)
	signer, away := newSigner(t, etcd, "signer").start(t, etcd), newMachine(t, etcd.Issue("away")).start(t, etcd)
	meet(t, signer, away)
	away.stop()
	etcd.Stop(0)
	await(t, "it is missed", func() bool { return !signer.Peers.Alive("away") })
	certifyFor(t, etcd.Authority, away.credentials, -time.Hour)
	check(t, etcd.Authority.Issue("away", away.credentials))
	meet(t, signer, away.start(t, etcd))
}
