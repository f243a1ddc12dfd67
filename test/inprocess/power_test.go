package inprocess

import (
	"crypto/rand"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/control/mover"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (c *cluster) changePower(power release.Power) operator.Deployed {
	request := release.Request{ID: rand.Text(), Power: power, Unrehearsed: true}
	return testkit.Must(c.machines[0].operator.Deploy(c.t.Context(), serviceName, request, func(operator.Progress) {}))
}

func TestOnlyCodeThatHasNeverServedHasItsPortDoubted(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("never", ""))
		primary := c.awaitRedundant()
		doubted := &primary.platform.doubtedPorts
		deploy := func(request release.Request) {
			request.ID = rand.Text()
			testkit.Must(primary.operator.Deploy(t.Context(), serviceName, request, func(operator.Progress) {}))
		}
		doubted.Store(0)
		for _, power := range []release.Power{release.Restart, release.Stop, release.Start} {
			c.changePower(power)
		}
		deploy(release.Request{Set: testkit.Must(primary.host.Vault.Seal(serviceName, map[string]string{"KEY": "new"}))})
		if doubted.Load() != 0 {
			t.Errorf("%d starts of code that has served have doubted its port", doubted.Load())
		}
		deploy(release.Request{Code: &release.Code{Spec: specWith("never", ""), ImageDigest: "sha256:1"}})
		if doubted.Load() == 0 {
			t.Error("the port of a new image was not doubted")
		}
	})
}

func TestAStoppedServiceStaysStoppedAndRedundantUntilItIsStarted(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 4)
		c.create(specWith("1m", "schedule: [{cron: '* * * * *', command: [tidy]}]\n"))
		first := c.awaitRedundant()
		c.book(first, "ann")
		if c.changePower(release.Stop).Unchanged || !c.changePower(release.Stop).Unchanged {
			t.Error("only the first stop should change anything")
		}
		starts := c.count("app-ready")
		expectStopped := func(at *machine) {
			t.Helper()
			if s := c.awaitRedundantAt(at); !s.Stopped || s.Problem != "" {
				t.Fatalf("the status is %+v", s)
			}
			for _, method := range []string{"GET", "POST"} {
				code, header, body := c.sendWith(at, http.Header{}, method, "/stalls/1/bookings", "")
				if code != http.StatusServiceUnavailable || header.Get("Driftwell-Error") != "stopped" {
					t.Fatalf("a %s got %d: %s", method, code, body)
				}
			}
		}
		expectStopped(first)

		other := c.machines[(slices.Index(c.machines, first)+1)%len(c.machines)]
		c.powerOff(first)
		time.Sleep(3 * time.Minute)
		expectStopped(other) // The spare site has taken its place.
		for _, m := range c.machines {
			if m != first {
				c.killProcess(m)
			}
			c.boot(m)
			c.awaitRedundant()
		}
		c.change(other, mover.MovePrimary, first.Site)
		expectStopped(other)
		if c.count("app-ready") != starts {
			t.Error("the app has run meanwhile")
		}

		for _, power := range []release.Power{release.Start, release.Restart} {
			starts++
			c.changePower(power)
			if got := c.customers(other); !slices.Equal(got, []string{"ann"}) || c.count("app-ready") != starts {
				t.Errorf("after the %s, the app has started %d times of %d, and has %v", power, c.count("app-ready"), starts, got)
			}
		}
	})
}

func TestAServiceThatIsStoppedWithoutTheCatalogCanBeStartedWithoutIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, declared := newCluster(t, 1, 3), specWith("1m", "")
		declared.Reads[0].Consistency = consistency.Static
		c.create(declared)
		at := c.awaitRedundant()
		record, _ := c.registry.Service(serviceName)
		for _, m := range c.machines {
			m.oldRecord.Store(&record)
			m.routesBy.Store(&record)
		}
		expect := func(when, path string, want int) {
			if code, body := c.send(at, "GET", path, ""); code != want {
				t.Errorf("%s, %s got %d: %s", when, path, code, body)
			}
		}
		const cached, other = sizePath + "?cached", sizePath + "?other"
		expect("at first", cached, http.StatusOK)
		c.changePower(release.Stop)
		expect("after the stop", other, http.StatusServiceUnavailable)
		expect("once the gateway has heard of the stop", cached, http.StatusServiceUnavailable)
		c.changePower(release.Start)
		expect("after the start", cached, http.StatusOK)

		for _, m := range c.machines {
			m.oldRecord.Store(nil)
		}
		time.Sleep(time.Minute)
		if now, _ := c.registry.Service(serviceName); now.Release != record.Release+2 {
			t.Errorf("the catalog has release %d", now.Release)
		}
	})
}
