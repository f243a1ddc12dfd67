package inprocess

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/testkit"
)

// This platform runs no commands, so each run ends as soon as its time has been claimed.
func TestAScheduleWakesASleepingServiceBrieflyThoughItsLeaderIsLost(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("1m", "schedule: [{cron: '*/3 * * * *', command: [tidy]}]\n"))
		first := c.awaitRedundant()
		asleep := func(s status.Service) bool { return s.Asleep }
		c.await("sleep", asleep)
		c.powerOff(first)
		due := time.Now().Truncate(3 * time.Minute).Add(3 * time.Minute)
		time.Sleep(time.Until(due) - time.Second)
		starts := c.count("primary-started")
		time.Sleep(30 * time.Second)

		other := c.machines[0]
		if other == first {
			other = c.machines[1]
		}
		record, _ := other.operator.Catalog.Service(serviceName)
		last := testkit.Must(other.operator.Jobs(t.Context(), record.ID)).Jobs[0].Last
		if woken := c.count("primary-started") - starts; woken != 1 || last == nil || !last.Time.Equal(due) {
			t.Errorf("it was woken %d times for %v, and the last run is %+v", woken, due, last)
		}
		if !testkit.Must(other.operator.Status(t.Context(), serviceName)).Asleep {
			t.Error("it has stayed awake")
		}
	})
}
