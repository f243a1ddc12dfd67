package inprocess

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
)

func TestALeaderSaysThatItsServiceBeganAsABackupWithoutSources(t *testing.T) {
	for name, c := range map[string]struct {
		reason  string
		sources []id.Incarnation
		areLost bool
	}{
		"deployed":              {},
		"restored":              {reason: "restore", sources: []id.Incarnation{7}},
		"restored by version 1": {reason: "restore", areLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				cluster := newCluster(t, 1, 3)
				cluster.firstReason = c.reason
				cluster.create(specWith("never", ""))
				cluster.registry.update(func(s *catalog.Service) bool { s.RestoredFrom.Incarnations = c.sources; return true })
				cluster.powerOff(cluster.machines[0])
				cluster.book(cluster.machines[1], "ada")
				time.Sleep(time.Minute)
				if record, _ := cluster.registry.Service(serviceName); record.RestoredFrom.AreLost() != c.areLost {
					t.Errorf("its sources are %+v", record.RestoredFrom)
				}
			})
		})
	}
}
