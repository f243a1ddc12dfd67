package enrol_test

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/enrol"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnInvitationAdmitsOneMachine(t *testing.T) {
	t.Parallel()
	etcd := controltest.NewCluster(t, 1)
	signer, plain := newSigner(t, etcd, "signer").start(t, etcd), newMachine(t, etcd.Issue("plain")).start(t, etcd)
	meet(t, signer, plain)

	token, dir := invite(etcd, "oslo-1", time.Hour, controltest.FreeAddr(t), plain.admin), t.TempDir()
	for range 2 { // the first answer may be lost
		testkit.Must(enrol.Join(t.Context(), token, dir, credentials.Settings{}))
	}
	settings := testkit.Must(credentials.LoadSettings(dir))
	if settings.Site != "oslo" || settings.Domain != "apps.example" || settings.Advertise == "" || !slices.Equal(settings.Catalog, []string{etcd.Members[0].Listen}) {
		t.Errorf("the machine learned %+v", settings)
	}
	joined := newMachine(t, dir).start(t, etcd)
	meet(t, signer, plain, joined)
	if held := joined.Credentials; held.Signer != nil || !reflect.DeepEqual(testkit.Must(held.Shared()), testkit.Must(plain.Credentials.Shared())) {
		t.Errorf("it was given the authority's key (%t), or not what all nodes share", held.Signer != nil)
	}

	renamed, prolonged := invite(etcd, "a", time.Hour, plain.admin), invite(etcd, "b", -time.Second, plain.admin)
	renamed.Node, prolonged.ExpiresAt = "signer", prolonged.ExpiresAt+3600
	foreign := testkit.Must(enrol.Invite(testkit.Must(pki.NewAuthority()), "c", "oslo", time.Now().Add(time.Hour), []string{plain.admin}))
	forged := foreign
	forged.Fingerprint = token.Fingerprint
	testkit.Must(signer.Revoke(t.Context(), testkit.Must(etcd.Authority.Issuer.Revoke("gone"))))
	for _, test := range []struct {
		token enrol.Token
		want  string
	}{
		{token, "another machine has used the token"},
		{invite(etcd, "d", -time.Second, plain.admin), "the token expired"},
		{invite(etcd, "gone", time.Hour, plain.admin), "gone has been revoked"},
		{renamed, "not made by this cluster's authority"},
		{prolonged, "not made by this cluster's authority"},
		{forged, "not made by this cluster's authority"},
		{foreign, "not of the cluster that the token is for"},
	} {
		dir := t.TempDir()
		if _, err := enrol.Join(t.Context(), test.token, dir, credentials.Settings{}); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("want %q, got %v", test.want, err)
		}
		if _, err := credentials.LoadNode(dir); err == nil {
			t.Errorf("%s: the machine has credentials", test.want)
		}
	}
}

func TestCertificatesRenewWithoutARestartOrTheCatalog(t *testing.T) {
	t.Parallel()
	etcd := controltest.NewCluster(t, 1)
	short := newSigner(t, etcd, "signer")
	short.lifetime = 15 * time.Second
	signer := short.start(t, etcd)
	meet(t, signer)
	dir := t.TempDir()
	testkit.Must(enrol.Join(t.Context(), invite(etcd, "oslo-1", time.Hour, signer.admin), dir, credentials.Settings{}))
	joined := newMachine(t, dir).start(t, etcd)
	_, firstExpiry := joined.Credentials.Term()
	meet(t, signer, joined)
	etcd.Stop(0)

	await(t, "the first certificate has expired", func() bool { return time.Now().After(firstExpiry.Add(time.Second)) })
	check(t, signer.Credentials.Check(testkit.Must(pki.Load(dir)).Certificate()))
	signer.stop()
	meet(t, short.start(t, etcd), joined)
}

func TestACatalogMemberRenewsToo(t *testing.T) {
	t.Parallel()
	etcd := controltest.NewCluster(t, 1)
	meet(t, newSigner(t, etcd, "signer").start(t, etcd))
	member := etcd.Members[0].Credentials
	etcd.Stop(0)
	brief := testkit.Must(etcd.Authority.Issuer.Certify(member.Identity(), &member.Key().PublicKey, 20*time.Second, credentials.ClusterName))
	check(t, testkit.Must(pki.NewCredentials(member.Authority(), brief, member.Key())).Save(member.Dir))
	etcd.Start(0)
	await(t, "it has a new certificate", func() bool { return time.Until(testkit.Must(pki.Load(member.Dir)).Certificate().NotAfter) > time.Hour })
}

func TestWhoMayNotRenew(t *testing.T) {
	t.Parallel()
	etcd := controltest.NewCluster(t, 1)
	signer := newSigner(t, etcd, "signer").start(t, etcd)
	meet(t, signer)
	testkit.Must(signer.Revoke(t.Context(), testkit.Must(etcd.Authority.Issuer.Revoke("thief"))))
	key := testkit.Must(pki.NewKey())
	renew := func(authority *pki.Authority, name string, lifetime time.Duration, shown *ecdsa.PrivateKey) error {
		cert := testkit.Must(authority.Certify(pki.Identity{Role: pki.Node, Name: name}, &key.PublicKey, lifetime))
		csr := testkit.Must(x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), shown))
		grant, err := signer.Enrol(t.Context(), enrol.Request{Certificate: cert.Raw, CSR: csr})
		if grant.Shared != nil {
			t.Error("a renewal gave away the cluster's secrets")
		}
		return err
	}
	check(t, renew(etcd.Authority.Issuer, "a", time.Hour, key))
	for who, err := range map[string]error{
		"the revoked":             renew(etcd.Authority.Issuer, "thief", time.Hour, key),
		"the expired":             renew(etcd.Authority.Issuer, "a", -time.Hour, key),
		"one who lacks the key":   renew(etcd.Authority.Issuer, "a", time.Hour, testkit.Must(pki.NewKey())),
		"another cluster's nodes": renew(testkit.Must(pki.NewAuthority()), "a", time.Hour, key),
	} {
		if !errors.Is(err, enrol.ErrRefused) {
			t.Errorf("%s: %v", who, err)
		}
	}
}

func TestARevocationReachesAllWithTheCatalogDown(t *testing.T) {
	t.Parallel()
	etcd := controltest.NewCluster(t, 1)
	start := func(name id.Node) *node { return newMachine(t, etcd.Issue(name)).start(t, etcd) }
	a, away, thief := start("a"), start("away"), start("thief")
	meet(t, a, away, thief)
	etcd.Stop(0)
	away.stop()
	await(t, "a misses both", func() bool { return !a.Peers.Alive("away") && !a.Catalog.Connected() })

	if _, err := a.Revoke(t.Context(), testkit.Must(testkit.Must(pki.NewAuthority()).Revoke("away"))); err == nil {
		t.Error("a forged revocation was taken")
	}
	reach := testkit.Must(a.Revoke(t.Context(), testkit.Must(etcd.Authority.Issuer.Revoke("thief"))))
	if reach.Catalog || !slices.Equal(reach.Untold, []id.Node{"away"}) {
		t.Errorf("it reached %+v", reach)
	}
	await(t, "their connections close", func() bool { return !thief.Peers.Alive("a") && !a.Peers.Alive("thief") })

	refuses := func(n *node) bool {
		_, listed := n.Catalog.Node("thief")
		return !listed && n.Credentials.Refuses("thief") != nil
	}
	a.stop()
	if a = a.start(t, etcd); !refuses(a) {
		t.Error("a restart forgot the revocation")
	}
	away = away.start(t, etcd)
	await(t, "the node that was away hears of it", func() bool { return refuses(away) && !thief.Peers.Alive("away") })

	etcd.Start(0)
	await(t, "the catalog is back", a.Catalog.Connected)
	check(t, a.Catalog.PublishRevocations(t.Context()))
	a.stop()
	away.stop()
	newcomer := start("newcomer")
	await(t, "a newcomer reads it in the catalog", func() bool { return refuses(newcomer) })
	await(t, "the catalog drops the thief", func() bool { return !thief.Catalog.Connected() })
}

func FuzzParseToken(f *testing.F) {
	f.Add(testkit.Must(enrol.Invite(testkit.Must(pki.NewAuthority()), "a", "oslo", time.Now(), []string{"10.0.0.1:7401", "[::1]:1"})).String())
	f.Fuzz(func(t *testing.T, text string) {
		token, err := enrol.ParseToken(text)
		if err != nil {
			return
		}
		if again, err := enrol.ParseToken(token.String()); err != nil || !reflect.DeepEqual(again, token) {
			t.Errorf("%+v came back as %+v, %v", token, again, err)
		}
		if _, err := enrol.ParseToken(token.String()[:len(token.String())-4]); err == nil {
			t.Error("a token that was cut short was taken")
		}
	})
}
