package admin_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

// asTenant creates a tenant, and returns the fixture with its client.
func (f fixture) asTenant(name id.Tenant, terms tenant.Terms) (fixture, admin.IssuedToken) {
	_, err := f.client.CreateTenant(f.t.Context(), name, terms)
	check(f.t, err)
	token, config, err := f.client.CreateToken(f.t.Context(), name, admin.TokenRequest{})
	check(f.t, err)
	if len(config.Endpoints) == 1 {
		config.Trusted = []id.Node{config.Endpoints[0].Node}
	}
	f.client = admin.NewClient(config)
	f.t.Cleanup(f.client.Close)
	return f, token
}

func (f fixture) deployNamed(name, more string) error {
	request := admin.Deployment{Spec: strings.Replace(shop, "shop", name, 1) + more, ImageDigest: digest}
	image := io.NewSectionReader(strings.NewReader(packed), 0, int64(len(packed)))
	_, err := f.client.Deploy(f.t.Context(), name, request, image, nil, func(operator.Progress) {})
	return err
}

// call makes a request of a route at one node, about the service shop and the tenant alice.
func (f fixture) call(node int, token, pattern string) (status int, body string) {
	method, path, ok := strings.Cut(pattern, " ")
	if !ok {
		method, path = "GET", pattern
	}
	path = strings.NewReplacer("{name}", "shop", "{tenant}", "alice", "{", "", "}", "").Replace(path)
	request, err := http.NewRequestWithContext(f.t.Context(), method, "https://"+f.Config.Endpoints[node].Address+path+"?limit=100", nil)
	check(f.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: f.Config.TLS(), DisableKeepAlives: true}}).Do(request)
	check(f.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(f.t, err)
	return response.StatusCode, string(text)
}

// It goes through the server's own table, so it covers routes that are yet to be written.
func TestNoRouteGivesAwayAnotherTenant(t *testing.T) {
	f := start(t)
	alice, _ := f.asTenant("alice", tenant.DefaultTerms())
	mallory, token := f.asTenant("mallory", tenant.DefaultTerms())
	alice.mustDeploy("")
	check(t, mallory.deployNamed("stall", ""))
	sizes := prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "size"}, []string{"service"})
	f.Metrics.MustRegister(sizes, prometheus.NewGauge(prometheus.GaugeOpts{Name: "all_shops"}))
	sizes.WithLabelValues("shop").Set(1)
	sizes.WithLabelValues("stall").Set(1)

	operator, owner, ofTenant, all := admin.RoutesFor()
	for want, patterns := range map[int][]string{http.StatusForbidden: slices.Concat(operator, ofTenant), http.StatusNotFound: owner} {
		for _, pattern := range patterns {
			if got, body := f.call(0, token.Secret, pattern); got != want {
				t.Errorf("%s answered %d %s", pattern, got, body)
			}
		}
	}
	for _, pattern := range all {
		if _, body := f.call(0, token.Secret, pattern); strings.Contains(pattern, "{") || strings.Contains(body, "shop") || strings.Contains(body, "alice") {
			t.Errorf("%s answered %s", pattern, body)
		}
	}
	for _, pattern := range []string{"GET /v1/services", "GET /v1/events", "GET /metrics"} {
		_, own := f.call(0, token.Secret, pattern)
		if _, whole := f.call(0, f.Config.Token, pattern); !strings.Contains(own, "stall") || !strings.Contains(whole, "shop") {
			t.Errorf("%s shows its tenant %s, and the operator %s", pattern, own, whole)
		}
	}
}

func TestANameStaysWithItsTenant(t *testing.T) {
	f := start(t)
	alice, _ := f.asTenant("alice", tenant.DefaultTerms())
	mallory, _ := f.asTenant("mallory", tenant.DefaultTerms())
	alice.mustDeploy("")
	wantError(t, mallory.deployNamed("shop", ""), admin.Conflict, "another tenant")
	wantError(t, f.client.DeleteTenant(t.Context(), "alice"), admin.Conflict, "still has 1 services")
	check(t, alice.client.Delete(t.Context(), "shop", false))
	wantError(t, mallory.deployNamed("shop", ""), admin.Conflict, "another tenant")
	for _, host := range []string{"shop", "shop.localhost", "unused.localhost"} {
		wantError(t, mallory.deployNamed("stall", "hosts: ["+host+"]"), admin.Forbidden, "names of services")
	}
	_, err := mallory.client.Deploy(t.Context(), "shop", admin.Deployment{Spec: shop, Tenant: "alice"}, io.NewSectionReader(nil, 0, 0), nil, nil)
	wantError(t, err, admin.Forbidden, "speaks only for")
	alice.mustDeploy("")
}

func TestTermsBindDeploysThatRace(t *testing.T) {
	f, terms := start(t), tenant.DefaultTerms()
	terms.Services = 2
	alice, _ := f.asTenant("alice", terms)
	alice.mustDeploy("")
	if record, _ := f.Nodes["a"].Catalog.Service("shop"); record.Spec.Resources != terms.Resources {
		t.Errorf("a silent spec got %+v", record.Spec.Resources)
	}
	wantError(t, alice.deployNamed("big", "resources: {cpus: 3}\ncopies: 6"), admin.Forbidden, "resources.cpus is at most 2, copies is at most 5")
	var racing sync.WaitGroup
	for i := range 6 {
		racing.Go(func() { _ = alice.deployNamed(fmt.Sprint("racer", i), "") }) // all may lose
	}
	racing.Wait()
	if listed, err := alice.client.List(t.Context()); err != nil || len(listed) > terms.Services {
		t.Errorf("it has %+v, %v", listed, err)
	}
}

func TestATokenEndsAtEveryNodeAndEndsItsCalls(t *testing.T) {
	f := start(t)
	alice, token := f.asTenant("alice", tenant.DefaultTerms())
	expired, _, err := f.client.CreateToken(t.Context(), "alice", admin.TokenRequest{Lifetime: time.Nanosecond})
	check(t, err)
	if record, _ := f.Nodes["a"].Catalog.Tenant("alice"); strings.Contains(fmt.Sprintf("%v %s", record, record.Tokens[0].Hash), token.Secret) {
		t.Error("the catalog holds the secret")
	}
	running := alice.stallDeploy(t.Context())
	f.Nodes["d"].LoseCatalog()
	check(t, f.client.RevokeToken(t.Context(), "alice", token.ID))
	for node := range f.Config.Endpoints {
		for _, secret := range []string{token.Secret, expired.Secret, "dwt_alice_", "dwt__"} {
			if got, _ := f.call(node, secret, "GET /v1/services"); got != http.StatusUnauthorized {
				t.Errorf("node %d answered %d", node, got)
			}
		}
	}
	if err := <-running; err == nil {
		t.Error("a deploy outlived its token")
	}
}

func TestARevocationReachesANodeThatOnlyOthersCanTell(t *testing.T) {
	f := start(t)
	_, token := f.asTenant("alice", tenant.DefaultTerms())
	f.Nodes["d"].LoseCatalog()
	f.Network.Cut("a", "d")
	f.Network.Cut("d", "a")
	f.Network.Await("a", "d", false)
	f.Config.Endpoints = f.Config.Endpoints[:1]
	atA := admin.NewClient(f.Config)
	defer atA.Close()
	check(t, atA.RevokeToken(t.Context(), "alice", token.ID))
	if record, _ := f.Nodes["d"].Catalog.Tenant("alice"); !record.Exists || len(record.Tokens) > 0 {
		t.Errorf("d has %+v", record)
	}
}

// revokeBehindTheCatalog leaves the cluster as a restore does, if only the first node remembers the revocation and it cannot reach the catalog.
func (f fixture) revokeBehindTheCatalog() (secret string) {
	_, token := f.asTenant("alice", tenant.DefaultTerms())
	f.revokeAt("a")
	return token.Secret
}

func (f fixture) revokeAt(node id.Node) {
	f.Nodes[node].LoseCatalog()
	before, _ := f.Nodes[node].Catalog.Tenant("alice")
	after := before
	after.Tokens = nil
	check(f.t, f.Nodes[node].Catalog.LearnTenant(after.Succeeding(before)))
}

// wantUnknownAtB checks that b does not know a token. A node that learns of a revocation which the catalog lacks
// seals that. If it has done so already, it gives the bare [catalog.ErrSealed], as it does only to unknown tokens.
func (f fixture) wantUnknownAtB(token string) {
	f.t.Helper()
	status, body := f.call(1, token, "GET /v1/services")
	isSealed := status == http.StatusServiceUnavailable && strings.Contains(body, catalog.ErrSealed.Error())
	if status != http.StatusUnauthorized && !isSealed {
		f.t.Errorf("a revoked token got %d %s", status, body)
	}
	if record, _ := f.Nodes["b"].Catalog.Tenant("alice"); !record.Exists || len(record.Tokens) > 0 {
		f.t.Errorf("b has not learnt of the revocation, and has %+v", record)
	}
}

func TestANodeAsksItsPeersBeforeItBelievesARestoredCatalog(t *testing.T) {
	f := startSteady(t)
	f.wantUnknownAtB(f.revokeBehindTheCatalog())
}

func TestANodeAsksItsPeersAgainOnceItHasBeenWithoutTheCatalog(t *testing.T) {
	f := startSteady(t)
	_, token := f.asTenant("alice", tenant.DefaultTerms())
	if got, _ := f.call(1, token.Secret, "GET /v1/services"); got != http.StatusOK {
		t.Fatalf("a valid token got %d", got)
	}
	asked := f.Nodes["b"].Catalog
	f.Etcd.Stop(0)
	testkit.Await(t, "the catalog is lost", func() bool { return !asked.Connected() })
	f.revokeAt("a")
	f.Etcd.Start(0)
	testkit.Await(t, "the catalog is back", asked.Connected)
	f.wantUnknownAtB(token.Secret)
}

// A revocation succeeds once most nodes have it. Here those are all down, and the catalog has gone back.
func TestATokenStaysRevokedWhileAllWhoKnowThatAreDown(t *testing.T) {
	f := start(t)
	_, token := f.asTenant("alice", tenant.DefaultTerms())
	for _, node := range []id.Node{"a", "c", "d"} {
		f.revokeAt(node)
		f.Nodes[node].Kill()
	}
	if got, _ := f.call(1, token.Secret, "GET /v1/services"); got != http.StatusServiceUnavailable {
		t.Errorf("a revoked token got %d", got)
	}
}

// Only the node for which the catalog waits still has the revocation.
func TestATokenStaysRevokedWhileTheCatalogIsSealed(t *testing.T) {
	f := start(t)
	_, token := f.asTenant("alice", tenant.DefaultTerms())
	f.revokeAt("d")
	f.sealWithout("d")
	if got, _ := f.call(1, token.Secret, "GET /v1/services"); got != http.StatusServiceUnavailable {
		t.Errorf("a revoked token got %d", got)
	}
}

// Most nodes have a revocation that the restored catalog lacks, and all of those lose their disks.
func TestATokenWhoseRevocationEveryDiskHasLostWorksUntilItIsRevokedAgain(t *testing.T) {
	f := start(t)
	_, token := f.asTenant("alice", tenant.DefaultTerms())
	knew := []id.Node{"a", "c", "d"}
	for _, node := range knew {
		f.revokeAt(node)
	}
	for _, node := range knew {
		f.Wipe(t, node)
	}
	for _, node := range knew {
		f.Network.Await("b", node, true)
	}
	if got, _ := f.call(1, token.Secret, "GET /v1/services"); got != http.StatusOK {
		t.Errorf("with no record of its revocation, the token got %d", got)
	}
	atB := f.Config
	atB.Endpoints = atB.Endpoints[1:2]
	client := admin.NewClient(atB)
	defer client.Close()
	check(t, client.RevokeToken(t.Context(), "alice", token.ID))
	if got, _ := f.call(1, token.Secret, "GET /v1/services"); got != http.StatusUnauthorized {
		t.Errorf("a token that was revoked again got %d", got)
	}
}

// Half of the nodes are enough to admit a token, so they are too few to revoke one.
func TestARevocationThatTooFewNodesHaveDoesNotSucceed(t *testing.T) {
	f := start(t)
	_, token := f.asTenant("alice", tenant.DefaultTerms())
	revoke := func() (int, string) { return f.call(0, f.Config.Token, "DELETE /v1/tenants/alice/tokens/"+token.ID) }
	f.Network.Isolate("c")
	f.Network.Isolate("d")
	if got, body := f.call(1, token.Secret, "GET /v1/services"); got != http.StatusOK {
		t.Errorf("a valid token got %d: %s", got, body)
	}
	if got, body := revoke(); got != http.StatusServiceUnavailable {
		t.Errorf("the revocation got %d: %s", got, body)
	}
	if got, _ := f.call(1, token.Secret, "GET /v1/services"); got != http.StatusUnauthorized {
		t.Errorf("a node that was told answered %d", got)
	}
	f.Network.Heal()
	testkit.Await(t, "the revocation succeeds when it is repeated", func() bool { got, _ := revoke(); return got == http.StatusOK })
}

// The node was cut off from everything during the revocation, and has since found only its peers.
func TestANodeWithoutTheCatalogLearnsOfARevocationFromItsPeers(t *testing.T) {
	f := start(t)
	_, token := f.asTenant("alice", tenant.DefaultTerms())
	if got, _ := f.call(1, token.Secret, "GET /v1/services"); got != http.StatusOK {
		t.Fatalf("a valid token got %d", got)
	}
	f.Nodes["b"].LoseCatalog()
	f.revokeAt("a")
	testkit.Await(t, "the token is refused", func() bool {
		got, _ := f.call(1, token.Secret, "GET /v1/services")
		return got == http.StatusUnauthorized
	})
}

// A service answers to NAME.DOMAIN and may claim the hosts under that, so its name is a claim on a host too.
func TestAServicesNameCannotTakeAReservedDomain(t *testing.T) {
	f, terms := start(t), tenant.DefaultTerms()
	terms.Domains = []string{"acme.localhost"}
	acme, _ := f.asTenant("acme", terms)
	check(t, acme.deployNamed("shop", "hosts: [www.acme.localhost]"))

	mallory, _ := f.asTenant("mallory", tenant.DefaultTerms())
	check(t, mallory.deployNamed("stall", ""))
	if err := mallory.deployNamed("acme", ""); err == nil {
		t.Error("mallory now serves acme.localhost, which is reserved for acme, and can set cookies for www.acme.localhost")
	}
}

// The node's clock may be far ahead, and a token that is dropped is gone for good.
func TestANewTokenDropsNoneThatOnlySeemsToHaveExpired(t *testing.T) {
	f := start(t)
	f.asTenant("alice", tenant.DefaultTerms())
	create := func(lifetime time.Duration) {
		_, _, err := f.client.CreateToken(t.Context(), "alice", admin.TokenRequest{Lifetime: lifetime})
		check(t, err)
	}
	create(time.Nanosecond)
	create(time.Nanosecond)
	if tokens := testkit.Must(f.client.Tenant(t.Context(), "alice")).Tokens; len(tokens) != 3 {
		t.Errorf("of three tokens, %d are left", len(tokens))
	}
	for range tenant.MaxTokens - 1 {
		create(0) // the last two need the room
	}
}

func TestTakingAHostThatWasGivenUpSucceedsOnlyOnceAllNodesHaveHeard(t *testing.T) {
	f := start(t)
	mirror := f.Nodes["a"].Catalog
	check(t, f.deployNamed("shop", "hosts: [one.example, two.example]"))
	shop := testkit.Must(mirror.Fetch(t.Context(), "shop"))
	shop.Release, shop.Spec.Hosts = shop.Release+1, nil
	check(t, mirror.PublishRelease(t.Context(), shop.ID, shop.Publication))
	check(t, f.deployNamed("first", "hosts: [one.example]"))

	f.Nodes["d"].Kill()
	f.Network.Await("a", "d", false)
	check(t, f.deployNamed("other", "hosts: [new.example]"))
	if err := f.deployNamed("second", "hosts: [two.example]"); err == nil || !strings.Contains(err.Error(), "have not heard") {
		t.Errorf("a node may still lead the host to its former service, and the deploy gave %v", err)
	}
	if host := testkit.Must(mirror.Vacated(t.Context(), "first", []string{"one.example"})); host != "" {
		t.Error("a host of which all nodes have heard still needs them all")
	}
}

// publish has a service's record say that it runs a later release with these hosts, and has reserved others.
func (f fixture) publish(name string, hosts, reserved []string) {
	mirror := f.Nodes["a"].Catalog
	s := testkit.Must(mirror.Fetch(f.t.Context(), name))
	s.Release, s.Spec.Hosts, s.ReservedHosts = s.Release+1, hosts, reserved
	check(f.t, mirror.PublishRelease(f.t.Context(), s.ID, s.Publication))
}

// A node that is cut off goes on leading a host to a service, and its copy of that goes on answering weak reads.
func TestEveryWayOfLosingAHostMakesItsNextHolderWaitForAllNodes(t *testing.T) {
	f := start(t)
	check(t, f.deployNamed("deleted", "hosts: [deleted.example]"))
	check(t, f.deployNamed("shop", "hosts: [blog.localhost, twice.example]"))
	f.publish("shop", []string{"blog.localhost", "twice.example"}, []string{"reserved.example"})
	f.Nodes["d"].Kill()
	f.Network.Await("a", "d", false)

	check(t, f.client.Delete(t.Context(), "deleted", false))
	f.publish("shop", nil, nil)
	wantError(t, f.deployNamed("fickle", "hosts: [twice.example]"), admin.Unavailable, "have not heard")
	f.publish("fickle", nil, nil)
	check(t, f.client.Delete(t.Context(), "fickle", false))
	for name, hosts := range map[string]string{"heir": "deleted.example", "second": "reserved.example", "blog": "", "fickle": "twice.example"} {
		if err := f.deployNamed(name, "hosts: ["+hosts+"]"); !strings.Contains(fmt.Sprint(err), "have not heard") {
			t.Errorf("a node may still lead a host of %s to another service, and its deploy gave %v", name, err)
		}
	}
	check(t, f.deployNamed("deleted", "")) // as a restore does
}

// A copy that is cut off has not heard of the deletion, and answers weak reads from the old state, whatever the new spec says.
func TestANameWhoseCopiesAnsweredAloneIsDeployedAgainOnlyOnceAllNodesHaveHeard(t *testing.T) {
	const weak = "consistency: eventual\nreaders: live\nreads: [GET /]\n"
	f, ctx := start(t), t.Context()
	for _, name := range []string{"heard", "unheard", "raised", "kept"} {
		check(t, f.deployNamed(name, weak))
	}
	check(t, f.client.Delete(ctx, "heard", false))
	f.Nodes["d"].Kill()
	f.Network.Await("a", "d", false)

	mirror := f.Nodes["a"].Catalog
	for _, name := range []string{"raised", "kept"} {
		s := testkit.Must(mirror.Fetch(ctx, name))
		s.Release, s.Spec.Readers = s.Release+1, spec.ReadersNone
		check(t, mirror.PublishRelease(ctx, s.ID, s.Publication))
	}
	if host := testkit.Must(mirror.Vacated(ctx, "kept", nil)); host != "" {
		t.Errorf("a service that was never deleted waits for %s", host)
	}
	check(t, f.deployNamed("heard", weak))
	for _, name := range []string{"unheard", "raised"} {
		for range 2 { // The second deletion is of a service whose copies never answered.
			check(t, f.client.Delete(ctx, name, false))
			wantError(t, f.deployNamed(name, ""), admin.Unavailable, "have not heard")
		}
	}
	check(t, mirror.SettleHosts(ctx, testkit.Must(mirror.Fetch(ctx, "unheard"))))
	if host := testkit.Must(mirror.Vacated(ctx, "unheard", nil)); host != "" {
		t.Errorf("all nodes have heard, and a deploy still waits for %s", host)
	}
}

// A node that has heard only of a host's second holder leads it to the first again, once the second is gone.
func TestNewsOfAHostsNextHolderDoesNotPassForNewsOfItsLoss(t *testing.T) {
	f := start(t)
	check(t, f.deployNamed("shop", "hosts: [shop.example]"))
	f.Nodes["d"].LoseCatalog()
	f.publish("shop", nil, nil)
	check(t, f.deployNamed("fickle", "hosts: [shop.example]"))
	check(t, f.client.Delete(t.Context(), "fickle", false))
	f.Nodes["d"].Kill()
	f.Network.Await("a", "d", false)
	err := f.deployNamed("heir", "hosts: [shop.example]")
	if shop, _ := f.Nodes["d"].Catalog.Service("shop"); (err == nil) == (len(shop.Spec.Hosts) > 0) {
		t.Errorf("by what d knows shop has the hosts %v, and the deploy gave %v", shop.Spec.Hosts, err)
	}
}

// All nodes have a release whose copies answer alone. That is noted only after the next, which some node misses.
func TestLateWordThatAllNodesHaveAReleaseDoesNotCoverTheNext(t *testing.T) {
	const weak = "consistency: eventual\nreaders: live\nreads: [GET /]\n"
	f, ctx := start(t), t.Context()
	check(t, f.deployNamed("shop", weak))
	mirror := f.Nodes["a"].Catalog
	publish := func(readers spec.Readers) catalog.Service {
		s := testkit.Must(mirror.Fetch(ctx, "shop"))
		s.Release, s.Spec.Readers = s.Release+1, readers
		check(t, mirror.PublishRelease(ctx, s.ID, s.Publication))
		return testkit.Must(mirror.Fetch(ctx, "shop"))
	}
	publish(spec.ReadersNone)
	heard := publish(spec.ReadersLive)
	f.Nodes["d"].Kill()
	f.Network.Await("a", "d", false)
	publish(spec.ReadersNone)
	check(t, mirror.SettleHosts(ctx, heard))

	check(t, f.client.Delete(ctx, "shop", false))
	wantError(t, f.deployNamed("shop", ""), admin.Unavailable, "have not heard")
}

func TestAHostIsFreeOnceAllNodesHaveHeardThatItWasGivenUp(t *testing.T) {
	f := start(t)
	check(t, f.deployNamed("deleted", "hosts: [deleted.example]"))
	check(t, f.deployNamed("shop", "hosts: [shop.example]"))
	check(t, f.client.Delete(t.Context(), "deleted", false))
	f.publish("shop", nil, nil)
	check(t, f.Nodes["a"].Catalog.SettleHosts(t.Context(), testkit.Must(f.Nodes["a"].Catalog.Fetch(t.Context(), "shop"))))
	f.Nodes["d"].Kill()
	f.Network.Await("a", "d", false)
	check(t, f.deployNamed("heir", "hosts: [deleted.example, shop.example]"))
}

func TestATenantCannotFillTheCatalogWithHostsThatItGaveUp(t *testing.T) {
	f := start(t)
	mallory, _ := f.asTenant("mallory", tenant.DefaultTerms())
	mallory.mustDeploy("a")
	f.Nodes["d"].Kill()
	f.Network.Await("a", "d", false)
	for round := range 6 {
		var hosts []string
		for i := range 50 {
			hosts = append(hosts, fmt.Sprintf("h%d.r%d.example", i, round))
		}
		f.publish("shop", hosts, nil)
	}
	wantError(t, mallory.deployNamed("shop", "hosts: [more.example]"), admin.Unavailable, "can take no other")
	check(t, mallory.client.Delete(t.Context(), "shop", false))
	wantError(t, mallory.deployNamed("shop", "hosts: [more.example]"), admin.Unavailable, "can take no other")
	mallory.mustDeploy("a")
}

// It may have saved a revocation before it lost its disk.
func TestANodeThatKnowsNothingOfATenantVouchesForNoToken(t *testing.T) {
	f := start(t)
	for _, node := range f.Nodes {
		node.LoseCatalog()
	}
	token, secret := tenant.NewToken("alice", "", time.Now(), 0)
	check(t, f.Nodes["b"].Catalog.LearnTenant(tenant.Tenant{Name: "alice", Revision: 1, Exists: true, Tokens: []tenant.Token{token}}))
	f.Nodes["a"].Kill()
	f.Nodes["c"].Kill()
	if got, _ := f.call(1, secret, "GET /v1/services"); got != http.StatusServiceUnavailable {
		t.Errorf("a token that may have been revoked got %d", got)
	}
}

// This is TestATokenStaysRevokedWhileAllWhoKnowThatAreDown with the real command, for each number of nodes that it can tell.
func TestARevocationEitherFailsOrBindsTheNodesThatMissedIt(t *testing.T) {
	t.Parallel()
	nodes := []id.Node{"a", "b", "c", "d"}
	for told := 1; told < len(nodes); told++ {
		t.Run(fmt.Sprint(told), func(t *testing.T) {
			f := start(t)
			_, token := f.asTenant("alice", tenant.DefaultTerms())
			for _, node := range nodes[told:] {
				f.Nodes[node].LoseCatalog()
				f.Network.Isolate(node)
			}
			revoked, _ := f.call(0, f.Config.Token, "DELETE /v1/tenants/alice/tokens/"+token.ID)
			for _, node := range nodes[:told] {
				f.Nodes[node].LoseCatalog()
			}
			f.Network.Heal()
			for _, node := range nodes[:told] {
				f.Nodes[node].Kill()
			}
			if got, _ := f.call(3, token.Secret, "GET /v1/services"); (revoked == http.StatusOK) != (told == 3) || revoked == http.StatusOK && got == http.StatusOK {
				t.Errorf("the revocation got %d, and then the token %d", revoked, got)
			}
		})
	}
}

func TestAChangeOfSecretsNeedsNoCatalog(t *testing.T) {
	f := start(t)
	check(t, f.deployNamed("shop", "hosts: [shop.example]"))
	f.Etcd.Stop(0)
	_, err := f.client.ChangeSecrets(t.Context(), "shop", admin.SecretsChange{Rollout: admin.Rollout{Secrets: map[string]string{"A": "b"}}}, func(operator.Progress) {})
	check(t, err)
}

// The group serves the release, and has not got it into the catalog, as when that is down for a few seconds.
func TestADeployDoesNotSucceedWhileItsNewHostLeadsNowhere(t *testing.T) {
	f := start(t)
	f.mustDeploy("a")
	ofAllNodes := f.client
	f.Config.Endpoints = f.Config.Endpoints[:1] // or the client would wait at each node in turn
	f.client = admin.NewClient(f.Config)
	_, err := f.deploy(t.Context(), shop+"hosts: [shop.example]", "", nil)
	wantError(t, err, admin.Unavailable, "not at shop.example until the catalog has recorded it")

	// The next nodes that the client tries may be cut off, and must not have the last word.
	_, err = admin.RollWith(ofAllNodes, t.Context(), "shop", "", func(string, string) (admin.Deployed, error) {
		defer func() { err = &admin.Error{Code: admin.Unavailable, Message: "the catalog is unreachable"} }()
		return admin.Deployed{}, err
	})
	wantError(t, err, admin.Unavailable, "is serving")
}

// It may restart while it is cut off, and go by what its disk has.
func TestANodeThatCannotSaveARecordHasNotHeardOfIt(t *testing.T) {
	f := start(t)
	check(t, f.deployNamed("shop", "hosts: [shop.example]"))
	f.Nodes["d"].LoseCatalog()
	records := filepath.Join(f.Nodes["d"].CacheDir, "records")
	check(t, os.Remove(records))
	check(t, os.Mkdir(records, 0o700))
	check(t, f.client.Delete(t.Context(), "shop", false))
	wantError(t, f.deployNamed("heir", "hosts: [shop.example]"), admin.Unavailable, "have not heard of it: [d]")
}

func TestATenantsEventsPushOutNoOtherTenants(t *testing.T) {
	f := start(t)
	alice, _ := f.asTenant("alice", tenant.DefaultTerms())
	mallory, _ := f.asTenant("mallory", tenant.DefaultTerms())
	check(t, errors.Join(alice.deployNamed("shop", ""), mallory.deployNamed("noise", "")))
	node := f.Nodes["a"]
	testkit.Await(t, "both are known", func() bool { return node.Catalog.Owner("shop") != "" && node.Catalog.Owner("noise") != "" })
	node.Server.Events.Record("shop", "set-aside", "")
	for range 10_000 {
		node.Server.Events.Record("noise", "primary-restarted", "")
	}
	if events := node.Server.Events.Recent("shop", 1); len(events) == 0 {
		t.Error("alice's events are gone")
	}
}
