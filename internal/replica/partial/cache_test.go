package partial

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestBesideAStallACacheUsesOnlyPromptSuccesses(t *testing.T) {
	for name, c := range map[string]struct {
		status              int
		takes               time.Duration
		isAbandoned, isUsed bool
	}{
		"a hit":                  {http.StatusOK, time.Millisecond, false, true},
		"a miss":                 {http.StatusOK, time.Second, false, false},
		"an error of the app's":  {http.StatusServiceUnavailable, time.Millisecond, false, false},
		"a page made of failure": {http.StatusOK, time.Millisecond, true, false},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			stalled, began := make(chan struct{}), time.Now()
			close(stalled)
			rule := stallRule{stalled, errMissed, maxPatience, func() bool { return c.isAbandoned }}
			_, err := rule.run(func() (*exchange.Answer, error) {
				time.Sleep(c.takes)
				return &exchange.Answer{Status: c.status}, nil
			})
			if errors.Is(err, errMissed) == c.isUsed || time.Since(began) > maxPatience {
				t.Errorf("%s gave %v after %v", name, err, time.Since(began))
			}
			time.Sleep(c.takes)
		})
	}
}

func TestCachesShareADiskAndLeaveSomeOfIt(t *testing.T) {
	const spareBytes = 1 << 30
	held := make([]int64, 5)
	room := func() int64 {
		left := int64(spareBytes)
		for _, bytes := range held {
			left -= bytes
		}
		return left
	}
	for turn := range 200 {
		i := turn % len(held)
		held[i] = CacheBytes(held[i], room())
		if room() <= 0 {
			t.Fatalf("the caches take %v", held)
		}
	}
	for _, bytes := range held {
		if bytes < spareBytes/6 {
			t.Errorf("the caches take %v", held)
		}
	}
}

// A leader comes and goes, one source never works, and caches end at random.
func TestAKeeperStartsOnlyWhatIsWantedAndSeldom(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var k Keeper
		var source id.Node
		var wantedAt, idleSince time.Duration = -KeepFor, 0
		var starts []time.Duration
		failsOnceIn, hasLeader := 1+random.IntN(900), true
		for now := time.Duration(0); now < 3*time.Hour; now += time.Second {
			hasLeader = hasLeader != (random.IntN(600) == 0)
			if hasLeader {
				k.Want(now)
				wantedAt = now
			}
			isWanted := now-wantedAt < KeepFor
			if source == "broken" || !isWanted || random.IntN(failsOnceIn) == 0 {
				source = ""
			}
			if next := k.Next(now, source != "", []id.Node{"broken", "sound"}); next != "" {
				if source != "" || !isWanted {
					t.Fatalf("seed %d: at %v a cache began beside %q, or unwanted", seed, now, source)
				}
				source, starts = next, append(starts, now)
			}
			if source == "sound" || !isWanted {
				idleSince = now
			}
			if now-idleSince > 2*maxPause+5*time.Second {
				t.Fatalf("seed %d: at %v there has been no cache since %v", seed, now, idleSince)
			}
			if n := len(starts); n > 12 && now-starts[n-13] < longLife {
				t.Fatalf("seed %d: caches began at %v", seed, starts[n-13:])
			}
		}
	}
}

func TestACacheLeavesItsSourceOnlyForAMuchNearerOne(t *testing.T) {
	distances := map[id.Node]time.Duration{"seoul": 235, "tokyo": 225, "newyork": 75}
	distance := func(node id.Node) time.Duration { return distances[node] * time.Millisecond }
	var k Keeper
	k.Want(0)
	k.Next(0, false, []id.Node{"seoul"})
	if k.Leaves(time.Second, "newyork", distance) || k.Leaves(time.Minute, "tokyo", distance) {
		t.Error("it leaves at once, or for little gain")
	}
	if !k.Leaves(time.Minute, "newyork", distance) {
		t.Error("it stays with a far source")
	}
}
