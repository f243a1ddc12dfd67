package certs_test

import (
	"crypto/rand"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/gateway/certs"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/acmeca"
)

func TestTheWildcardIsRenewedWithoutAHandshake(t *testing.T) {
	t.Parallel()
	awaitRenewedWildcard(t, 3*time.Second, 0)
}

func TestAWildcardIsRenewedEarlyIfItsAuthorityAdvisesThat(t *testing.T) {
	t.Parallel()
	awaitRenewedWildcard(t, 90*24*time.Hour, 1)
}

func awaitRenewedWildcard(t *testing.T, lifetime time.Duration, revoked int64) {
	store := catalog.Open(controltest.NewCluster(t, 1).Config(catalog.Node{Name: "a", Site: "a"}))
	testkit.Run(t, store.Run)
	nameServer, unused := listen(t), listen(t).Addr().(*net.TCPAddr)
	authority := acmeca.Start(t, acmeca.Config{NameServer: nameServer.Addr().String(), Lifetime: lifetime})
	authority.Revoked.Store(revoked)
	source := testkit.Must(certs.Open(certs.Config{Logger: quiet, ACME: &certs.ACME{
		Directory: authority.Directory, Roots: authority.ServerRoots, Store: store, HTTP: unused, HTTPS: unused,
		Domain: strings.ToLower(rand.Text()) + ".example", IsNameServer: true,
	}}))
	answer := func(w dns.ResponseWriter, query *dns.Msg) {
		reply, question := new(dns.Msg).SetReply(query), query.Question[0]
		if question.Qtype == dns.TypeTXT {
			reply.Answer = []dns.RR{testkit.Must(dns.NewRR(question.Name + ` TXT "` + source.DNSChallenge() + `"`))}
		}
		_ = w.WriteMsg(reply)
	}
	go func() { _ = dns.ActivateAndServe(nameServer, nil, dns.HandlerFunc(answer)) }()
	testkit.Run(t, source.Run)
	await(t, "it is issued and renewed", func() bool { return authority.Issued.Load() >= 2 })
}

func TestAnOwnCertificateThatIsNotYetValidDoesNotDisplaceTheWildcard(t *testing.T) {
	t.Parallel()
	store := catalog.Open(controltest.NewCluster(t, 1).Config(catalog.Node{Name: "a", Site: "a"}))
	testkit.Run(t, store.Run)
	await(t, "the catalog answers", store.Connected)
	secure, domain, dir := listen(t), strings.ToLower(rand.Text())+".example", t.TempDir()
	writeDated(t, dir+"/next", "*."+domain, 48, 2000)
	current := storeCertificate(t, store, "*."+domain, testkit.Must(pki.NewKey()), 90*24*time.Hour)
	config := certs.Config{Dir: dir, Logger: quiet, Hosts: func(string) error { return nil }, ACME: &certs.ACME{
		Directory: unreachable, Store: store, Domain: domain,
		HTTP: listen(t).Addr().(*net.TCPAddr), HTTPS: secure.Addr().(*net.TCPAddr),
	}}
	shown := serve(t, testkit.Must(certs.Open(config)), secure)
	await(t, "the current wildcard is shown", func() bool { return current.Equal(shown("shop." + domain)) })
}
