package node

import (
	"context"
	"errors"
	"io"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/gateway/geodns"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

var check = testkit.Check

func TestOnlyANodeInTouchDeniesAService(t *testing.T) {
	cluster := controltest.NewCluster(t, 1)
	a := catalog.Open(cluster.Config(catalog.Node{Name: "a", Site: "london"}))
	inTouch := true
	d := inTouchWithAll(a)
	d.alive = func(id.Node) bool { return inTouch }
	denies := func() bool {
		_, err := d.Lookup("shop")
		return errors.Is(err, gateway.ErrUnknownService)
	}
	if denies() || d.Sites() != nil {
		t.Error("a node that has not read the catalog claims to know the cluster")
	}
	testkit.Run(t, a.Run)
	testkit.Run(t, catalog.Open(cluster.Config(catalog.Node{Name: "b", Site: "paris"})).Run)
	testkit.Await(t, "a knows b", func() bool { return len(d.Sites()) == 2 })
	if !denies() {
		t.Error("a node in touch does not deny an unknown service")
	}
	if inTouch = false; denies() {
		t.Error("a node that is cut off denies a service")
	}
}

func inTouchWithAll(c *catalog.Catalog) directory {
	return directory{c, "a", func(id.Node) bool { return true }}
}

// denies asks as the gateway does.
func denies(c *catalog.Catalog, host string) bool {
	d := inTouchWithAll(c)
	_, err := d.Lookup(host)
	if errors.Is(err, gateway.ErrUnknownService) {
		_, err = d.lookUpAfresh(context.Background(), host)
	}
	return errors.Is(err, gateway.ErrUnknownService)
}

func deployAt(t *testing.T, c *catalog.Catalog, name string) {
	declared := spec.Default()
	declared.Name = name
	testkit.Must(c.Activate(t.Context(), testkit.Must(c.Create(t.Context(), "", declared, "sha256:0", "b")).ID))
}

func TestANameAboveAPublicHostExists(t *testing.T) {
	t.Parallel()
	c := catalog.Open(controltest.NewCluster(t, 1).Config(catalog.Node{Name: "a", Site: "london"}))
	testkit.Run(t, c.Run)
	for name, host := range map[string]string{"shop": "api.eu.apps.example", "hidden": "api.us.apps.example"} {
		declared := spec.Default()
		declared.Name, declared.Hosts, declared.Private = name, []string{host}, name == "hidden"
		testkit.Must(c.Activate(t.Context(), testkit.Must(c.Create(t.Context(), "", declared, "sha256:0", "a")).ID))
	}
	for name, exists := range map[string]bool{"eu.apps.example": true, "u.apps.example": false, "us.apps.example": false} {
		var err error
		testkit.Await(t, "the node is sure", func() bool {
			err = inTouchWithAll(c).resolve(name)
			return errors.Is(err, geodns.ErrUnknownService)
		})
		if errors.Is(err, geodns.ErrOnlyHostsBelow) != exists {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestDNSKnowsAServicesSitesFromTheStartOfItsDeploy(t *testing.T) {
	t.Parallel()
	c := catalog.Open(controltest.NewCluster(t, 1).Config(catalog.Node{Name: "a", Site: "london"}))
	testkit.Run(t, c.Run)
	declared := spec.Default()
	declared.Name, declared.Hosts, declared.Sites = "shop", []string{"eu.apps.example"}, []id.Site{"paris"}
	created := testkit.Must(c.Create(t.Context(), "", declared, "sha256:0", "a"))
	for _, state := range []string{"creating", "ready"} {
		for _, host := range []string{"shop." + c.Domain(), "eu.apps.example"} {
			if sites := inTouchWithAll(c).sitesOf(host); len(sites) != 1 {
				t.Errorf("while it is %s, %s is at %v", state, host, sites)
			}
		}
		testkit.Must(c.Activate(t.Context(), created.ID))
	}
}

func TestANodeThatWasAwayDeniesNothingUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	config := cluster.Config(catalog.Node{Name: "a", Site: "london"})
	a, b := catalog.Open(config), catalog.Open(cluster.Config(catalog.Node{Name: "b", Site: "paris"}))
	testkit.Run(t, b.Run)
	// It reads everything at first, and then goes on from where it was, with news or without.
	for _, missed := range []string{"shop", "blog", ""} {
		if missed != "" {
			deployAt(t, b, missed)
			if denies(a, missed) {
				t.Errorf("a node that has lost the catalog denies %s", missed)
			}
		}
		leave := testkit.Run(t, a.Run)
		testkit.Await(t, "it denies what does not exist", func() bool { return denies(a, "nothing") })
		if missed != "" && denies(a, missed) {
			t.Errorf("a node that has returned denies %s", missed)
		}
		leave()
	}

	deployAt(t, b, "wiki")
	cluster.Stop(0)
	a = catalog.Open(config)
	testkit.Run(t, a.Run)
	testkit.Await(t, "it makes do with its cache", a.Loaded)
	if denies(a, "wiki") {
		t.Error("a node that has only its cache denies a service")
	}
}

func TestANodeDeniesNothingUntilARebuiltCatalogHasHeardFromAllNodes(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	b := catalog.Open(cluster.Config(catalog.Node{Name: "b", Site: "paris"}))
	leave := testkit.Run(t, b.Run)
	deployAt(t, b, "shop")
	leave()
	cluster.Rebuild()
	a := catalog.Open(cluster.Config(catalog.Node{Name: "a", Site: "london"}))
	testkit.Run(t, a.Run)
	testkit.Await(t, "the empty catalog answers", a.Connected)
	if denies(a, "shop") {
		t.Error("a node with a new disk denies a service whose node is down")
	}
	testkit.Run(t, b.Run)
	testkit.Await(t, "it denies what does not exist", func() bool { return denies(a, "nothing") })
	if denies(a, "shop") {
		t.Error("the catalog is open, and the service is denied")
	}
}

// fading passes on what it reads until it is silenced, as a link does that is cut without a word.
type fading struct {
	io.Reader
	silent *atomic.Bool
}

func (f fading) Read(p []byte) (int, error) {
	n, err := f.Reader.Read(p)
	if f.silent.Load() {
		n = 0
	}
	return n, err
}

func TestANodeThatHasOnlyJustBeenCutOffDeniesNothing(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	link := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer link.Close()
	var silent atomic.Bool
	go func() {
		for near, err := link.Accept(); err == nil; near, err = link.Accept() {
			if far, err := net.Dial("tcp", cluster.Members[0].Listen); err == nil {
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
				go func() { _, _ = io.Copy(near, fading{far, &silent}); _ = near.Close() }()
			}
		}
	}()
	b := catalog.Open(cluster.Config(catalog.Node{Name: "b", Site: "paris"}))
	testkit.Run(t, b.Run)
	config := cluster.Config(catalog.Node{Name: "a", Site: "london"})
	config.Endpoints = []string{link.Addr().String()}
	a := catalog.Open(config)
	testkit.Run(t, a.Run)
	// The node is judged only if the deploy was quick, since it does notice within some seconds.
	for i, start := 0, time.Now(); time.Since(start) < time.Minute; i++ {
		name := "shop" + strconv.Itoa(i)
		testkit.Await(t, "it follows the catalog", func() bool { return denies(a, name) })
		silent.Store(true)
		cut := time.Now()
		deployAt(t, b, name)
		quick, resolved := time.Since(cut) < time.Second, make(chan error)
		go func() { resolved <- inTouchWithAll(a).resolve(name) }()
		if denied := denies(a, name); errors.Is(<-resolved, geodns.ErrUnknownService) || denied {
			t.Fatal("it denies a service that was deployed since")
		} else if quick {
			return
		}
		silent.Store(false)
	}
}

// deployer returns a function that records a service in a new catalog, and says how that and a gateway then see it.
func deployer(t *testing.T) func(name string, sources catalog.Sources) (catalog.Service, gateway.Service) {
	c := catalog.Open(controltest.NewCluster(t, 1).Config(catalog.Node{Name: "a", Site: "london"}))
	testkit.Run(t, c.Run)
	testkit.Await(t, "the catalog answers", c.Connected)
	return func(name string, sources catalog.Sources) (record catalog.Service, svc gateway.Service) {
		declared := spec.Default()
		declared.Name = name
		service := testkit.Must(c.Create(t.Context(), "", declared, "sha256:0", "a")).ID
		check(t, c.RecordSources(t.Context(), service, sources))
		record = testkit.Must(c.Activate(t.Context(), service))
		testkit.Await(t, "it is ready", func() bool {
			var err error
			svc, err = inTouchWithAll(c).Lookup(name)
			return err == nil
		})
		return record, svc
	}
}

// An early backup names only its service's last incarnation, though its ledger has forgotten keys of earlier ones.
func TestAServiceThatIsRestoredFromAnOldBackupInheritsKeysFromBeforeARecovery(t *testing.T) {
	t.Parallel()
	deploy := deployer(t)
	record, _ := deploy("caller", catalog.Sources{})
	caller := record.ID.Incarnation
	beforeRecovery, backedUp, later := caller-1, caller+1, caller+2
	record, restored := deploy("restored", operator.Manifest{Service: id.Service{Name: "shop", Incarnation: backedUp}}.RestoredFrom())
	_, again := deploy("restored-again", operator.Manifest{Service: record.ID, Sources: record.AsSource()}.RestoredFrom())
	for _, svc := range []gateway.Service{restored, again} {
		if !svc.Inherits(beforeRecovery) || !svc.Inherits(backedUp) {
			t.Errorf("%s would run a forgotten key again", svc.ID.Name)
		}
		if svc.Inherits(caller) || svc.Inherits(later) {
			t.Errorf("%s would refuse a key that another service passes on", svc.ID.Name)
		}
	}
}

// That version recorded nothing of a restore in the catalog, so the source looks like any service that passes its keys on.
func TestAServiceThatAnEarlierVersionRestoredInheritsTheKeysOfASourceThatIsGone(t *testing.T) {
	t.Parallel()
	record, _ := deployer(t)("restored", catalog.Sources{})
	source := record.ID.Incarnation - 1
	testkit.Must(catalog.NoteLostSources(record.ID).Apply(&record))
	if _, restored := deployer(t)("restored", record.RestoredFrom); !restored.Inherits(source) {
		t.Error("it would run a forgotten key again")
	}
}

func TestAServiceThatAnEarlierVersionRestoredInheritsItsSourcesKeys(t *testing.T) {
	t.Parallel()
	deploy := deployer(t)
	source, _ := deploy("shop", catalog.Sources{})
	lost := catalog.Sources{UnlistedBefore: source.ID.Incarnation + 1} // as its leader says after the upgrade
	if _, restored := deploy("restored", lost); !restored.Inherits(source.ID.Incarnation) {
		t.Error("it would run a forgotten key again")
	}
}
