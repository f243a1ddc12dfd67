package reader

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftwell/driftwell/internal/bootclock"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/lease"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestFreshnessRunsFromTheAskAndNoLonger(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		const bound = 100 * time.Second
		f := Freshness{TrustsClock: true}
		answers := make(chan id.Version, 1) // zero for a failure
		want := func(seconds time.Duration, version id.Version) {
			t.Helper()
			got, ok := f.Within(seconds*time.Second, bound, func() (id.Version, error) {
				if version := <-answers; version != 0 {
					return version, nil
				}
				return 0, errors.New("cut off")
			})
			if got != version || ok != (version != 0) {
				t.Errorf("at %d s: got version %d, %v; want %d", seconds, got, ok, version)
			}
		}
		answer := func(version id.Version) {
			answers <- version
			synctest.Wait()
		}

		want(0, 0)
		want(20, 0)
		answer(5) // to the ask at 0
		want(30, 5)
		answer(8)
		want(40, 5) // the oldest that will do
		want(97, 8)
		answer(0)
		want(125, 8)
		answer(0)
		want(127, 0)
		want(300, 0)
		answer(9) // too late to count
		want(300, 0)
		answer(0)
	})
}

// neighbour is the one other node at a site.
type neighbour struct{ lease.Reading }

func (n *neighbour) ReadAnyClock() lease.Reading     { return n.Reading }
func (n *neighbour) ReadClock(id.Node) lease.Reading { return n.Reading }

func TestAStalenessBoundRunsOutWhileAllOfAMachinesClocksAreStopped(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*neighbour){
		"its neighbour runs on":   func(n *neighbour) { n.Time += time.Hour },
		"its neighbour goes down": func(n *neighbour) { n.Reading = lease.Reading{} },
		"its neighbour restarts":  func(n *neighbour) { n.Clock.Process++ },
	} {
		testkit.Bubble(t, func(t *testing.T) {
			n := &neighbour{lease.Reading{Clock: lease.Clock{Node: "next-door", Process: 1}}}
			f := Freshness{Neighbours: n, TrustsClock: true}
			read := func(latest id.Version, err error) id.Version {
				defer synctest.Wait()
				version, _ := f.Within(0, time.Minute, func() (id.Version, error) { return latest, err })
				return version
			}
			read(1, nil)
			if read(0, errors.New("cut off")) != 1 {
				t.Fatal("a copy that has just been cut off does not answer")
			}
			meanwhile(n)
			if read(2, nil) != 0 {
				t.Errorf("%s, and the copy answers beyond its bound", name)
			}
			if got := read(2, nil); got != 2 {
				t.Errorf("%s, and after a new confirmation the copy answers with version %d", name, got)
			}
		})
	}
}

func TestAGuestServesBoundedReadsOnlyWhileItsNeighbourAnswers(t *testing.T) {
	t.Parallel()
	testkit.Bubble(t, func(t *testing.T) {
		n := &neighbour{}
		f := Freshness{Neighbours: n}
		for _, answers := range []bool{true, false, true} {
			n.Reading = lease.Reading{}
			if answers {
				n.Clock = lease.Clock{Node: "next-door", Process: 1}
			}
			var serves bool
			for range 2 {
				_, serves = f.Within(0, time.Minute, func() (id.Version, error) { return 1, nil })
				synctest.Wait()
			}
			if serves != answers {
				t.Errorf("it is %t that the neighbour answers, and %t that the copy does", answers, serves)
			}
		}
	})
}

// The operator has vouched for the clock, and was wrong.
// The copy is alone at its site and cut off, so nothing that it can reach has seen its machine's pause of an hour. It
// must answer as it would without that pause. It is given the time as a member gives it.
func TestAStalenessBoundCountsOnlyTimeThatSomeClockOfTheMachineHasSeen(t *testing.T) {
	t.Parallel()
	testkit.Bubble(t, func(t *testing.T) {
		f := Freshness{TrustsClock: true}
		var stopped time.Duration
		began := time.Now()
		boot := func() time.Duration { return time.Since(began) - stopped }
		gaps := bootclock.NewGaps(boot, func() time.Time { return time.Now().Add(-stopped) })
		answers := func(ask func() (id.Version, error)) bool {
			defer synctest.Wait()
			_, ok := f.Within(boot()+gaps.Missed(), time.Minute, ask)
			return ok
		}
		cutOff := func() (id.Version, error) { return 0, errors.New("cut off") }
		answers(func() (id.Version, error) { return 1, nil })
		if !answers(cutOff) {
			t.Fatal("a copy that has just been cut off does not answer")
		}
		time.Sleep(time.Hour)
		if stopped = time.Hour; !answers(cutOff) {
			t.Error("the copy has noticed the stop, so docs/guarantees.md is out of date")
		}
		time.Sleep(time.Minute)
		if answers(cutOff) {
			t.Error("the copy answers beyond its bound, though its clocks run again")
		}
	})
}

func TestAStalenessBoundRunsOutAtALoneNodeThatReachesItsPrimary(t *testing.T) {
	t.Parallel()
	testkit.Bubble(t, func(t *testing.T) {
		var f Freshness
		read := func(latest id.Version) id.Version {
			defer synctest.Wait()
			version, _ := f.Within(0, time.Minute, func() (id.Version, error) { return latest, nil })
			return version
		}
		read(1)
		time.Sleep(time.Hour)
		if read(2) == 1 {
			t.Error("the copy answers beyond its bound")
		}
	})
}
