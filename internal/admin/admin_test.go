package admin_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/admin/admintest"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/credentials"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

const (
	shop   = "name: shop\nimage: x\nport: 80\nstate: /data\n"
	digest = "sha256:1111111111111111111111111111111111111111111111111111111111111111"
	packed = "a packed image"
)

var (
	check = testkit.Check
	await = testkit.Await
)

type fixture struct {
	*admintest.Cluster
	t      *testing.T
	client *admin.Client
}

func start(t *testing.T) fixture {
	t.Parallel()
	return newFixture(t)
}

// startSteady is for a test that needs every node which it has not killed to be heard.
func startSteady(t *testing.T) fixture {
	t.Parallel()
	return fixtureOf(t, admintest.NewSteady(t, "a", "b", "c", "d"))
}

func newFixture(t *testing.T) fixture { return fixtureOf(t, admintest.New(t, "a", "b", "c", "d")) }

func fixtureOf(t *testing.T, cluster *admintest.Cluster) fixture {
	client := admin.NewClient(cluster.Config)
	t.Cleanup(client.Close)
	return fixture{cluster, t, client}
}

func (f fixture) deploy(ctx context.Context, text string, primary id.Site, tar io.Reader) (admin.Deployed, error) {
	request := admin.Deployment{Spec: text, ImageDigest: digest, Primary: primary}
	image := io.NewSectionReader(strings.NewReader(packed), 0, int64(len(packed)))
	return f.client.Deploy(ctx, "shop", request, image, tar, func(operator.Progress) {})
}

func (f fixture) mustDeploy(primary id.Site) admin.Deployed {
	f.t.Helper()
	deployed, err := f.deploy(f.t.Context(), shop, primary, nil)
	check(f.t, err)
	return deployed
}

// stallDeploy starts a deploy at b that never finishes, and returns its outcome.
func (f fixture) stallDeploy(ctx context.Context) <-chan error {
	started, outcome := make(chan struct{}), make(chan error, 1)
	f.Host.Edit(func(s *admintest.State) {
		s.Creating = func(ctx context.Context) error {
			f.Host.Edit(func(s *admintest.State) { s.Creating = nil })
			close(started)
			<-ctx.Done()
			return ctx.Err()
		}
	})
	go func() {
		_, err := f.deploy(ctx, shop, "b", nil)
		outcome <- err
	}()
	<-started
	return outcome
}

// wantLookup checks, without waiting, what those nodes' gateways would find.
func (f fixture) wantLookup(want error, nodes ...id.Node) {
	f.t.Helper()
	for _, node := range nodes {
		if _, err := f.Nodes[node].Catalog.Lookup("shop"); !errors.Is(err, want) {
			f.t.Errorf("%s finds %v, want %v", node, err, want)
		}
	}
}

func (f fixture) awaitNothingLeft(nodes ...id.Node) {
	f.t.Helper()
	for _, name := range nodes {
		await(f.t, "nothing is left at "+string(name), func() bool {
			_, err := f.Nodes[name].Catalog.Lookup("shop")
			return errors.Is(err, catalog.ErrUnknownService) && !f.Nodes[name].Images.Has(digest)
		})
	}
}

func wantError(t *testing.T, err error, code admin.Code, text string) {
	t.Helper()
	refusal, ok := errors.AsType[*admin.Error](err)
	if !ok || refusal.Code != code || !strings.Contains(err.Error(), text) {
		t.Fatalf("got %#v (%v), want %s with %q", refusal, err, code, text)
	}
}

// neverDown returns the nodes that no other has taken for down, as it may on a machine that is starved of CPU.
func (f fixture) neverDown() []id.Node {
	live := slices.Sorted(maps.Keys(f.Nodes))
	for name := range f.Nodes {
		for _, p := range f.Network.Mesh(name).Stats() {
			if !p.Alive || p.Downs > 0 {
				f.t.Logf("%s has taken %s for down", name, p.Node)
				live = slices.DeleteFunc(live, func(node id.Node) bool { return node == p.Node })
			}
		}
	}
	return live
}

// Only d depends on being told, so a run that has passed over d shows nothing, and another follows it. A failure in any run stands.
func TestEveryLiveNodeKnowsWhenDeployAndDeleteReturn(t *testing.T) {
	t.Parallel()
	for range 20 {
		var judged []id.Node
		if !t.Run("run", func(t *testing.T) { judged = deployAndDelete(t) }) || slices.Contains(judged, "d") {
			return
		}
	}
	t.Error("d was taken for down in every run, so it was never judged")
}

// deployAndDelete returns the nodes that it has judged after both.
func deployAndDelete(t *testing.T) (judged []id.Node) {
	f := newFixture(t)
	f.Nodes["d"].LoseCatalog()
	state := make([]byte, 20<<20)
	_, err := rand.Read(state)
	check(t, err)
	deployed, err := f.deploy(t.Context(), shop, "c", bytes.NewReader(state))
	check(t, err)
	f.wantLookup(nil, f.neverDown()...)
	if deployed.Primary.Node != "c" || !f.Nodes["c"].Images.Has(digest) || !bytes.Equal(f.Host.State().Tar, state) {
		t.Errorf("the image and the state did not reach c: %+v", deployed)
	}

	check(t, f.client.Delete(t.Context(), "shop", false))
	judged = f.neverDown()
	f.wantLookup(catalog.ErrUnknownService, judged...)
	f.awaitNothingLeft("c")
	wantError(t, f.client.Delete(t.Context(), "shop", false), admin.NotFound, "shop")
	events, err := f.client.Events(t.Context(), "shop", 10)
	check(t, err)
	if len(events) != 2 || events[0].Kind != "deployed" || events[1].Kind != "deleted" {
		t.Errorf("the events are %+v", events)
	}
	return judged
}

func TestDeployingAgain(t *testing.T) {
	f := start(t)
	first := f.mustDeploy("")
	if again := f.mustDeploy(""); !again.Unchanged || again.Incarnation != first.Incarnation {
		t.Errorf("got %+v", again)
	}
	_, err := f.deploy(t.Context(), shop+"f: 0", "", nil)
	wantError(t, err, admin.Conflict, "another spec")
	_, err = f.deploy(t.Context(), shop, "", strings.NewReader("state"))
	wantError(t, err, admin.Conflict, "--import")
	_, err = f.deploy(t.Context(), shop+"schedule: [{cron: 0 0 1-7 * */7, command: [bill]}]", "", nil)
	wantError(t, err, admin.Invalid, "other days")
	f.wantLookup(nil, "a")
}

func TestPlacement(t *testing.T) {
	f := start(t)
	for _, c := range []struct {
		extra   string
		primary id.Site
		want    string
	}{
		{"f: 2", "", "needs 5 sites"},
		{"sites: [a, b, z]", "", "only 2"},
		{"", "z", "no site named"},
		{"sites: [a, b, c]", "d", "confines"},
		{"port: 1", "", "already given"},
	} {
		_, err := f.deploy(t.Context(), shop+c.extra, c.primary, nil)
		wantError(t, err, admin.Invalid, c.want)
	}
	f.Nodes["d"].Kill()
	for _, observer := range []id.Node{"a", "b", "c"} {
		f.Network.Await(observer, "d", false)
	}
	_, err := f.deploy(t.Context(), shop+"sites: [d, c, b]", "", nil)
	wantError(t, err, admin.Unavailable, "only these answer: b, c")
	deployed, err := f.deploy(t.Context(), shop+"sites: [d, c, b, a]", "", nil)
	if err != nil || deployed.Primary.Site != "c" {
		t.Errorf("got %+v, %v", deployed, err)
	}
}

func TestAFailedDeployLeavesNothing(t *testing.T) {
	f := start(t)
	f.Host.Edit(func(s *admintest.State) {
		s.Creating = func(context.Context) error {
			return &operator.AppError{Err: errors.New("never healthy"), Output: []string{"no such table"}}
		}
	})
	_, err := f.deploy(t.Context(), shop, "b", nil)
	wantError(t, err, admin.Failed, "never healthy")
	if refusal, _ := errors.AsType[*admin.Error](err); !slices.Equal(refusal.Output, []string{"no such table"}) {
		t.Errorf("the app's output is %q", refusal.Output)
	}
	f.wantLookup(catalog.ErrUnknownService, "a", "b", "c", "d")
	f.awaitNothingLeft("b")
}

func TestAnImportThatBreaksOffIsNotDeployed(t *testing.T) {
	f := start(t)
	unreadable := errors.New("unreadable file")
	tar := io.MultiReader(bytes.NewReader(make([]byte, 32<<20)), iotest.ErrReader(unreadable))
	if _, err := f.deploy(t.Context(), shop, "b", tar); !errors.Is(err, unreadable) {
		t.Errorf("got %v", err)
	}
	f.awaitNothingLeft("a", "b")
}

func TestAnInterruptedDeployLeavesNothing(t *testing.T) {
	f := start(t)
	ctx, interrupt := context.WithCancel(t.Context())
	outcome := f.stallDeploy(ctx)
	await(t, "the other node has heard of the deploy", func() bool {
		record, _ := f.Nodes["a"].Catalog.Service("shop")
		return record.ID.Incarnation != 0
	})
	f.wantLookup(catalog.ErrCreating, "a", "b")
	_, err := f.deploy(t.Context(), shop, "a", nil)
	wantError(t, err, admin.Conflict, "already running")
	interrupt()
	if err := <-outcome; !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	f.wantLookup(catalog.ErrUnknownService, "a", "b", "c", "d")
	f.mustDeploy("b")
}

func TestDeleteEndsARunningDeploy(t *testing.T) {
	f := start(t)
	outcome := f.stallDeploy(t.Context())
	check(t, f.client.Delete(t.Context(), "shop", false))
	wantError(t, <-outcome, admin.Conflict, "ended from elsewhere")
	f.awaitNothingLeft("a", "b")
}

func TestADeadFounderDoesNotHoldTheName(t *testing.T) {
	f := start(t)
	outcome := f.stallDeploy(t.Context())
	f.Nodes["b"].Kill()
	wantError(t, <-outcome, admin.Unavailable, "lost the node")
	f.mustDeploy("a")
}

func TestADeployThatNobodyRunsIsSweptUp(t *testing.T) {
	f := start(t)
	f.mustDeploy("a")
	record, _ := f.Nodes["a"].Catalog.Service("shop")
	check(t, f.client.Delete(t.Context(), "shop", false))
	f.Nodes["b"].Kill()
	for _, founder := range []id.Node{"c", "b"} { // one that restarted, and one that stays dead
		_, err := f.Nodes["a"].Catalog.Create(t.Context(), "", record.Spec, digest, founder)
		check(t, err)
		f.awaitNothingLeft("a")
	}
}

func TestOnlyAForcedDeletionErasesCopiesThatTheArchiveIsOwed(t *testing.T) {
	f := start(t)
	for _, force := range []bool{false, true} {
		f.mustDeploy("a")
		records := f.Nodes["a"].Catalog
		old := testkit.Must(records.Fetch(t.Context(), "shop")).ID
		testkit.Must(records.EditSuccessor(t.Context(), "shop", func(s *catalog.Service) error {
			s.Endings = []catalog.Ending{{Incarnation: old.Incarnation, At: time.Now()}}
			return nil
		}))
		f.Host.Edit(func(s *admintest.State) { s.Owed = errors.New("the store is down") })
		wantError(t, f.client.Delete(t.Context(), "shop", false), admin.Unavailable, "the store is down")
		if !force {
			f.Host.Edit(func(s *admintest.State) { s.Owed = nil })
		}
		deleted := testkit.Must(f.client.DeleteIf(t.Context(), "shop", force, func() error { return nil }))
		if force != (deleted.Unarchived != "") {
			t.Errorf("with force %v, it warns %q", force, deleted.Unarchived)
		}
	}
}

func TestOnlyADeletionThatIsNotConfirmedIsRecordedAsForced(t *testing.T) {
	f := start(t)
	f.Nodes["d"].Kill()
	for _, node := range []id.Node{"a", "b", "c"} {
		f.Network.Await(node, "d", false)
	}
	var deleted []id.Service
	for _, failure := range []error{nil, errors.New("no quorum"), nil} {
		f.mustDeploy("b")
		deleted = append(deleted, testkit.Must(f.Nodes["b"].Catalog.Fetch(t.Context(), "shop")).ID)
		f.Host.Edit(func(s *admintest.State) { s.Failure = failure })
		check(t, f.client.Delete(t.Context(), "shop", true))
		f.Host.Edit(func(s *admintest.State) { s.Failure = nil })
	}
	record := testkit.Must(f.Nodes["b"].Catalog.Fetch(t.Context(), "shop"))
	for i, service := range deleted {
		if forced := record.DeletedByForce(service); forced != (i == 1) {
			t.Errorf("deletion %d was forced: %t", i, forced)
		}
	}
	if len(record.Forced) != 1 {
		t.Errorf("the forced deletions are %+v", record.Forced)
	}
}

func TestDeleteNeedsTheGroupsWordOrForce(t *testing.T) {
	f := start(t)
	f.mustDeploy("")
	f.Host.Edit(func(s *admintest.State) { s.Failure = errors.New("no quorum") })
	wantError(t, f.client.Delete(t.Context(), "shop", false), admin.Unavailable, "--force")
	f.wantLookup(nil, "a")
	check(t, f.client.Delete(t.Context(), "shop", true))
	f.wantLookup(catalog.ErrUnknownService, "a")
}

func TestDrain(t *testing.T) {
	f := start(t)
	f.mustDeploy("b")
	drain := func(node id.Node, progress func(operator.Progress)) error {
		_, err := f.client.Drain(t.Context(), node, progress)
		return err
	}
	wantError(t, drain("z", nil), admin.NotFound, "z")
	check(t, drain("b", func(operator.Progress) {
		f.Host.Edit(func(s *admintest.State) { s.Primary, s.Members = "c", []id.Node{"c"} })
	}))
	if f.Host.State().Primary != "c" {
		t.Error("the drain did not wait for the service to leave")
	}
	draining := func(want bool) func() bool {
		return func() bool {
			for _, node := range f.Nodes {
				if b, _ := node.Catalog.Node("b"); b.Draining != want {
					return false
				}
			}
			return true
		}
	}
	await(t, "b is draining", draining(true))
	wantError(t, drain("c", nil), admin.Conflict, "for want of another site")
	check(t, f.client.Undrain(t.Context(), "b"))
	await(t, "b is not draining", draining(false))
}

func TestADrainTellsOfWhatTheNodeHasSetAside(t *testing.T) {
	f := start(t)
	f.mustDeploy("b")
	f.Host.Edit(func(s *admintest.State) { s.Primary, s.Members, s.SetAsideAt = "c", []id.Node{"c"}, []id.Node{"b"} })
	for node, keeps := range map[id.Node]bool{"b": true, "d": false} {
		if drained, err := f.client.Drain(t.Context(), node, func(operator.Progress) {}); err != nil || (drained.SetAside != "") != keeps {
			t.Errorf("draining %s gives %+v, %v", node, drained, err)
		}
	}
}

func TestTheClientPassesOverDeadPausedAndIsolatedNodes(t *testing.T) {
	f := start(t)
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { check(t, paused.Close()) })
	f.Network.Isolate("a")
	for _, other := range []id.Node{"b", "c", "d"} {
		f.Network.Await("a", other, false)
		f.Network.Await(other, "a", false)
	}
	config := f.Config
	unfit := []credentials.Endpoint{{Address: paused.Addr().String()}, {Address: controltest.FreeAddr(t)}}
	config.Endpoints = slices.Concat(unfit, config.Endpoints)
	nodes, err := admin.NewClient(config).Nodes(t.Context())
	if err != nil || nodes[0].Up || !nodes[1].Up {
		t.Errorf("the answer is not that of a node in touch: %+v, %v", nodes, err)
	}

	config.Endpoints = config.Endpoints[:3]
	if nodes, err = admin.NewClient(config).Nodes(t.Context()); err != nil || !nodes[0].Up {
		t.Errorf("an isolated node is better than none: %+v, %v", nodes, err)
	}
	config.Endpoints = unfit
	_, err = admin.NewClient(config).Nodes(t.Context())
	wantError(t, err, admin.Unavailable, "no node")
}

func TestEverythingNeedsTheToken(t *testing.T) {
	f := start(t)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: f.Config.TLS()}}
	defer client.CloseIdleConnections()
	for _, path := range []string{"/v1/services", "/metrics", "/debug/pprof/", "/debug/pprof/heap"} {
		for token, want := range map[string]int{"": 401, "wrong": 401, f.Config.Token: 200} {
			request, err := http.NewRequest("GET", "https://"+f.Config.Endpoints[0].Address+path, nil)
			check(t, err)
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := client.Do(request)
			check(t, err)
			check(t, response.Body.Close())
			if response.StatusCode != want {
				t.Errorf("%s with the token %q: got %d, want %d", path, token, response.StatusCode, want)
			}
		}
	}
}

func TestARestoreMustNameItsSource(t *testing.T) {
	f := start(t)
	request := admin.Deployment{Spec: shop, ImageDigest: digest, Restore: true}
	restore := func() error {
		image := io.NewSectionReader(strings.NewReader(packed), 0, int64(len(packed)))
		_, err := f.client.Deploy(t.Context(), "shop", request, image, strings.NewReader(""), func(operator.Progress) {})
		return err
	}
	wantError(t, restore(), admin.Invalid, "too old")
	request.Sources.Incarnations = []id.Incarnation{7}
	check(t, restore())
}

// The service has no primary, and a repair took it to d while the catalog could not be told.
func TestADrainDoesNotGoByTheCatalogsHintAlone(t *testing.T) {
	f := start(t)
	f.mustDeploy("b")
	f.Host.Edit(func(s *admintest.State) { s.Primary, s.Members = "", []id.Node{"b", "c"} })
	peer.HandleJSON(f.Network.Mesh("d"), status.Method, func(context.Context, id.Node, id.Service) (status.Report, error) {
		return status.Report{Running: true}, nil
	})
	for node, knownTo := range map[id.Node]string{"c": "another member", "d": "itself"} {
		ctx, stopWaiting := context.WithCancel(t.Context())
		if _, err := f.client.Drain(ctx, node, func(operator.Progress) { stopWaiting() }); err == nil {
			t.Errorf("%s is said to hold nothing, though %s knows better", node, knownTo)
		}
		stopWaiting()
		check(t, f.client.Undrain(t.Context(), node))
	}
}

// The same rollback is under way already, so this one joins it, and its ID is not recorded. The release
// gives up a host while a node is down, so the command goes on to other nodes, which must not roll back the rollback.
func TestARollbackThatIsRepeatedAtAnotherNodeDoesNotRollForward(t *testing.T) {
	f := start(t)
	f.mustDeploy("b")
	f.publish("shop", []string{"shop.example"}, nil) // as its primary would
	_, err := f.deploy(t.Context(), shop+"hosts: [shop.example]\n", "", nil)
	check(t, err)
	f.Host.Edit(func(s *admintest.State) {
		s.History, _, err = s.History.Begin(release.Request{ID: "interrupted", Code: &s.History[0].Code}, time.Now())
	})
	check(t, err)
	f.Nodes["d"].Kill()
	config := f.Config
	config.Endpoints = config.Endpoints[:2]
	client := admin.NewClient(config)
	defer client.Close()
	_, err = client.RollBack(t.Context(), "shop", admin.Rollback{}, func(operator.Progress) {})
	if current := f.Host.State().History.Current(); current.Source != shop {
		t.Fatalf("release %d (%s) is serving, and the command gave %v", current.Number, current.Reason, err)
	}
	wantError(t, err, admin.Unavailable, "`driftwell rollback shop --to 1`")
}

// The only copy that survived had missed the release which gave up a host, and another service has that host now.
func TestAServiceThatIsRecoveredToAHostThatItGaveUpCanBeDeployed(t *testing.T) {
	f := start(t)
	const both = "hosts: [kept.example, lost.example]"
	check(t, f.deployNamed("shop", both))
	history, c := f.Host.State().History, f.Nodes["a"].Catalog
	f.publish("shop", []string{"kept.example"}, nil)
	check(t, f.deployNamed("heir", "hosts: [lost.example]"))
	f.Host.Edit(func(s *admintest.State) { s.History = history })
	recovered := testkit.Must(c.Reincarnate(t.Context(), testkit.Must(c.Fetch(t.Context(), "shop")).ID, "a"))

	// Its primary must publish what it runs before it accepts any release.
	old := catalog.Publication{Release: 1, Spec: history.Current().Spec, ImageDigest: digest}
	check(t, c.PublishRelease(t.Context(), recovered.ID, old))
	for host, want := range map[string]string{"kept.example": "shop", "lost.example": "heir"} {
		if holder, err := c.Lookup(host); holder.ID.Name != want {
			t.Errorf("%s leads to %q (%v)", host, holder.ID.Name, err)
		}
	}
	for name, node := range f.Nodes {
		await(t, string(name)+" has the record", func() bool { s, _ := node.Catalog.Service("shop"); return s.ID == recovered.ID && s.Release == 1 })
	}
	wantError(t, f.deployNamed("shop", both), admin.Conflict, "lost.example")
	old.ReservedHosts = old.Spec.Hosts
	if !errors.Is(c.PublishRelease(t.Context(), recovered.ID, old), catalog.ErrConflict) {
		t.Error("the next release may claim another service's host")
	}
}

// Writes go on waiting at their holders after a release has given up their route.
func TestADrainOfADeadNodeTellsOfAServiceThatHadQueuedRoutes(t *testing.T) {
	f := start(t)
	f.mustDeploy("b")
	f.publish("shop", nil, nil)
	f.Nodes["d"].Kill()
	for _, node := range []id.Node{"a", "b", "c"} {
		f.Network.Await(node, "d", false)
		await(t, "the release is known", func() bool { s, _ := f.Nodes[node].Catalog.Service("shop"); return s.Release == 2 })
	}
	for want, queues := range map[string]map[string]spec.Queue{"such as a service": nil, "such as queued writes of shop,": {"POST /orders": spec.QueueAlways}} {
		earlier := release.Release{Number: 1, State: release.Superseded, Code: release.Code{Spec: spec.Spec{Queues: queues}}}
		f.Host.Edit(func(s *admintest.State) { s.History = release.History{earlier, {Number: 2, State: release.Current}} })
		_, err := f.client.Drain(t.Context(), "d", func(operator.Progress) {})
		wantError(t, err, admin.Conflict, want)
	}
}

// The next primary will carry it out, so the command must not pass for one that did nothing and can be run again.
func TestARollbackThatLosesItsPrimaryWarnsAgainstARepeat(t *testing.T) {
	f := start(t)
	f.mustDeploy("b")
	f.publish("shop", []string{"shop.example"}, nil) // as its primary would
	_, err := f.deploy(t.Context(), shop+"hosts: [shop.example]\n", "", nil)
	check(t, err)
	f.Host.Edit(func(s *admintest.State) { s.LosesPrimary = true })
	_, err = f.client.RollBack(t.Context(), "shop", admin.Rollback{}, func(operator.Progress) {})
	wantError(t, err, admin.Unavailable, "without --to it could undo itself")
}

func TestOnlyANewSpecIsRefusedForARouteThatCannotBeMeant(t *testing.T) {
	const mistaken = shop + "writes: ['GET /confirm/*']"
	f := start(t)
	_, err := f.deploy(t.Context(), mistaken, "", nil)
	wantError(t, err, admin.Invalid, "very text")
	f.mustDeploy("")
	_, err = f.deploy(t.Context(), mistaken, "", nil)
	wantError(t, err, admin.Invalid, "very text")

	_, err = f.deploy(t.Context(), shop+"env: {A: b}", "", nil)
	check(t, err)
	f.Host.Edit(func(s *admintest.State) { // as the previous release could have stored it
		s.History = slices.Clone(s.History)
		s.History[0].Source = mistaken
	})
	_, err = f.client.RollBack(t.Context(), "shop", admin.Rollback{To: 1}, func(operator.Progress) {})
	check(t, err)
	if f.Host.State().History.Current().Source != mistaken {
		t.Error("it was not rolled back")
	}
}
