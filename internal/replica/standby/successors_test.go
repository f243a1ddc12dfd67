package standby

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// leader drives Successors in a bubble of package synctest.
type leader struct {
	*Successors
	t     *testing.T
	mu    sync.Mutex
	asked map[id.Node]int
}

// lead runs a test whose copies answer in two seconds, except that "broken" fails and "hung" never answers.
func lead(t *testing.T, test func(*leader)) {
	testkit.Bubble(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		l := &leader{t: t, asked: map[id.Node]int{}}
		l.Successors = NewSuccessors(ctx, l.answer, slog.New(slog.DiscardHandler))
		test(l)
		cancel()
		l.Wait()
	})
}

func (l *leader) answer(ctx context.Context, node id.Node) error {
	l.mu.Lock()
	l.asked[node]++
	l.mu.Unlock()
	takes := 2 * time.Second
	switch node {
	case "broken":
		return errors.New("it cannot mount")
	case "hung":
		takes = time.Hour
	}
	select {
	case <-time.After(takes):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *leader) run(length time.Duration, requestsPerSecond int64, likely ...id.Node) {
	for range length / time.Second {
		l.Tick(requestsPerSecond, func() []id.Node { return likely })
		time.Sleep(time.Second)
		synctest.Wait()
	}
}

func (l *leader) expectAsked(want map[id.Node]int) {
	l.t.Helper()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !maps.Equal(l.asked, want) {
		l.t.Errorf("it has asked %v, want %v", l.asked, want)
	}
	clear(l.asked)
}

// waitForTarget returns how long a handover waits, while the service has so many requests.
func (l *leader) waitForTarget(target id.Node, requestsPerSecond int64) (waited time.Duration) {
	for l.run(time.Second, requestsPerSecond); !l.Ready(target); waited += time.Second {
		l.run(time.Second, requestsPerSecond)
	}
	return waited
}

func TestOnlyABusyServiceHasStandbys(t *testing.T) {
	lead(t, func(l *leader) {
		l.run(10*time.Minute, busyPerSecond-1, "b")
		if l.waitForTarget("b", 1) > 0 {
			l.t.Error("a quiet service's handover had to wait")
		}
		l.expectAsked(nil)
		l.run(lease, busyPerSecond, "b", "broken")
		l.expectAsked(map[id.Node]int{"b": 3, "broken": int(lease / retry)})
	})
}

func TestACopyThatWasAwayIsAskedAgainAtOnce(t *testing.T) {
	lead(t, func(l *leader) {
		l.run(5*time.Second, 100, "b")
		l.run(time.Second, 100)
		l.run(time.Second, 100, "b")
		l.expectAsked(map[id.Node]int{"b": 2})
	})
}

func TestAHandoverWaitsForItsTargetButNotForEver(t *testing.T) {
	for target, want := range map[id.Node]time.Duration{"b": 2 * time.Second, "broken": time.Second, "hung": Patience} {
		lead(t, func(l *leader) {
			if got := l.waitForTarget(target, 100); got != want {
				l.t.Errorf("it waited %v for %q, want %v", got, target, want)
			}
		})
	}
}

func TestATargetStaysReadyWhileItIsAskedAgain(t *testing.T) {
	lead(t, func(l *leader) {
		l.waitForTarget("b", 100)
		for range 60 {
			if l.waitForTarget("b", 100) > 0 {
				l.t.Fatal("it had to wait again")
			}
		}
		l.expectAsked(map[id.Node]int{"b": 4})
	})
}
