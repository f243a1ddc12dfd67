package e2e_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/driftwell/driftwell/internal/queue"
	"github.com/driftwell/driftwell/test/browser"
	"github.com/driftwell/driftwell/test/rig"
)

const (
	alwaysQueued   = "POST /stalls/1/bookings"
	fallbackQueued = "POST /stalls/2/bookings"
)

// deployQueueing deploys a service whose group is in Europe, beside some sites in Asia that are nearer to each other.
func deployQueueing(t *testing.T, more rig.Spec, asia ...string) (*rig.Cluster, *rig.Service) {
	topology := rig.Sites(30*time.Millisecond, append([]string{"london", "paris", "dublin"}, asia...)...)
	for _, sites := range [][]string{{"london", "paris", "dublin"}, asia} {
		for i, a := range sites {
			for _, b := range sites[i+1:] {
				topology.RTTMillis[a][b] = 2
			}
		}
	}
	c := rig.Up(t, topology)
	return c, c.Deploy(rig.Hostile("journal").With(more).With(rig.Spec{"writes": []rig.Spec{
		{"match": alwaysQueued, "consistency": "eventual", "queue": "always"},
		{"match": fallbackQueued, "consistency": "eventual", "queue": "fallback"},
	}}), "--primary", "london")
}

// cutOffFromEurope first makes one booking through the sites, so that they are sure to know of the service.
func cutOffFromEurope(s *rig.Service, sites ...string) {
	c := s.Cluster
	for _, site := range sites {
		awaitOutcome(s, "201", site+"-1", fallbackQueued, aBooking, "Idempotency-Key", "live")
	}
	for _, site := range sites {
		for _, other := range []string{"london", "paris", "dublin"} {
			c.Must(c.Cut(c.T.Context(), site, other, false))
		}
	}
	c.Eventually("the sites to notice", func() error {
		for _, site := range sites {
			if up := int(c.Metrics(site + "-1").Sum("driftwell_peer_up")); up != len(sites)-1 {
				return fmt.Errorf("%s has %d peers", site, up)
			}
		}
		return nil
	})
}

// awaitOutcome sends a request until it has that outcome.
func awaitOutcome(s *rig.Service, outcome, node, request, body string, headers ...string) (a rig.Answer) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually(request+" to give "+outcome, func() error {
		if a = s.Send(node, request, body, headers...); a.Outcome() != outcome {
			return fmt.Errorf("it gives %s: %s", a.Outcome(), a.Body)
		}
		return nil
	})
	return a
}

func awaitQueue(s *rig.Service, node, what string, wanted func(queue.Listing) bool) (listing queue.Listing) {
	s.Cluster.T.Helper()
	s.Cluster.Eventually(what, func() error {
		listing = queue.Listing{}
		if err := s.Cluster.At(node).TryJSON(&listing, "queue", s.Name); err != nil || !wanted(listing) {
			return fmt.Errorf("the queue is %+v (%w)", listing, err)
		}
		return nil
	})
	return listing
}

func expectBookingsAt(s *rig.Service, stall, want int) {
	s.Cluster.T.Helper()
	var got struct{ Bookings int }
	s.Cluster.Must(s.Expect("200", "london-1", fmt.Sprint("GET /stalls/", stall), "").Decode(&got))
	if got.Bookings != want {
		s.Cluster.T.Errorf("stall %d has %d bookings, want %d", stall, got.Bookings, want)
	}
}

func TestSitesThatAreCutOffQueueWrites(t *testing.T) {
	t.Parallel()
	c, s := deployQueueing(t, drowsy.With(rig.Spec{"readers": "snapshot"}), "tokyo", "seoul")
	ada := []string{"Authorization", "ada"}
	keyed := func(key string) []string { return append([]string{"Idempotency-Key", key}, ada...) }
	ask := func(accepted rig.Answer) string { return "GET " + accepted.Header.Get("Location") }

	cutOffFromEurope(s, "tokyo", "seoul")
	fellBack := awaitOutcome(s, "202", "tokyo-1", fallbackQueued, aBooking, keyed("fallback")...)
	first := awaitOutcome(s, "202", "tokyo-1", alwaysQueued, aBooking, keyed("one")...)
	if retry := awaitOutcome(s, "202", "seoul-1", alwaysQueued, aBooking, keyed("one")...); ask(retry) != ask(first) {
		t.Errorf("a retry was sent to %s, and the first attempt to %s", ask(retry), ask(first))
	}
	awaitOutcome(s, "202", "seoul-1", ask(first), "", ada...)
	s.Expect("404 unknown-request", "seoul-1", ask(first), "", "Authorization", "eve")
	loser := awaitOutcome(s, "202", "tokyo-1", alwaysQueued, `{"customer": "Lost"}`, keyed("twice")...)
	winner := awaitOutcome(s, "202", "paris-1", alwaysQueued, aBooking, keyed("twice")...)
	awaitOutcome(s, "201", "dublin-1", ask(winner), "", ada...)

	// One holder is destroyed and the other loses power. With one site left, nothing more is taken.
	c.Must(c.Wipe(t.Context(), "tokyo-1"))
	c.Must(c.PowerOff(t.Context(), "seoul-1"))
	c.Must(c.Start(t.Context(), "seoul-1"))
	s.Expect("503 unavailable", "seoul-1", alwaysQueued, aBooking, keyed("refused")...)
	awaitShelved(c, s.Name)

	c.Must(c.Heal(t.Context()))
	c.Must(c.Start(t.Context(), "tokyo-1"))
	ended := awaitQueue(s, "london-1", "the queue to empty", func(l queue.Listing) bool {
		return len(l.Unreachable) == 0 && len(l.Waiting) == 0 && len(l.Ended) > 0 && len(l.Ended[0].Holders) > 1
	}).Ended
	if len(ended) != 1 || ended[0].Key != "twice" || ended[0].State != queue.KeyReused || !strings.Contains(string(ended[0].Body), "Lost") {
		t.Errorf("the writes that ended are %+v, want the one that reused its key", ended)
	}
	awaitOutcome(s, "201", "paris-1", ask(first), "", ada...)
	awaitOutcome(s, "201", "seoul-1", ask(fellBack), "", ada...)
	s.Expect("409 key-reused", "london-1", ask(loser), "", ada...)
	s.Expect("404 unknown-request", "london-1", ask(first), "")
	expectBookingsAt(s, 1, 2)
	expectBookingsAt(s, 2, 2)

	if table := string(c.Run("queue", s.Name, "--clear")); !strings.Contains(table, "Lost") {
		t.Errorf("the table lacks the body:\n%s", table)
	}
	awaitQueue(s, "london-1", "the queue to be cleared", func(l queue.Listing) bool { return len(l.Holders) == 0 })
}

// awaitAKeyForgotten makes a booking, and others, until the ledger has forgotten the first.
func awaitAKeyForgotten(s *rig.Service) {
	const booking = "POST /stalls/3/bookings"
	key := []string{"Idempotency-Key", rand.Text()}
	awaitOutcome(s, "201", "london-1", booking, aBooking, key...)
	s.Cluster.Eventually("the ledger to forget a key", func() error {
		s.Send("london-1", booking, aBooking)
		if a := s.Send("london-1", booking, aBooking, key...); a.Outcome() != "201" || a.Header.Get("Idempotent-Replayed") != "" {
			return fmt.Errorf("a retry gives %s", a.Outcome())
		}
		return nil
	})
}

func TestAnExpiredWriteIsKeptUntilItsServiceIsDeleted(t *testing.T) {
	t.Parallel()
	c, s := deployQueueing(t, rig.Spec{"idempotency": rig.Spec{"keys": "4s"}}, "tokyo", "seoul")
	cutOffFromEurope(s, "tokyo", "seoul")
	accepted := awaitOutcome(s, "202", "tokyo-1", alwaysQueued, aBooking, "Idempotency-Key", "late")
	awaitAKeyForgotten(s)
	c.Must(c.Heal(t.Context()))
	awaitOutcome(s, "409 expired", "tokyo-1", "GET "+accepted.Header.Get("Location"), "")

	c.Eventually("the drain to end", func() error { _, err := c.At("tokyo-1").Try("node", "drain", "tokyo-1"); return err })
	if bytes := c.Metrics("tokyo-1").Sum("driftwell_queue_bytes"); bytes > 0 {
		t.Errorf("the drain ended while the node held %v bytes", bytes)
	}
	awaitQueue(s, "seoul-1", "two other nodes to list the write", func(l queue.Listing) bool {
		return len(l.Ended) == 1 && l.Ended[0].State == queue.Expired && string(l.Ended[0].Body) == aBooking && len(l.Ended[0].Holders) >= 2
	})
	tab := browser.Open(t, dashboardLink(t, c))
	tab.Await("#listing .pill", "queued writes ended")
	tab.Do(chromedp.Click(chromedp.CSS("#listing a")))
	tab.Await("#listing h2", "Queued writes")
	tab.Keep("queue")
	expectBookingsAt(s, 1, 0)
	if ended := c.Metrics("seoul-1").Sum("driftwell_queue_ended"); ended != 1 {
		t.Errorf("the metrics count %v writes that ended", ended)
	}

	c.Run("delete", s.Name, "--yes")
	c.Eventually("the write to be erased", func() error {
		if bytes := c.Metrics("seoul-1").Sum("driftwell_queue_bytes"); bytes > 0 {
			return fmt.Errorf("%v bytes are held", bytes)
		}
		return nil
	})
}

func TestSitesThatAreLongCutOffRefuseWritesAndAnOwnerRunsThoseThatExpired(t *testing.T) {
	t.Parallel()
	c, s := deployQueueing(t, rig.Spec{"idempotency": rig.Spec{"keys": "4s"}}, "tokyo", "seoul")
	cutOffFromEurope(s, "tokyo", "seoul")
	first := awaitOutcome(s, "202", "tokyo-1", alwaysQueued, aBooking, "Idempotency-Key", "first")
	awaitOutcome(s, "202", "seoul-1", alwaysQueued, aBooking, "Idempotency-Key", "second")
	awaitAKeyForgotten(s)
	for _, node := range []string{"tokyo-1", "seoul-1"} {
		s.Expect("503 unavailable", node, alwaysQueued, aBooking, "Idempotency-Key", "refused")
		s.Expect("503 unavailable", node, fallbackQueued, aBooking, "Idempotency-Key", "refused")
	}
	c.Must(c.Heal(t.Context()))
	awaitQueue(s, "london-1", "both writes to expire", func(l queue.Listing) bool {
		return len(l.Ended) == 2 && len(l.Waiting) == 0 && len(l.Unreachable) == 0
	})
	awaitOutcome(s, "409 expired", "tokyo-1", "GET "+first.Header.Get("Location"), "")
	fresh := awaitOutcome(s, "202", "tokyo-1", alwaysQueued, aBooking, "Idempotency-Key", "fresh")
	awaitOutcome(s, "201", "tokyo-1", "GET "+fresh.Header.Get("Location"), "")

	london := c.At("london-1")
	if _, err := london.Try("queue", s.Name, "--run", "first", "--run", "refused"); err == nil {
		t.Error("a write that was never accepted can be run")
	}
	expectBookingsAt(s, 1, 1)
	london.Run("queue", s.Name, "--run", "first")
	awaitOutcome(s, "201", "tokyo-1", "GET "+first.Header.Get("Location"), "")
	expectBookingsAt(s, 1, 2)
	london.Run("queue", s.Name, "--run-all")
	awaitQueue(s, "london-1", "the queue to empty", func(l queue.Listing) bool { return len(l.Holders) == 0 })
	expectBookingsAt(s, 1, 3)
}
