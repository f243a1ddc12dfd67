package catalog_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/controltest"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnEndingFromAnOldRecordForgetsNoHostThatItMissed(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*testing.T, *catalog.Catalog, id.Service) (catalog.Service, error){
		"a deletion": func(t *testing.T, a *catalog.Catalog, s id.Service) (catalog.Service, error) {
			return a.Delete(t.Context(), s)
		},
		"a recovery": func(t *testing.T, a *catalog.Catalog, s id.Service) (catalog.Service, error) {
			return a.Reincarnate(t.Context(), s, "a")
		},
		"a withdrawal": func(t *testing.T, a *catalog.Catalog, s id.Service) (catalog.Service, error) {
			return a.Withdraw(t.Context(), s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, _, service := rebuildBehind(t, name != "a withdrawal", func(b *catalog.Catalog, service id.Service) {
				testkit.Must(b.Activate(t.Context(), service))
				publish(t, b, service, 2, "brief.example")
			})
			ended := testkit.Must(end(t, a, service))
			wantVacated(t, a, "brief.example")
			check(t, a.SettleHosts(t.Context(), ended))
			if host := testkit.Must(a.Vacated(t.Context(), "heir", []string{"brief.example"})); host != "" {
				t.Errorf("all nodes have heard, and %s is still in doubt", host)
			}
		})
	}
}

// restoreBehind puts the catalog back to when a last followed it. Meanwhile shop has gained a host, of which b has heard, and given it up.
func restoreBehind(t *testing.T) (a *catalog.Catalog, service id.Service, serving catalog.Publication) {
	cluster := controltest.NewCluster(t, 1)
	behind := cluster.Config(node("a"))
	a, stop := follow(t, behind)
	service = deploy(t, a, declare("shop")).ID
	stop()
	restore := snapshot(t, cluster)
	b, stop := follow(t, cluster.Config(node("b")))
	publish(t, b, service, 2, "brief.example")
	stop()
	restore()
	a, _ = follow(t, behind)
	return a, service, deployed(declare("shop"), declare("shop", "brief.example"), declare("shop"))
}

func TestARecoveredCopyNamesTheHostsThatARestoredRecordHasMissed(t *testing.T) {
	t.Parallel()
	a, service, serving := restoreBehind(t)
	recovered := testkit.Must(a.Reincarnate(t.Context(), service, "a"))
	check(t, a.PublishRelease(t.Context(), recovered.ID, serving))
	wantVacated(t, a, "brief.example")
	other := deploy(t, a, declare("other", "other.example"))
	if host := testkit.Must(a.Vacated(t.Context(), "other", other.Spec.Hosts)); host != "" {
		t.Errorf("%s is in doubt", host)
	}
}

// To the catalog and to a, this is a deletion like any other.
func TestADeletionAfterARestoreForgetsNoHostThatOnlyACutOffNodeKnows(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "it is forgotten that a node may still lead") {
		return
	}
	a, service, _ := restoreBehind(t)
	testkit.Must(a.Delete(t.Context(), service))
	wantVacated(t, a, "brief.example")
}
