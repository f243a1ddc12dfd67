package inprocess

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/load"
)

// A holder whose machine has restarted has nothing else by which to show that a write is not too old.
func TestTheCatalogFollowsTheLedgersAgeOnlyIfARouteHasAQueue(t *testing.T) {
	const queued = "writes: [{match: POST /events, consistency: eventual, queue: always}]\n"
	const longKeys, shortKeys = "idempotency: {keys: 160s}\n", "idempotency: {keys: 1s}\n" // a step is 10 s with either
	for name, test := range map[string]struct {
		spec                    string
		runFor, atLeast, atMost time.Duration
	}{
		"none":                 {longKeys, 40 * time.Second, 0, 0},
		"one":                  {longKeys + queued, 40 * time.Second, 20 * time.Second, 40 * time.Second},
		"forgetting in a step": {shortKeys + queued, 8 * time.Second, time.Second, 8 * time.Second},
	} {
		follow := func(t *testing.T) {
			c := newCluster(t, 1, 2)
			c.create(testkit.Must(spec.Parse("market.yaml", []byte(marketSpec+"f: 0\n"+test.spec))))
			m := c.machines[0]
			run := testkit.Must(load.Start(t.Context(), load.Config{
				Host: serviceName, Path: filepath.Join(t.TempDir(), "record"), Patience: time.Minute, Dial: port{c.net, "", t.Context()}.Dial,
				Gateways: []load.Gateway{{Site: string(m.Site), URL: "http://" + m.Gateway}}, Demand: func(string, time.Duration) float64 { return 10 },
			}))
			time.Sleep(test.runFor)
			record, _ := c.registry.Service(serviceName)
			if age := record.LedgerAge; age > test.atMost || age < test.atLeast {
				t.Errorf("the catalog has the age %v after %v", age, test.runFor)
			}
			testkit.Check(t, run.Finish())
		}
		t.Run(name, func(t *testing.T) { inBubble(t, follow) })
	}
}

func TestARecoveryTellsTheAgeFromWhichItsLedgerGoesOn(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("never", "writes: [{match: POST /events, consistency: eventual, queue: always}]\n"))
		backup, began := c.machines[1], time.Now()
		time.Sleep(5 * time.Second)
		c.bookMany(backup, "saved", 1)
		c.powerOff(c.machines[0])
		c.powerOff(c.machines[2])
		most := time.Since(began) + 10*time.Second
		time.Sleep(20 * time.Second)
		testkit.Check(t, c.recoverNow(backup))
		record, _ := c.registry.Service(serviceName)
		if age := record.RecoveredAges[record.ID.Incarnation]; age < 5*time.Second || age > most {
			t.Errorf("the catalog has the age %v", age)
		}
	})
}

// The members may know of two histories though the catalog does not. One history's ages say nothing of the other's.
func TestARecoveryFromAChosenCopyTellsOfNoAge(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("never", "writes: [{match: POST /events, consistency: eventual, queue: always}]\n"))
		backup := c.machines[1]
		c.bookMany(backup, "saved", 1)
		c.powerOff(c.machines[0])
		c.powerOff(c.machines[2])
		time.Sleep(20 * time.Second)
		plan := testkit.Must(backup.operator.PlanRecoveryFrom(t.Context(), serviceName, backup.Name))
		testkit.Check(t, backup.operator.Recover(t.Context(), serviceName, plan))
		if record, _ := c.registry.Service(serviceName); len(record.RecoveredAges) > 0 {
			t.Errorf("the catalog has the ages %v", record.RecoveredAges)
		}
	})
}

// narrow gives the bulk from one machine to another 0.5 Mbit/s.
func (c *cluster) narrow(from, to *machine) {
	c.net.update(func() { c.net.bulkBytesPerSecond[[2]string{string(from.Name), string(to.Name)}] = 0.5e6 / 8 })
}

// deliverTheLargestWrite has d deliver it to a, directly or through another member.
func deliverTheLargestWrite(t *testing.T, relayed bool) {
	c := newClusterOn(t, 1, 4, byAlphabet)
	c.create(awakeSpec(""))
	primary, holder := c.machines[0], c.machines[3]
	for _, m := range c.machines[1:] {
		c.narrow(m, primary)
	}
	if relayed {
		c.separate(holder, primary)
		time.Sleep(10 * time.Second)
	}
	c.book(holder, "first")
	record, _ := c.registry.Service(serviceName)
	req := &exchange.Request{
		Service: record.ID, Host: serviceName, Method: http.MethodPost, URI: "/stalls/1/bookings", Header: http.Header{},
		Write: true, Queued: true, Key: "large", Body: exchange.NewBody(make([]byte, queue.MaxBodyBytes)),
	}
	if _, err := holder.gateway.DeliverQueued(t.Context(), req, 2*time.Second); err != nil {
		t.Errorf("the write was not delivered: %v", err)
	}
}

func TestADeliveryGoesOnWhileItsBytesMove(t *testing.T) {
	inBubble(t, func(t *testing.T) { deliverTheLargestWrite(t, false) })
}

func TestADeliveryGoesOnWhileItsBytesMoveBeyondARelay(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, "the write was not delivered") {
		return
	}
	testkit.Bubble(t, func(t *testing.T) { deliverTheLargestWrite(t, true) })
}

// Each call waits behind the earlier ones. The later ones do not keep one alive that has been sent.
func TestACallGoesOnOnlyWhileItsBytesMove(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		from, to := c.machines[0], c.machines[1]
		to.host.Peers.Handle("answer", func(context.Context, id.Node, []byte) ([]byte, error) { return nil, nil })
		to.host.Peers.Handle("hang", func(ctx context.Context, _ id.Node, _ []byte) ([]byte, error) { <-ctx.Done(); return nil, nil })
		time.Sleep(5 * time.Second)
		c.narrow(from, to)
		var calls sync.WaitGroup
		for i, method := range []string{"answer", "answer", "hang", "answer", "answer", "answer"} {
			calls.Go(func() {
				ctx, cancel := notify.WithStallTimeout(t.Context(), 10*time.Second)
				defer cancel()
				began := time.Now()
				_, err := from.host.Peers.Call(ctx, to.Name, method, make([]byte, 2e6)) // 32 s on the link
				if took := time.Since(began); (err != nil) != (method == "hang") || err != nil && took > 150*time.Second {
					t.Errorf("call %d ended after %v with %v", i, took, err)
				}
			})
			time.Sleep(time.Second)
		}
		calls.Wait()
	})
}

// A write's first attempt may run and be forgotten while its retry waits at holders that are away, so no delivery tells the ledger of that date.
func TestALedgerThatHasGoneBackMakesUpTheAgeInTheCatalog(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		c.create(specWith("never", "f: 0\nidempotency: {keys: 8s}\nwrites: [{match: POST /events, consistency: eventual, queue: always}]\n"))
		member, other := c.machines[0], c.machines[1]
		ageAfter := func(seconds int) time.Duration {
			for range seconds {
				c.book(other, time.Now().String())
				time.Sleep(time.Second)
			}
			record, _ := c.registry.Service(serviceName)
			return record.LedgerAge
		}
		ageAfter(1)
		snapshot := member.disk.Clone()
		lost := ageAfter(60)
		c.powerOff(member)
		member.disk = snapshot
		c.boot(member)
		if age := ageAfter(30); age <= lost {
			t.Errorf("writes are still dated %v, which is ahead of the ledger", age)
		}
	})
}

// The catalog goes back with the member, so only the retry has the lost date, and the ledger has passed that when it comes.
func TestADateFromBeforeARestoreOfEverythingRunsNoWriteTwice(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		c.create(specWith("never", "f: 0\nidempotency: {keys: 80s}\nwrites: [{match: POST /events, consistency: eventual, queue: always}]\n"))
		member, other := c.machines[0], c.machines[1]
		dateAfter := func(seconds int) time.Duration {
			for range seconds / 5 {
				c.book(other, time.Now().String())
				time.Sleep(5 * time.Second)
			}
			record, _ := c.registry.Service(serviceName)
			return record.LedgerAge
		}
		record, _ := c.registry.Service(serviceName)
		tooLate := func(key string, date time.Duration) bool {
			_, err := other.gateway.DeliverQueued(t.Context(), &exchange.Request{
				Service: record.ID, Host: serviceName, Method: http.MethodPost, URI: "/stalls/1/bookings", Header: http.Header{},
				Write: true, Queued: true, AcceptedAt: date, Key: key, Body: exchange.NewBody(nil),
			}, 10*time.Second)
			refused, ok := errors.AsType[*exchange.Refused](err)
			if err != nil && (!ok || refused.Code != exchange.TooLate) {
				t.Fatal(err)
			}
			return ok
		}
		early := dateAfter(5)
		snapshot := member.disk.Clone()
		lost := dateAfter(160)
		c.powerOff(member)
		member.disk = snapshot
		c.registry.update(func(s *catalog.Service) bool { s.LedgerAge = early; return true })
		c.boot(member)
		if tooLate("one", early) {
			t.Fatal("the first attempt did not run")
		}
		present := dateAfter(175)
		if !tooLate("one", lost) {
			t.Errorf("the retry with the date %v was taken at %v", lost, present)
		}
		c.powerOff(member)
		c.boot(member)
		if tooLate("two", present) || tooLate("three", exchange.OnlyByName(present)) {
			t.Error("a date of the present history did not outlast a loss of power")
		}
	})
}

// A restart may have been a restore. A write with a later date than the recovered age could then have run at any age since.
func TestARecoveryAfterARestartTellsOfNoAge(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("never", "writes: [{match: POST /events, consistency: eventual, queue: always}]\n"))
		backup := c.machines[1]
		for _, m := range c.machines {
			c.powerOff(m)
		}
		for _, m := range c.machines {
			c.boot(m)
		}
		time.Sleep(20 * time.Second)
		c.bookMany(backup, "saved", 1)
		c.powerOff(c.machines[0])
		c.powerOff(c.machines[2])
		time.Sleep(20 * time.Second)
		testkit.Check(t, c.recoverNow(backup))
		if record, _ := c.registry.Service(serviceName); len(record.RecoveredAges) > 0 {
			t.Errorf("the catalog has the ages %v", record.RecoveredAges)
		}
	})
}
