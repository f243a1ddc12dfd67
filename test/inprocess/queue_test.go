package inprocess

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/internal/testkit"
)

const queuedRoute = "writes: [{match: POST /events, consistency: eventual, queue: always}]\n"

// bookFor makes a booking at each interval, so that the ledger ages. It does so only when it records a write.
func (c *cluster) bookFor(at *machine, length, interval time.Duration) {
	for range length / interval {
		c.book(at, time.Now().String())
		time.Sleep(interval)
	}
}

// readStamp asks each machine that runs, and returns the answer of the one that leads.
func (c *cluster) readStamp(machines ...*machine) (exchange.Reading, error) {
	record, _ := c.registry.Service(serviceName)
	var all error
	for _, m := range machines {
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		reading, err := m.host.ReadStamp(ctx, record.ID)
		cancel()
		if err == nil {
			return reading, nil
		}
		all = errors.Join(all, err)
	}
	return exchange.Reading{}, all
}

// isTooLate delivers a queued write.
func (c *cluster) isTooLate(from *machine, key string, stamp exchange.Stamp) bool {
	record, _ := c.registry.Service(serviceName)
	_, err := from.gateway.DeliverQueued(c.t.Context(), &exchange.Request{
		Service: record.ID, Host: serviceName, Method: http.MethodPost, URI: "/stalls/1/bookings", Header: http.Header{},
		Write: true, Queued: true, Stamp: stamp, Key: key, Body: exchange.NewBody(nil),
	}, 10*time.Second)
	refused, ok := errors.AsType[*exchange.Refused](err)
	if err != nil && (!ok || refused.Code != exchange.TooLate) {
		c.t.Fatal(err)
	}
	return ok
}

func TestOnlyALeaderWithAQuorumGivesStamps(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("never", queuedRoute))
		leader, others := c.machines[0], c.machines[1:]
		testkit.Must(c.readStamp(leader))
		if _, err := c.readStamp(others...); err == nil {
			t.Error("a follower gave a stamp")
		}
		for _, m := range others {
			c.separate(leader, m)
		}
		if _, err := c.readStamp(leader); err == nil {
			t.Error("a leader that is cut off gave a stamp")
		}
	})
}

func TestASleepingServiceGivesStampsAndSleepsOn(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("5s", "idempotency: {keys: 16s}\n"+queuedRoute))
		c.bookFor(c.machines[0], time.Minute, time.Second)
		awake := testkit.Must(c.readStamp(c.machines...))
		// Only a copy that is open has an index.
		isOpen := func(status.Service) bool { return c.machines[0].host.Stats()[0].IndexReady }
		c.await("an index", isOpen)
		last := c.await("sleep", func(s status.Service) bool { return s.Asleep })
		for range 60 {
			time.Sleep(time.Second)
			if asleep := testkit.Must(c.readStamp(c.machines...)); asleep.Stamp != awake.Stamp || awake.Name == 0 {
				t.Fatalf("the stamp was %v, and is %v", awake, asleep)
			}
			if last = testkit.Must(c.machines[0].operator.Status(t.Context(), serviceName)); !last.Asleep {
				t.Fatal("the service has woken")
			}
		}
		if isOpen(last) {
			t.Error("the questions keep the copy from being suspended")
		}
	})
}

// A ledger without a queue passes few milestones, and no write need come before a site is cut off.
func TestADeployThatAddsAQueuedRouteLeavesAFreshStamp(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const keys = "idempotency: {keys: 80s}\n"
		c := newCluster(t, 1, 3)
		c.create(specWith("never", keys))
		c.bookFor(c.machines[0], time.Minute, 5*time.Second)
		request := requestFor("queued", specWith("never", keys+queuedRoute), "NAME")
		testkit.Must(c.machines[0].operator.Deploy(t.Context(), serviceName, request, func(operator.Progress) {}))
		if reading := testkit.Must(c.readStamp(c.machines...)); reading.Lag > 5*time.Second {
			t.Errorf("the stamp is %v old", reading.Lag)
		}
	})
}

func TestAStampOutlivesARecovery(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 3)
		c.create(specWith("never", "idempotency: {keys: 16s}\n"+queuedRoute))
		backup := c.machines[1]
		old := testkit.Must(c.readStamp(c.machines...)).Stamp
		if c.isTooLate(backup, "old", old) {
			t.Fatal("the first attempt did not run")
		}
		c.bookFor(backup, 90*time.Second, time.Second)
		fresh := testkit.Must(c.readStamp(c.machines...)).Stamp
		c.powerOff(c.machines[0])
		c.powerOff(c.machines[2])
		time.Sleep(5 * time.Minute)
		testkit.Check(t, c.recoverNow(backup))
		c.boot(c.machines[0])
		c.boot(c.machines[2])
		c.await("new copies", func(s status.Service) bool { return s.Redundant })
		if c.isTooLate(backup, "fresh", fresh) {
			t.Errorf("the stamp %v does not count at %v", fresh, testkit.Must(c.readStamp(c.machines...)))
		}
		if !c.isTooLate(backup, "old", old) {
			t.Errorf("the stamp %v still counts", old)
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
	inBubble(t, func(t *testing.T) { deliverTheLargestWrite(t, true) })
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

// The retry has a stamp of the lost history, and the ledger has passed its age when it comes.
func TestAStampFromBeforeARestoreOfEverythingRunsNoWriteTwice(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCluster(t, 1, 2)
		c.create(specWith("never", "f: 0\nidempotency: {keys: 80s}\n"+queuedRoute))
		member, other := c.machines[0], c.machines[1]
		stampAfter := func(length time.Duration) exchange.Stamp {
			c.bookFor(other, length, 5*time.Second)
			return testkit.Must(c.readStamp(member)).Stamp
		}
		early := stampAfter(5 * time.Second)
		snapshot := member.disk.Clone()
		lost := stampAfter(200 * time.Second)
		c.powerOff(member)
		member.disk = snapshot
		c.boot(member)
		if c.isTooLate(other, "one", early) {
			t.Fatal("the first attempt did not run")
		}
		present := stampAfter(225 * time.Second)
		if !c.isTooLate(other, "one", lost) {
			t.Errorf("the retry with the stamp %v was taken at %v", lost, present)
		}
		c.powerOff(member)
		c.boot(member)
		if c.isTooLate(other, "two", present) {
			t.Error("a stamp of the present history did not outlast a loss of power")
		}
	})
}
