package admin_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/tenant"
)

func TestATenantHasFewLargeServicesAndANeighbourHasItsOwn(t *testing.T) {
	f, terms := start(t), tenant.DefaultTerms()
	terms.LargeServices = 2
	alice, _ := f.asTenant("alice", terms)
	mallory, _ := f.asTenant("mallory", terms)
	const large, refusal = "resources: {disk: 10GiB}", "mallory may have 2 services whose resources.disk is over 2GiB"

	// Specs that name no disk are all admitted, even if they race.
	outcomes := make([]error, 6)
	var racing sync.WaitGroup
	for i := range outcomes {
		racing.Go(func() { outcomes[i] = mallory.deployNamed(fmt.Sprint("racer", i), "") })
	}
	racing.Wait()
	byDisk := map[int64][]string{}
	for i, err := range outcomes {
		check(t, err)
		service, err := f.Nodes["a"].Catalog.Fetch(t.Context(), fmt.Sprint("racer", i))
		check(t, err)
		byDisk[service.Spec.Resources.DiskBytes] = append(byDisk[service.Spec.Resources.DiskBytes], service.ID.Name)
	}
	full, small := byDisk[terms.Resources.DiskBytes], byDisk[tenant.SmallDiskBytes]
	if len(full) != 2 || len(small) != 4 {
		t.Fatalf("the services got these disks: %v", byDisk)
	}

	wantError(t, mallory.deployNamed("another", large), admin.Forbidden, refusal)
	wantError(t, mallory.deployNamed(small[0], large), admin.Forbidden, refusal)
	check(t, alice.deployNamed("shop", large))
	check(t, mallory.client.Delete(t.Context(), full[0], false))
	check(t, mallory.deployNamed("another", large))
}
