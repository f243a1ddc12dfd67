package catalog_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/tenant"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func byHost(most int) spec.Instances {
	return spec.Instances{Create: spec.CreateOnWrite, Max: most, Rate: 1}
}

func keyed(name string, most int, hosts ...string) spec.Spec {
	s := declare(name, hosts...)
	s.Instances = byHost(most)
	return s
}

// twoNodesAndATenant gives acme ten instances.
func twoNodesAndATenant(t *testing.T) (a, b *catalog.Catalog) {
	cluster := controltest.NewCluster(t, 1)
	a, _ = follow(t, cluster.Config(node("a")))
	b, _ = follow(t, cluster.Config(node("b")))
	awaitOpen(t, a)
	awaitOpen(t, b)
	check(t, b.LearnTenant(testkit.Must(a.EditTenant(t.Context(), "acme", func(record *tenant.Tenant) error {
		record.Exists, record.Instances = true, 10
		return nil
	}))))
	return a, b
}

func deployForAcme(t *testing.T, c *catalog.Catalog, declared spec.Spec) catalog.Service {
	service := testkit.Must(c.Create(t.Context(), "acme", declared, "sha256:0", "a"))
	return testkit.Must(c.Activate(t.Context(), service.ID))
}

func wantOneWinner(t *testing.T, changes ...func() error) {
	t.Helper()
	outcomes, winners := make([]error, len(changes)), 0
	var racing sync.WaitGroup
	for i, change := range changes {
		racing.Go(func() { outcomes[i] = change() })
	}
	racing.Wait()
	for _, err := range outcomes {
		if err == nil {
			winners++
		} else {
			wantConflict(t, "a change that lost", err)
		}
	}
	if winners != 1 {
		t.Fatalf("%d changes succeeded: %v", winners, outcomes)
	}
}

func TestChangesThatRaceDoNotPassATenantsLimitOnInstances(t *testing.T) {
	t.Parallel()
	a, b := twoNodesAndATenant(t)
	changes := []func() error{func() error {
		_, err := b.Create(t.Context(), "acme", keyed("new", 6), "sha256:0", "b")
		return err
	}}
	for i, at := range []*catalog.Catalog{a, b, a, b} {
		service := deployForAcme(t, at, keyed(fmt.Sprint("s", i), 1))
		service.ReservedInstances = byHost(7)
		changes = append(changes, func() error { return at.PublishRelease(t.Context(), service.ID, service.Publication) })
	}
	wantOneWinner(t, changes...)
}

func TestRoomForInstancesIsFreeAsSoonAsItIsGivenUp(t *testing.T) {
	t.Parallel()
	a, b := twoNodesAndATenant(t)
	shop := deployForAcme(t, a, keyed("shop", 1))
	pending := shop.Publication
	pending.ReservedInstances = byHost(10)
	check(t, a.PublishRelease(t.Context(), shop.ID, pending))
	if _, err := b.Create(t.Context(), "acme", keyed("other", 1), "sha256:0", "b"); !errors.Is(err, catalog.ErrNoRoom) {
		t.Errorf("beside the reservation, a deploy got %v", err)
	}
	check(t, a.PublishRelease(t.Context(), shop.ID, shop.Publication)) // The release has failed.
	deployForAcme(t, b, keyed("other", 9))
}

func TestOfAKeyAndAHostThatRaceForOneNameOnlyOneGetsIt(t *testing.T) {
	t.Parallel()
	a, b := twoNodesAndATenant(t)
	for round := range 5 {
		above := fmt.Sprintf("rooms%d.example", round)
		rooms := deploy(t, a, declare(fmt.Sprint("rooms", round)))
		rooms.ReservedHosts, rooms.ReservedInstances = []string{above}, byHost(1)
		wantOneWinner(t, func() error { return a.PublishRelease(t.Context(), rooms.ID, rooms.Publication) }, func() error {
			_, err := b.Create(t.Context(), "", declare(fmt.Sprint("stall", round), "ada."+above), "sha256:0", "b")
			return err
		})
	}
}

// A recovery or a restore brings such a release.
func TestAReleaseThatReservedNothingGoesWithoutWhatHasPassedToOthers(t *testing.T) {
	t.Parallel()
	a, _ := twoNodesAndATenant(t)
	shop := deployForAcme(t, a, keyed("shop", 1))
	deployForAcme(t, a, keyed("other", 6, "ada.shop.example", "rooms.example"))
	earlier := catalog.Publication{Release: 2, Spec: keyed("shop", 9, "shop.example", "bob.rooms.example", "own.example")}
	check(t, a.PublishRelease(t.Context(), shop.ID, earlier))
	shop, _ = a.Service("shop")
	if shop.Spec.Instances.Max != 4 || fmt.Sprint(shop.Spec.Hosts) != "[own.example]" || !shop.Shows(earlier) {
		t.Errorf("it has %d instances and the hosts %v", shop.Spec.Instances.Max, shop.Spec.Hosts)
	}
}
