package catalog_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

func permit(service string, from, to id.Site) placement.Permit {
	return placement.Permit{Service: id.Service{Name: service, Incarnation: 1}, Node: id.Node(to), From: from, To: to}
}

func TestRacersNeverExceedASitesPermits(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	await(t, "the catalog answers", c.Connected)
	var racing sync.WaitGroup
	for i := range 16 {
		racing.Go(func() {
			if err := c.Grant(t.Context(), permit(fmt.Sprint("s", i), "hub", id.Site(fmt.Sprint("spoke", i)))); err != nil {
				wantConflict(t, "losing the race", err)
			}
		})
	}
	racing.Wait()
	held, err := c.Permits(t.Context())
	check(t, err)
	if len(held) != placement.PermitsPerSite {
		t.Fatalf("the permits are %v", held)
	}

	late := permit("late", "elsewhere", "hub")
	wantConflict(t, "a copy to a busy site", c.Grant(t.Context(), late))
	check(t, c.Grant(t.Context(), held[0]))
	check(t, c.Release(t.Context(), held[0]))
	check(t, c.Grant(t.Context(), late))
	repair := permit("repair", "hub", "elsewhere")
	repair.Urgent = true
	check(t, c.Grant(t.Context(), repair))
}

func TestOnlyAPermitThatIsRenewedLasts(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	await(t, "the catalog answers", c.Connected)
	living, dead, waiting := permit("living", "a", "b"), permit("dead", "c", "d"), permit("waiting", "d", "c")
	check(t, c.Grant(t.Context(), living))
	check(t, c.Grant(t.Context(), dead))
	wantConflict(t, "a second copy on a link", c.Grant(t.Context(), waiting))
	await(t, "the dead holder's permit runs out", func() bool {
		check(t, c.Grant(t.Context(), living))
		wantConflict(t, "a second copy on the living holder's link", c.Grant(t.Context(), permit("rival", "a", "b")))
		return c.Grant(t.Context(), waiting) == nil
	})
}

func TestAFreedPermitGoesToTheBusiestThatWaits(t *testing.T) {
	t.Parallel()
	c, _ := follow(t, controltest.NewCluster(t, 1).Config(node("a")))
	await(t, "the catalog answers", c.Connected)
	first, quiet, busy := permit("first", "a", "b"), permit("quiet", "a", "b"), permit("busy", "a", "b")
	quiet.Gain, busy.Gain = 1, 100
	check(t, c.Grant(t.Context(), first))
	for _, p := range []placement.Permit{quiet, busy} {
		if err := c.Grant(t.Context(), p); !errors.Is(err, catalog.ErrNextInLine) {
			t.Fatalf("%s got %v", p.Service.Name, err)
		}
	}
	check(t, c.Release(t.Context(), first))
	wantConflict(t, "the quiet service, though it asks first", c.Grant(t.Context(), quiet))
	check(t, c.Grant(t.Context(), busy))
	held, err := c.Permits(t.Context())
	check(t, err)
	if len(held) != 1 || held[0].Service != busy.Service {
		t.Errorf("the permits are %v", held)
	}
}

// Each write makes all who are asking at that moment begin again.
func TestCopiesThatGainNothingWaitWithoutWriting(t *testing.T) {
	t.Parallel()
	cluster := controltest.NewCluster(t, 1)
	c, _ := follow(t, cluster.Config(node("a")))
	await(t, "the catalog answers", c.Connected)
	check(t, c.Grant(t.Context(), permit("first", "a", "b")))
	for i := range 10 {
		wantConflict(t, "a sleeper's repair", c.Grant(t.Context(), permit(fmt.Sprint("s", i), "a", "b")))
	}
	stored, err := rawClient(t, cluster).Get(t.Context(), "/driftwell/permits/", clientv3.WithPrefix())
	check(t, err)
	if stored.Count != 1 {
		t.Errorf("%d permits and places are stored", stored.Count)
	}
}
