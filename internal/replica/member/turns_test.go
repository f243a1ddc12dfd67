package member

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/testkit"
)

func saturated() func() fair.Idleness { return func() fair.Idleness { return fair.Idleness{All: 4} } }

func TestOnABusyNodeWakesStartInTurnAndOneThatHangsStopsNobody(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		turns, began, rank := newWakeTurns(wakesShare, saturated), time.Now(), func() int64 { return 1 }
		turns.enter(t.Context(), rank)()
		var admitted []time.Duration
		for range 7 { // None becomes healthy.
			defer turns.enter(t.Context(), rank)()
			admitted = append(admitted, time.Since(began)/time.Second)
		}
		if want := []time.Duration{0, 1, 3, 6, 10, 14, 18}; !slices.Equal(admitted, want) {
			t.Errorf("they began after %d s, want %d", admitted, want)
		}
		time.Sleep(time.Second)
	})
}

func TestOnABusyNodeNoWakeWaitsUntilItsRequestIsRefused(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		turns, began := newWakeTurns(wakesShare, saturated), time.Now()
		for busyness := range int64(20) { // Each is slow to start.
			go func() {
				defer turns.enter(t.Context(), func() int64 { return busyness })()
				if waited := time.Since(began); waited > longestWakeWait {
					t.Errorf("a wake waited %v", waited)
				}
				time.Sleep(time.Minute)
			}()
		}
		time.Sleep(time.Hour)
	})
}

func TestOnABusyNodeAServiceThatIsWantedRejoinsBeforeTheOthers(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		node := &Node{rejoinTurns: rejoinTurns{services: fair.NewPacer(1, saturated)}}
		defer node.rejoinTurns.enter(t.Context(), "first")()
		waiting := func(declared spec.Spec) (m *Member, hasJoined *atomic.Bool) {
			m, hasJoined = &Member{ID: id.Service{Name: "shop"}, node: node, ctx: t.Context()}, new(atomic.Bool)
			m.publishedSpec.Store(&declared)
			m.RejoinInTurn()
			go func() { hasJoined.Store(m.awaitRejoinTurn() == nil) }()
			return m, hasJoined
		}
		m, joined := waiting(spec.Default())
		_, hasJobsAndJoined := waiting(spec.Spec{Schedule: make([]spec.Job, 1)})
		time.Sleep(time.Minute)
		if joined.Load() || !hasJobsAndJoined.Load() {
			t.Fatal("only a service with jobs should have rejoined unasked")
		}
		if !m.HasYetToLoad() {
			t.Error("the images that only its copy names could be removed")
		}
		m.Want()
		time.Sleep(time.Second)
		if !joined.Load() {
			t.Error("a service that is wanted still waits")
		}
	})
}

func TestOnABusyNodeARejoinWaitsAWhileForAppsThatAreStarting(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		m := &Member{ID: id.Service{Name: "shop"}, node: &Node{Config: Config{Idle: saturated}}}
		for starts, want := range []time.Duration{0, rejoinPatience} {
			m.node.wantedStarts.Store(int32(starts))
			began := time.Now()
			m.yieldToStarts(t.Context())
			if waited := time.Since(began); waited != want {
				t.Errorf("beside %d starts it waited %v, want %v", starts, waited, want)
			}
		}
	})
}
