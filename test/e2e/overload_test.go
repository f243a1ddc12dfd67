package e2e_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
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

// Long polls cost the app nothing. So once an overload has ended, ordinary reads must be served again.
func TestReadsAreServedBesideLongPollsOnceAnOverloadHasEnded(t *testing.T) {
	t.Parallel()
	for _, overload := range []bool{false, true} {
		t.Run(fmt.Sprint("overload=", overload), func(t *testing.T) {
			t.Parallel()
			c := rig.Up(t, threeSites())
			s := c.Deploy(rig.Hostile("cached").With(rig.Spec{"readers": "none", "reads": []any{"GET /", "POST /faults/dawdle"}}), "--primary", "london")
			gateway := c.Gateway("paris-1")
			var clients sync.WaitGroup
			ctx, stop := context.WithCancel(t.Context())
			defer func() { stop(); clients.Wait() }()

			const pollers = 400
			var waiting atomic.Int32
			poll := func(number int) {
				client := clientWithOwnAddress(number)
				for ctx.Err() == nil {
					waiting.Add(1)
					_, pause := sendForStatus(ctx, client, "GET", gateway+"/live/poll", s.Name, "")
					waiting.Add(-1)
					notify.Sleep(ctx, pause)
				}
			}
			time.Sleep(5 * time.Second) // Nothing is refused in an app's first seconds.
			writes := c.Gateway("rome-1") + "/stalls/1/bookings"
			clients.Go(func() { // Each booking answers all the polls, within the default request_timeout.
				for notify.Sleep(ctx, 25*time.Second) {
					sendForStatus(ctx, clientWithOwnAddress(2999), "POST", writes, s.Name, aBooking)
				}
			})
			flood, endFlood := context.WithTimeout(ctx, 12*time.Second)
			defer endFlood()
			for number := range pollers {
				clients.Go(func() {
					if notify.Sleep(ctx, 8*time.Second) {
						poll(number)
					}
				})
			}
			for i := 0; overload && flood.Err() == nil; i++ { // slow reads, whose clients give up after a while
				clients.Go(func() {
					patience, cancel := context.WithTimeout(flood, 500*time.Millisecond)
					defer cancel()
					sendForStatus(patience, clientWithOwnAddress(1000+i%1000), "POST", gateway+"/faults/dawdle", s.Name, "")
				})
				time.Sleep(2 * time.Millisecond)
			}
			<-flood.Done()

			visitor, refused := clientWithOwnAddress(3000), 0
			for period := range 6 {
				sent := 0
				refused = 0
				for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(500 * time.Millisecond) {
					sent++
					if status, _ := sendForStatus(ctx, visitor, "GET", gateway+"/stalls/1", s.Name, ""); status != http.StatusOK {
						refused++
					}
				}
				other := s.Send("rome-1", "GET /stalls/1", "").Outcome()
				t.Logf("%d s after: %d of %d reads refused, %d of %d polls waiting; another gateway says %s", 10*period+10, refused, sent, waiting.Load(), pollers, other)
				if refused == 0 {
					return
				}
			}
			t.Errorf("a minute after the overload, with the app idle, %d reads in 10 s were still refused", refused)
		})
	}
}

// clientWithOwnAddress has an address of its own on the loopback network.
func clientWithOwnAddress(number int) *http.Client {
	from := &net.TCPAddr{IP: net.IPv4(127, 1, byte(number/250), byte(1+number%250))}
	return &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{LocalAddr: from}).DialContext}}
}

// sendForStatus returns a request's status, or zero, and how long its client is told to wait.
func sendForStatus(ctx context.Context, client *http.Client, method, url, host, body string) (int, time.Duration) {
	req, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	req.Host = host
	resp, err := client.Do(req)
	if err != nil {
		return 0, time.Second
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body)
	seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After"))
	return resp.StatusCode, time.Duration(seconds) * time.Second
}
