package wallclock

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// world has a true time, and each clock's error. Its peers answer at once.
type world struct {
	*Clock
	now       time.Time
	boot, own time.Duration
	peers     map[id.Node]time.Duration
}

func newWorld(peers map[id.Node]time.Duration) *world {
	w := &world{now: time.Unix(1e9, 0), peers: peers}
	w.Clock = New(Config{
		Own: func() time.Time { return w.now.Add(w.own) }, Boot: func() time.Duration { return w.boot },
		Peers: func() []id.Node { return slices.Sorted(maps.Keys(w.peers)) },
		Ask:   func(_ context.Context, peer id.Node) (time.Time, error) { return w.now.Add(w.peers[peer]), nil },
	})
	w.Ask(context.Background())
	return w
}

func (w *world) pass(d time.Duration) { w.now, w.boot = w.now.Add(d), w.boot+d }

func (w *world) expect(t *testing.T, now, reached time.Duration) {
	t.Helper()
	if gotNow, gotReached := w.Now().Sub(w.now), w.Reached().Sub(w.now); gotNow != now || gotReached != reached {
		t.Fatalf("with the errors %v and %v, the time is off by %v, and what is reached by %v",
			w.own, w.peers, gotNow, gotReached)
	}
}

func TestOneWrongClockChangesNothing(t *testing.T) {
	rng := testkit.NewRand(t)
	for _, names := range [][]id.Node{{"b", "c"}, {"b", "c", "d"}, {"b", "c", "d", "e", "f", "g", "h", "i"}} {
		for wrong := range len(names) + 1 {
			w := newWorld(map[id.Node]time.Duration{})
			for _, name := range names {
				w.peers[name] = 0
			}
			w.Ask(t.Context())
			for range 200 {
				step := time.Duration(rng.IntN(2000)-1000) * time.Second
				if wrong == len(names) {
					w.own = step
				} else {
					w.peers[names[wrong]] = step
				}
				w.expect(t, 0, 0)
				w.pass(time.Duration(rng.Int64N(int64(askInterval))))
				if rng.IntN(2) == 0 {
					w.Ask(t.Context())
				}
				w.expect(t, 0, 0)
			}
		}
	}
}

func TestAClockThatAgreesIsReadAsItIs(t *testing.T) {
	newWorld(map[id.Node]time.Duration{"b": tolerance / 2, "c": tolerance}).expect(t, 0, 0)
}

func TestOfTwoNodesNoneWaitsForAClockThatIsFarBehind(t *testing.T) {
	newWorld(map[id.Node]time.Duration{"b": -time.Minute}).expect(t, 0, -time.Minute)
	newWorld(map[id.Node]time.Duration{"b": -24 * time.Hour}).expect(t, 0, 0)
}

// Both clocks of a paused guest may stand still, and then only its broken connections show that.
func TestANodeAsksAgainWhenAPeerThatItHasAskedReturns(t *testing.T) {
	w := newWorld(map[id.Node]time.Duration{"b": 0, "c": 0, "d": 0, "e": 0, "f": 0, "g": 0, "h": 0})
	w.PeerChanged("h")
	if len(w.wake) != 0 {
		t.Error("it asks again for a peer that has no say")
	}
	w.PeerChanged("b")
	if len(w.wake) == 0 {
		t.Error("it does not ask again")
	}
}

func TestAPeerThatIsDownKeepsItsSayForAWhile(t *testing.T) {
	w := newWorld(map[id.Node]time.Duration{"b": 0, "c": 0})
	delete(w.peers, "c")
	w.own = time.Hour
	w.Ask(t.Context())
	w.expect(t, 0, 0)
	w.pass(sampleLife)
	w.Ask(t.Context())
	w.expect(t, time.Hour, 0)
	if w.Spread() != time.Hour {
		t.Errorf("the spread is %v", w.Spread())
	}
}

func TestAPausedGuestAsksAgainAndForgetsWhatItKnew(t *testing.T) {
	w := newWorld(map[id.Node]time.Duration{"b": 0, "c": 0})
	w.now, w.peers = w.now.Add(time.Hour), nil
	w.Now()
	if len(w.wake) == 0 {
		t.Error("it does not ask again")
	}
	w.Ask(t.Context())
	w.expect(t, 0, 0)
}
