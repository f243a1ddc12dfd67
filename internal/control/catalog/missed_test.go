package catalog_test

import (
	"testing"

	"github.com/driftwell/driftwell/internal/control/catalog"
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
			a, startB, service := rebuildBehind(t, name != "a withdrawal", func(b *catalog.Catalog, service id.Service) {
				testkit.Must(b.Activate(t.Context(), service))
				publish(t, b, service, 2, "brief.example")
			})
			_, err := end(t, a, service)
			wantSealed(t, "the ending", err)
			startB()
			if name == "a withdrawal" {
				_, err := end(t, a, service)
				wantConflict(t, "withdrawing a deploy that has finished", err)
				return
			}
			ended := testkit.Must(end(t, a, service))
			if name == "a recovery" { // Its copy has missed the deploy too.
				check(t, a.PublishRelease(t.Context(), ended.ID, deployed(declare("shop"))))
				ended = testkit.Must(a.Fetch(t.Context(), "shop"))
			}
			wantVacated(t, a, "brief.example")
			check(t, a.SettleHosts(t.Context(), ended))
			if host := testkit.Must(a.Vacated(t.Context(), "heir", []string{"brief.example"})); host != "" {
				t.Errorf("all nodes have heard, and %s is still in doubt", host)
			}
		})
	}
}

// restoreBehind puts the catalog back to when a last followed it, and says so. Meanwhile
// shop has gained a host, of which only b has heard. The catalog is sealed until b is started.
func restoreBehind(t *testing.T) (a *catalog.Catalog, startB func(), service id.Service) {
	cluster, behind, ahead, service := pair(t)
	restore := cluster.AnnouncedSnapshot()
	visit(t, behind) // for the roll call, since the snapshot took a restart
	b, stop := follow(t, ahead)
	awaitOpen(t, b)
	publish(t, b, service, 2, "brief.example")
	stop()
	restore()
	a, _ = follow(t, behind)
	return a, func() {
		_, stop := follow(t, ahead)
		awaitOpen(t, a)
		stop()
	}, service
}

func TestARecoveryAfterARestoreForgetsNoHostThatItsCopyHasMissedToo(t *testing.T) {
	t.Parallel()
	a, startB, service := restoreBehind(t)
	_, err := a.Reincarnate(t.Context(), service, "a")
	wantSealed(t, "the recovery", err)
	startB()
	recovered := testkit.Must(a.Reincarnate(t.Context(), service, "a"))
	check(t, a.PublishRelease(t.Context(), recovered.ID, deployed(declare("shop"))))
	wantVacated(t, a, "brief.example")
	other := deploy(t, a, declare("other", "other.example"))
	if host := testkit.Must(a.Vacated(t.Context(), "other", other.Spec.Hosts)); host != "" {
		t.Errorf("%s is in doubt", host)
	}
}

func TestADeletionAfterARestoreForgetsNoHostThatOnlyACutOffNodeKnows(t *testing.T) {
	t.Parallel()
	a, startB, service := restoreBehind(t)
	_, err := a.Delete(t.Context(), service)
	wantSealed(t, "the deletion", err)
	startB()
	testkit.Must(a.Delete(t.Context(), service))
	wantVacated(t, a, "brief.example")
}
