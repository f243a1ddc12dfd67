package inprocess

import (
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func dozingSpec(more string) spec.Spec {
	return testkit.Must(spec.Parse("market.yaml", []byte(strings.Replace(marketSpec, "sleep:", "doze:", 1)+more)))
}

// newDozing returns once an app with a slow start and a stop_grace dozes.
func newDozing(t *testing.T, more string) *polled {
	c := &polled{cluster: newCluster(t, 1, 4), spec: dozingSpec("stop_grace: 2s\n" + more)}
	c.spec.Env = map[string]string{startEnv: "10s"}
	c.create(c.spec)
	c.findRoles()
	c.awaitDoze()
	return c
}

func (c *cluster) awaitDoze() {
	c.await("the app to doze", func(s status.Service) bool { return s.Dozing && s.Asleep })
}

func TestAFaultKeepsEveryPromiseThoughTheAppDozes(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		counts := runStormOn(t, seed, dozingSpec(""))
		t.Log(counts)
		if counts["dozing"] == 0 {
			t.Error("the app never dozed")
		}
	})
}

func TestADozingAppAnswersWithoutAStartAndSleepsInTheEnd(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newDozing(t, "")
		starts := c.count("app-ready")
		for range 2 {
			time.Sleep(10 * time.Minute)
			if open := openCopies(c.machines); len(open) != 1 {
				t.Errorf("the copies at %v are open, and only the primary's is needed", open)
			}
			if !c.tryToBook(c.backup, "waking") || c.count("app-ready") != starts || c.primary.platform.graces.Load() != 0 {
				t.Fatal("the app did not simply go on")
			}
		}
		c.awaitDoze()
		c.primary.memoryBytes.Store(2 * dozerBytes)
		time.Sleep(time.Minute)
		c.primary.expectStop(t, 0)
		if open := openCopies(c.machines); len(open) != 0 || c.count("asleep") != 1 {
			t.Errorf("the node needs the room, and the copies at %v are open", open)
		}
	})
}

func TestADozingAppIsThawedForItsStopGrace(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*polled){
		"a move":     (*polled).moveToBackup,
		"a deploy":   func(c *polled) { c.spec.Env = nil; c.deploy("quick") },
		"a shutdown": func(c *polled) { c.shutDown() },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newDozing(t, "")
				stop(c)
				c.primary.expectStop(t, 0)
				c.bookMany(c.backup, "after", 1)
			})
		})
	}
}

func TestAScheduleThawsADozingApp(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newDozing(t, "schedule: [{cron: '*/3 * * * *', command: [tidy]}]\n")
		due := time.Now().Add(time.Minute).Truncate(3 * time.Minute).Add(3 * time.Minute)
		starts := c.count("app-ready")
		time.Sleep(time.Until(due) + 30*time.Second)
		record, _ := c.registry.Service(serviceName)
		last := testkit.Must(c.backup.operator.Jobs(t.Context(), record.ID)).Jobs[0].Last
		if last == nil || !last.Time.Equal(due) || c.count("app-ready") != starts {
			t.Errorf("the last run is %+v, and one was due at %v", last, due)
		}
		c.awaitDoze()
	})
}

func TestATenantsAppSleepsAndDoesNotDoze(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.tenant = "alice"
		c.create(dozingSpec(""))
		c.await("sleep", func(s status.Service) bool { return s.Asleep })
		if c.count("dozing") != 0 {
			t.Error("it has dozed")
		}
	})
}
