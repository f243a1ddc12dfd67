package queue

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestWritesThatAnAppTurnsAwayAreListedAndTheRestWait(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		const writes = 100
		for i := range writes {
			c.expect(202, "a", fmt.Sprint(i), "x")
		}
		ready, turnedAway := time.Now().Add(3*time.Second), 0
		c.change(func() {
			c.app = func() error {
				if time.Now().After(ready) {
					return nil
				}
				turnedAway++
				return &TurnedAway{Status: 503}
			}
		})
		c.heal()
		c.destroy("a")
		if ended := c.ended("b"); len(ended) != turnedAway || turnedAway == 0 ||
			turnedAway > writes/4 || ended[0].State != Failed {
			c.t.Errorf("the app turned %d writes away, and %d are listed", turnedAway, len(ended))
		}
	})
}

func TestAWriteWhoseAnswerNoHolderSawIsListed(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.change(func() { c.app = func() error { return &exchange.Final{Code: exchange.AnswerGone} } })
		c.expect(202, "a", "one", "x")
		c.heal()
		c.expectEnded("b", AnswerGone, "x")
	})
}

func TestWritesThatOutliveTheirServiceAreKeptOnlyForItsTenant(t *testing.T) {
	for tenant, holders := range map[id.Tenant]string{"": "bc", "another": ""} {
		inCluster(t, "abc", nil, func(c *cluster) {
			c.expect(202, "a", "one", "x")
			old := c.service.ID
			c.change(func() {
				c.service.Deleted, c.service.ShowsDeleted = true, func(s id.Service) bool { return s == old }
			})
			time.Sleep(time.Second) // as the mirror catches up
			c.change(func() { c.service.Deleted, c.service.Tenant, c.service.ID.Incarnation = false, tenant, 2 })
			c.heal()
			c.crash("b")
			c.start("b")
			c.destroy("a")
			c.settle()
			c.expectRuns("one", 0)
			c.expectHolders(holders)
			if holders != "" {
				c.expectEnded("c", Orphaned, "x")
			}
		})
	}
}

func TestWritesThatAnAppAlwaysTurnsAwayHoldUpNoOthersForLong(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		for i := range 300 {
			c.expect(202, "a", fmt.Sprint(i), "x")
		}
		c.expect(202, "a", "last", "x")
		c.change(func() { c.app = func() error { return &TurnedAway{Status: 503} } })
		c.heal()
		c.settle()
		c.expectRuns("last", 1)
	})
}

// A name passes to another tenant while one holder is cut off from the catalog.
func TestAHolderThatIsBehindShowsNoWriteToAnotherTenant(t *testing.T) {
	for name, restored := range map[string]bool{"it lists its own": false, "it sends on an orphan": true} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "abc", nil, func(c *cluster) {
				redeploy := func(tenant id.Tenant) {
					c.change(func() {
						old := c.service.ID.Incarnation
						c.service.ShowsDeleted = func(s id.Service) bool { return s.Incarnation <= old }
						c.service.Tenant, c.service.ID.Incarnation = tenant, old+1
					})
					c.settle()
				}
				c.expect(202, "a", "one", "secret")
				if restored {
					redeploy("")
				}
				c.change(func() { c.machines["a"].mirror = new(c.service) })
				redeploy("another")
				c.destroy("b")
				c.settle()
				if restored {
					c.destroy("a")
				}
				shown := testkit.Must(c.machines["c"].queue.List(c.t.Context(), "shop", ID{}))
				if len(shown.Waiting)+len(shown.Ended)+len(shown.Holders) > 0 {
					c.t.Errorf("another tenant is shown %+v", shown)
				}
			})
		})
	}
}

// One write ends the primary, which undoes all that were running with it.
func TestOnlyTheWriteThatEndsThePrimaryIsGivenUp(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		const writes = 200
		for i := range writes {
			c.expect(202, "a", fmt.Sprint(i), fmt.Sprint(i))
		}
		c.crash("b")
		c.change(func() { c.primaryUp = true })
		var endings atomic.Int32
		c.change(func() {
			c.undoes = func(key string) bool {
				before := endings.Load()
				time.Sleep(5 * time.Millisecond)
				if key == "100" {
					endings.Add(1)
				}
				time.Sleep(5 * time.Millisecond)
				return endings.Load() != before
			}
		})
		c.settle()
		if ended := c.ended("a"); len(ended) != 1 || ended[0].Key != "100" || endings.Load() > 2 {
			c.t.Fatalf("%d writes were given up, and the primary ended %d times", len(ended), endings.Load())
		}
		c.change(func() {
			if len(c.runs) != writes-1 {
				c.t.Errorf("%d of the other %d have run", len(c.runs), writes-1)
			}
		})
	})
}

// The primary ends once under the holder's only delivery, because of a live write.
// The queued one would run at the next try.
func TestAWriteIsNotGivenUpForWhatAnotherDid(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		var ended atomic.Bool
		c.change(func() { c.undoes = func(string) bool { return !ended.Swap(true) } })
		c.heal()
		c.expectRuns("one", 1)
	})
}

// The owner has mended the app days later, and has not cleared the list.
func TestAWriteThatHasEndedRunsIfItIsSentAgainOnceItsKeyIsForgotten(t *testing.T) {
	for _, gateway := range []id.Node{"a", "c"} { // The second's holders are c and b.
		inCluster(t, "abc", shortKeys, func(c *cluster) {
			c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
			c.expect(202, "a", "one", "x")
			c.heal()
			c.expect(202, gateway, "one", "x")
			c.settle()
			c.expectRuns("one", 1)
			c.expectEnded("a", Failed, "x")
			time.Sleep(time.Hour)
			c.change(func() { c.app, c.primaryUp = nil, false })
			c.expect(202, gateway, "one", "x")
			c.restartMachines("b") // The others send it what they have.
			c.settle()
			c.heal()
			c.expectRuns("one", 2)
		})
	}
}

func TestAWriteThatIsSentAgainIsNotTakenForTheOneThatEnded(t *testing.T) {
	for name, sendAgain := range map[string]func(*cluster){
		"its holders' machines have restarted": func(c *cluster) {
			c.restartMachines("a", "b")
			c.expect(202, "a", "one", "x")
		},
		"a holder of the first tells of its end": func(c *cluster) {
			c.crash("d")
			c.expect(202, "c", "one", "x") // Its holders are c and b.
			c.crash("b")
			c.start("b")
			c.settle()
			c.destroy("c")
		},
		"it is copied to a holder of the first": func(c *cluster) {
			c.crash("a")
			c.crash("b")
			c.expect(202, "d", "one", "x")
			c.destroy("c")
			c.boot("b")
			c.settle()
			c.destroy("d")
			c.start("a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "abcd", shortKeys, func(c *cluster) {
				c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
				c.expect(202, "a", "one", "x")
				c.heal()
				time.Sleep(time.Hour)
				c.change(func() { c.app, c.primaryUp = nil, false })
				sendAgain(c)
				c.heal()
				c.expectRuns("one", 2)
			})
		})
	}
}

// Another delivery could learn only that its answer has gone.
func TestAWriteThatHasEndedStaysSoThroughARetry(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
		c.expect(202, "a", "one", "x")
		c.heal()
		c.change(func() { c.primaryUp = false })
		c.expect(202, "b", "one", "x")
		c.settle()
		c.expectEnded("a", Failed, "x")
		c.expectEnded("b", Failed, "x")
	})
}

func TestACopyThatWasOnItsWayDoesNotBringBackAWriteThatWasCleared(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
		c.expect(202, "a", "one", "x")
		c.heal()
		ended, holder := c.ended("a")[0].ID, c.machines["a"].queue
		c.change(func() {
			c.intercept = func(_ id.Node, method string, call func() ([]byte, error)) ([]byte, error) {
				if method == holdMethod {
					holder.Clear(c.t.Context(), "shop", []ID{ended})
					c.change(func() { c.intercept = nil })
				}
				return call()
			}
		})
		holder.announceLoss() // so that it is sent the write again
		c.settle()
		c.expectHolders("")
	})
}

func TestAClearedWriteDoesNotAppearAtANodeThatHadYetToHoldIt(t *testing.T) {
	inCluster(t, "abc", nil, func(c *cluster) {
		c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
		c.expect(202, "a", "one", "x")
		c.heal()
		c.expectHolders("ab")
		ended, holder := c.ended("a")[0].ID, c.machines["a"].queue
		var cleared atomic.Bool
		c.change(func() {
			c.intercept = func(to id.Node, method string, call func() ([]byte, error)) ([]byte, error) {
				if to == "c" && method == holdMethod {
					c.change(func() { c.intercept = nil })
					holder.Clear(c.t.Context(), "shop", []ID{ended})
					cleared.Store(true)
				}
				return call()
			}
		})
		c.destroy("b") // so that c is sent the write
		time.Sleep(2 * time.Minute)
		if !cleared.Load() {
			c.t.Fatal("no copy was sent, so the test shows nothing")
		} else if len(c.ended("a")) > 0 {
			c.t.Error("the write that was cleared is listed")
		}
	})
}

func TestAClearedWriteDoesNotReturnOverAVeryNarrowLink(t *testing.T) {
	inCluster(t, "abc", nil, func(c *cluster) {
		c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
		c.expect(202, "a", "one", strings.Repeat("x", 2<<20))
		c.heal()
		ended := c.ended("a")[0].ID
		c.change(func() { c.linkBytesPerSecond = 0.25e6 / 8 })
		c.destroy("b") // so that c is sent the write, which takes 67 s
		time.Sleep(10 * time.Second)
		c.machines["a"].queue.Clear(c.t.Context(), "shop", []ID{ended})
		time.Sleep(2 * time.Minute)
		if len(c.ended("a")) > 0 {
			c.t.Error("the write that was cleared is listed")
		}
		time.Sleep(2 * time.Minute) // for any copy that is still on its way
	})
}

func TestAWriteThatStillWaitedWhenItWasClearedIsKeptAndRepaired(t *testing.T) {
	inCluster(t, "abc", nil, func(c *cluster) {
		c.change(func() { c.app = func() error { return &TurnedAway{Status: 500} } })
		c.expect(202, "a", "one", "x")
		holder := c.machines["a"].queue
		holder.Clear(c.t.Context(), "shop", []ID{testkit.Must(holder.List(c.t.Context(), "shop", ID{})).Waiting[0].ID})
		c.destroy("b")
		c.heal()
		time.Sleep(time.Minute)
		c.expectHolders("ac")
		c.expectEnded("c", Failed, "x")
	})
}

func TestWritesThatEndAreKeptByEveryHolderUntilCleared(t *testing.T) {
	for state, record := range map[State]ledgerRecord{InDoubt: {inDoubt: true}, KeyReused: {}} {
		inCluster(t, "ab", nil, func(c *cluster) {
			record.at = time.Now()
			c.change(func() { c.ledger["one"] = record })
			c.expect(202, "a", "one", "x")
			c.heal()
			c.change(func() { c.primaryUp = false })
			c.destroy("a")
			c.crash("b")
			c.start("b")
			c.expectEnded("b", state, "x")

			c.start("a")
			c.expect(202, "a", "waits", "y")
			c.settle()
			page := testkit.Must(c.machines["a"].queue.List(c.t.Context(), "shop", ID{}))
			c.machines["a"].queue.Clear(c.t.Context(), "shop", []ID{page.Ended[0].ID, page.Waiting[0].ID})
			c.heal()
			c.expectRuns("waits", 1)
			c.expectHolders("")
		})
	}
}
