package e2e_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// bookSlowly has clients make one booking after another, each with that fault, until the test ends.
// It returns the number that have been answered.
func bookSlowly(t *testing.T, s *rig.Service, clients int, fault string) *atomic.Int64 {
	var booked atomic.Int64
	var booking sync.WaitGroup
	t.Cleanup(booking.Wait)
	url := s.Cluster.Gateway("london-1") + strings.TrimPrefix(bookStall, "POST ")
	book := func(ctx context.Context) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(aBooking))
		request.Host, request.Close = s.Name, true
		request.Header.Set("X-Fault", fault)
		if answer, err := http.DefaultClient.Do(request); err == nil {
			if _ = answer.Body.Close(); answer.StatusCode == http.StatusCreated {
				booked.Add(1)
			} else {
				t.Errorf("a booking got %s", answer.Status)
			}
		}
	}
	for i := range clients {
		booking.Go(func() {
			// They begin apart and pause for different times, so that they never fall into step.
			for ctx := t.Context(); ctx.Err() == nil; book(ctx) {
				<-time.After(time.Duration(i) * 3 * time.Millisecond)
			}
		})
	}
	return &booked
}

func TestReadersAdvanceUnderOverlappingSlowWrites(t *testing.T) {
	withEachReader(t, func(t *testing.T, spec rig.Spec) {
		const node = "tokyo-1"
		c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
		s := deployEverywhere(c, rig.Hostile("mmap").With(rig.Spec{"consistency": "session", "readers": spec["readers"]}))
		awaitLocalRead(s, node, bookOnce(s, node, "first"), 1)
		booked := bookSlowly(t, s, 30, "call-out")
		// A reader that only falls behind slowly, or stops after a while, takes this long to show.
		const lasting = 90 * time.Second
		for began, catchUps := time.Now(), 0; catchUps < 5 || time.Since(began) < lasting; catchUps++ {
			want := int(booked.Load()) + 100
			c.Eventually("a new visitor to see later bookings", func() error {
				if answer := s.Expect("200", node, readStall, ""); !servedAt(answer, node) || bookingsIn(c, answer) < want {
					return fmt.Errorf("%s shows %s of %d", answer.Header.Get("Driftwell-Served-By"), answer.Body, booked.Load())
				}
				return nil
			})
		}
	})
}

func moveAtTheFirstAttempt(s *rig.Service, site string) {
	c := s.Cluster
	c.T.Helper()
	c.Run("move", s.Name, "--primary", site)
	events := c.Events(s.Name)
	if attempts := slices.DeleteFunc(events, func(e event.Event) bool { return e.Kind != "handover-started" }); len(attempts) != 1 {
		c.T.Errorf("the move took these attempts: %+v", attempts)
	}
}

func TestAMoveWaitsOutOverlappingSlowWrites(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
	s := deployEverywhere(c, rig.Hostile("mmap").WithEnv(apps.EnvWorkTime, "1500ms"))
	booked := bookSlowly(t, s, 10, "dawdle")
	awaitMore := func() {
		want := booked.Load() + 10
		c.Eventually("more bookings", func() error {
			if n := booked.Load(); n < want {
				return fmt.Errorf("there are %d", n)
			}
			return nil
		})
	}
	awaitMore()
	moveAtTheFirstAttempt(s, "tokyo")
	awaitMore()
}

func TestAnOverloadedServiceAnswersSaysSoMovesAndRecovers(t *testing.T) {
	t.Parallel()
	const workTime, capacity = 100 * time.Millisecond, 10 * apps.Workers
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
	s := deployEverywhere(c, rig.Hostile("mmap").With(rig.Spec{"readers": "none"}).WithEnv(apps.EnvWorkTime, workTime.String()))
	var rate atomic.Int64
	rate.Store(2 * capacity)
	clients := s.Load(load.Config{Impatient: true, Patience: 3 * time.Second, MaxInFlight: maxInFlight, Demand: func(string, time.Duration) float64 {
		return float64(rate.Load()) / 3
	}})
	awaitOverloadAt := func(node id.Node) {
		s.Await("an overload at "+string(node), func(reported status.Service) bool {
			return reported.Member(node).Overload != "" && strings.Contains(strings.Join(reported.Warnings, " "), "Overloaded")
		})
		if c.Metrics(string(node)).Sum("driftwell_overloaded") != 1 || lastEvent(s, "overloaded") == "" {
			t.Error("the overload is missing from the metrics or the events")
		}
		clients.Writes(100)
	}
	awaitOverloadAt("london-1")
	moveAtTheFirstAttempt(s, "tokyo")
	awaitOverloadAt("tokyo-1")

	rate.Store(capacity / 2)
	s.Await("the overload to end", func(reported status.Service) bool { return len(reported.Warnings) == 0 })
	clients.Check(check.Options{})
	if why := lastEvent(s, "app-failed"); why != "" {
		t.Errorf("the app was restarted: %s", why)
	}
}
