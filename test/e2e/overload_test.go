package e2e_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
		for range 5 {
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
