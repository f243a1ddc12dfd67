package queue

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// loseThePrimary keeps every node from the ledger, until heal.
func (c *cluster) loseThePrimary() { c.change(func() { c.primaryUp, c.stampsDown = false, true }) }

func (c *cluster) restartMachines(nodes ...id.Node) {
	for _, node := range nodes {
		c.crash(node)
	}
	for _, node := range nodes {
		c.boot(node)
	}
}

func (c *cluster) runExpired(at id.Node) Revival {
	var ids []ID
	for _, r := range c.ended(at) {
		ids = append(ids, r.ID)
	}
	return testkit.Must(c.machines[at].queue.RunExpired(c.t.Context(), "shop", ids))
}

// The cut comes at any moment between two renewals. The last write that gets 202 then waits for its whole lifetime.
func TestSitesThatAreCutOffTakeWritesOnlyWhileThoseCanWaitTheirLifetime(t *testing.T) {
	for before := time.Hour; before < time.Hour+20*time.Second; before += 3 * time.Second {
		inCluster(t, "ab", shortKeys, func(c *cluster) {
			time.Sleep(before)
			c.loseThePrimary()
			cutAt, keys, accepted := time.Now(), c.service.Spec.Idempotency.Keys, 0
			var last time.Time
			for ; accepted < 1000 && c.send("a", fmt.Sprint(accepted), "x") == 202; accepted++ {
				last = time.Now()
				time.Sleep(time.Second)
			}
			if took := last.Sub(cutAt); took < keys/3-2*time.Second || took > keys/2 {
				c.t.Fatalf("the sites took writes for %v, with keys of %v", took, keys)
			}
			c.expect(503, "b", "refused", "x")
			time.Sleep(time.Until(last.Add(keys / 2)))
			c.heal()
			c.expectRuns(fmt.Sprint(accepted-1), 1)
			c.expectRuns(fmt.Sprint(accepted), 0)
			c.expectRuns("refused", 0)
			c.expect(202, "b", "after", "x")
			c.settle()
			c.expectRuns("after", 1)
		})
	}
}

func TestANodeThatRestartsWhileCutOffTakesItsNeighboursStamp(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(time.Hour)
		c.loseThePrimary()
		for _, node := range []id.Node{"a", "b", "a"} {
			c.restartMachines(node)
			time.Sleep(10 * time.Second)
		}
		c.expect(202, "a", "one", "x")
		time.Sleep(25 * time.Second) // To be passed on makes a stamp no younger.
		c.expect(503, "a", "two", "x")
		c.expect(503, "b", "two", "x")
		c.heal()
		c.expectRuns("one", 1)
	})
}

// None of them can tell for how long the primary has been out of reach.
func TestSitesThatAllRestartWhileCutOffTakeNoWrite(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		c.settle()
		c.loseThePrimary()
		c.restartMachines("a", "b")
		c.expect(503, "a", "one", "x")
		c.heal()
		c.expectRuns("one", 0)
	})
}

func TestSitesWhoseProcessesAllRestartWhileCutOffKeepTheirStamps(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(time.Hour + 2*time.Second)
		c.loseThePrimary()
		for range 2 {
			c.crash("a")
			c.crash("b")
			c.start("a")
			c.start("b")
			time.Sleep(10 * time.Second)
		}
		c.expect(202, "a", "one", "x")
		time.Sleep(35 * time.Second) // To be saved makes a stamp no younger.
		c.expect(503, "a", "two", "x")
		c.heal()
		c.expectRuns("one", 1)
	})
}

// takeAWriteWhileCutOff demands that a write runs which came between two events, while the primary was out of reach.
func takeAWriteWhileCutOff(t *testing.T, before, after func(*cluster)) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		c.settle()
		c.loseThePrimary()
		before(c)
		c.expect(202, "a", "one", "x")
		after(c)
		c.heal()
		c.expectRuns("one", 1)
	})
}

func TestSitesWhoseMachinesAllRestartWhileCutOffTakeWrites(t *testing.T) {
	if !testkit.KnownBug(t, "got 503, want 202") {
		takeAWriteWhileCutOff(t, func(c *cluster) { c.restartMachines("a", "b") }, func(*cluster) {})
	}
}

// The ledger forgets keys during the cut. The write then waits for a moment, and one of its two holders is lost.
func TestSitesThatAreLongCutOffTakeAndDeliverAFreshWrite(t *testing.T) {
	if !testkit.KnownBug(t, "got 503, want 202") {
		forgetKeys := func(c *cluster) { time.Sleep(c.service.Spec.Idempotency.Keys * 7 / 3) }
		takeAWriteWhileCutOff(t, forgetKeys, func(c *cluster) { c.destroy("a") })
	}
}

// The write has waited for no time at all, and its holders restart, as they do in a restore of all members.
func TestAFreshWriteOutlivesARecoveryThatLosesItsStamp(t *testing.T) {
	for _, lost := range []time.Duration{time.Second, 20 * time.Second, 3 * time.Minute} {
		inCluster(t, "ab", shortKeys, func(c *cluster) {
			time.Sleep(10 * time.Minute)
			stamp := c.machines["a"].queue.stamps.heldOf(c.service.ID)
			c.expect(202, "a", "one", "x")
			c.restartMachines("a", "b")
			c.recoverTo(stamp.Age - lost)
			c.heal()
			c.expectRuns("one", 1)
		})
	}
}

// It has run, and the ledger has forgotten its key, when a holder that was off delivers it with each of its stamps.
func TestEarlierStampsRunNoWriteTwice(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(10 * time.Minute)
		c.expect(202, "a", "one", "x")
		c.crash("b")
		c.heal()
		time.Sleep(10 * time.Minute)
		c.recoverTo(15 * time.Minute)
		c.start("b")
		c.heal()
		c.expectRuns("one", 1)
	})
}

// Under the earlier release the ledger may have forgotten keys far sooner.
func TestAStampFromBeforeADeployIsNotUsedAfterIt(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.settle()
		c.loseThePrimary()
		c.expect(202, "a", "before", "x")
		c.change(func() { c.service.Release++ })
		c.expect(503, "a", "after", "x")
		c.heal()
		c.loseThePrimary()
		c.expect(202, "a", "after", "x")
		c.settle()
	})
}

func TestAFreshWriteOutlivesTheLossOfItsHoldersAndTheirClocks(t *testing.T) {
	for name, lose := range map[string]func(*cluster){
		"its gateway at once":        func(c *cluster) { c.destroy("a") },
		"one holder after the other": func(c *cluster) { c.destroy("a"); c.settle(); c.destroy("b") },
		"a clock, and then a holder": func(c *cluster) { c.restartMachines("a"); c.settle(); c.destroy("b") },
		"every machine restarts":     func(c *cluster) { c.restartMachines("a", "b", "c") },
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "abc", shortKeys, func(c *cluster) {
				time.Sleep(time.Hour)
				c.loseThePrimary()
				time.Sleep(30 * time.Second)
				c.expect(202, "a", "one", "x")
				lose(c)
				c.heal()
				c.expectRuns("one", 1)
			})
		})
	}
}

func TestAnOfferThatArrivesLateDoesNotRunAWriteAgain(t *testing.T) {
	inCluster(t, "abc", shortKeys, func(c *cluster) {
		c.heal()
		late := make(chan func() ([]byte, error), 1)
		c.change(func() {
			c.intercept = func(to id.Node, method string, call func() ([]byte, error)) ([]byte, error) {
				if to == "b" && method == holdMethod && len(late) == 0 {
					late <- call
					return nil, context.DeadlineExceeded
				}
				return call()
			}
		})
		c.expect(202, "a", "one", "x")
		time.Sleep(10 * time.Minute)
		_, _ = (<-late)()
		c.change(func() { c.intercept = nil })
		time.Sleep(2 * time.Minute)
		c.expectRuns("one", 1)
		c.expectEnded("b", Expired, "x")
	})
}

func TestARetryOfAWriteThatHasLongWaitedBeginsANewLifetime(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		time.Sleep(time.Hour)
		c.expect(202, "a", "one", "x")
		c.heal()
		c.expectRuns("one", 1)
	})
}

// awayWhileARetryRuns takes a write's holders away, and has its retry run.
func (c *cluster) awayWhileARetryRuns() {
	c.expect(202, "a", "one", "x")
	c.crash("a")
	c.crash("b")
	c.change(func() { c.primaryUp = true })
	c.expect(202, "d", "one", "x")
}

// They return when its key has been forgotten, or nearly.
func TestHoldersThatWereOffDoNotRunAWriteAgain(t *testing.T) {
	for off := time.Second; off < 6*time.Minute; off += 20 * time.Second {
		inCluster(t, "abcd", shortKeys, func(c *cluster) {
			time.Sleep(5 * time.Minute)
			c.awayWhileARetryRuns()
			time.Sleep(off)
			c.boot("a")
			c.boot("b")
			c.settle()
			c.expectRuns("one", 1)
		})
	}
}

// The holders' clocks have missed the hour for which they were away.
func TestAQueuedWriteDoesNotRunAgainAfterItsHoldersClocksWereStopped(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"the others run on":            func(*cluster) {},
		"no other machine can see it":  func(c *cluster) { c.restartMachines("c", "d") },
		"the holders are told of that": func(c *cluster) { c.machines["a"].machine++; c.machines["b"].machine++ },
		"it is copied to another": func(c *cluster) {
			c.change(func() { c.primaryUp = false })
			c.start("a")
			c.settle()
			c.crash("a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "abcd", shortKeys, func(c *cluster) {
				c.awayWhileARetryRuns()
				time.Sleep(time.Hour)
				for _, node := range []id.Node{"a", "b"} {
					c.machines[node].booted = c.machines[node].booted.Add(time.Hour)
				}
				meanwhile(c)
				c.start("a")
				c.start("b")
				c.heal()
				c.expectRuns("one", 1)
				c.expect(202, "a", "two", "x")
				c.settle()
				c.expectRuns("two", 1)
			})
		})
	}
}

// The recovery loses all of its stamps. No holder or ledger can then tell this write from that of
// [TestAChoiceOfHistoryRunsNoWriteTwice], so its owner decides.
func TestAWriteWhoseStampARecoveryHasLostIsListedAndCanBeRun(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(30 * time.Minute)
		c.expect(202, "a", "one", "x")
		c.recoverTo(5 * time.Minute)
		c.heal()
		c.expectRuns("one", 0)
		c.expectEnded("b", Expired, "x")
		if revival := c.runExpired("b"); len(revival.Waiting) != 1 || len(revival.Unreachable) > 0 {
			c.t.Errorf("the outcome is %+v", revival)
		}
		c.settle()
		c.expectRuns("one", 1)
		c.expectHolders("")
	})
}

// The members go back with their memory, so only the ledger's refusal shows that the nodes' stamps are worthless.
func TestAStampThatTheLedgerHasRefusedIsNotUsedAgain(t *testing.T) {
	inCluster(t, "ab", nil, func(c *cluster) {
		c.change(func() { c.began = c.began.Add(-200 * time.Hour) })
		c.restartMachines("a", "b")
		c.heal()
		c.change(func() { c.goBackTo(100 * time.Hour) })
		for _, key := range []string{"one", "two"} {
			c.expect(202, "a", key, "x")
			c.settle()
		}
		c.expectEnded("a", Expired, "x")
		c.expectRuns("two", 1)
	})
}

func (c *cluster) letAWriteExpire() {
	c.expect(202, "a", "one", "x")
	time.Sleep(5 * time.Minute)
	c.heal()
	c.expectEnded("a", Expired, "x")
}

func TestAnExpiredWriteThatItsOwnerRunsRunsOnce(t *testing.T) {
	for name, run := range map[string]func(*cluster){
		"from a node that does not hold it": func(c *cluster) { c.runExpired("c") },
		"twice at once":                     func(c *cluster) { go c.runExpired("b"); c.runExpired("a") },
		"while a holder is away": func(c *cluster) {
			c.crash("b")
			if revival := c.runExpired("a"); len(revival.Unreachable) != 1 {
				c.t.Errorf("the outcome is %+v", revival)
			}
			c.settle()
			c.start("b")
			c.settle()
			c.runExpired("b")
		},
		"just before all lose power": func(c *cluster) {
			c.change(func() { c.primaryUp = false })
			c.runExpired("a")
			c.restartMachines("a", "b", "c")
			c.heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "abc", shortKeys, func(c *cluster) {
				c.letAWriteExpire()
				run(c)
				c.settle()
				c.expectRuns("one", 1)
				c.expectHolders("")
			})
		})
	}
}

func TestOnlyAnExpiredWriteOfThisServiceCanBeRun(t *testing.T) {
	for state, end := range map[State]func(*cluster){
		InDoubt: func(c *cluster) { c.ledger["one"] = ledgerRecord{at: time.Now(), inDoubt: true} },
		Expired: func(c *cluster) { c.service.ID.Incarnation++ },
	} {
		inCluster(t, "ab", shortKeys, func(c *cluster) {
			c.expect(202, "a", "one", "x")
			c.change(func() { end(c) })
			c.heal()
			time.Sleep(time.Hour)
			if revival := c.runExpired("a"); len(revival.Waiting) > 0 {
				c.t.Errorf("a write that is %s waits again", state)
			}
			c.settle()
			c.expectRuns("one", 0)
			c.expectEnded("a", state, "x")
		})
	}
}

func TestAnExpiredWriteIsNotRunWithoutThePrimary(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		c.letAWriteExpire()
		c.loseThePrimary()
		_, err := c.machines["a"].queue.RunExpired(c.t.Context(), "shop", []ID{c.ended("a")[0].ID})
		if !errors.Is(err, ErrNoPrimary) {
			c.t.Errorf("the outcome is %v", err)
		}
		c.expectEnded("a", Expired, "x")
	})
}

// eb61d048 wrote these bytes, for a write that the node "a" accepted.
const previousRecord = "010000000000000000000000000000000777616974696e67010161008eda" +
	"db8cc6d101016107128080bc8ac9d213000007636f6e74656e74"

func TestRecordsKeepThePreviousReleasesFormUntilAStampHasALongName(t *testing.T) {
	stored := testkit.Must(hex.DecodeString(previousRecord))
	var r record
	testkit.Check(t, decode(stored, &r))
	want := origin{stamp: exchange.Stamp{Age: time.Hour + 1234567, Name: 1234567}, lifetime: 12 * time.Hour}
	if r.origin != want || r.state != Waiting || string(r.content) != "content" {
		t.Fatalf("the record is %+v", r)
	}
	if again := encode(&r); len(again) > len(stored) || again[len(again)-1] != stored[len(stored)-1] {
		t.Errorf("it is written again as %x", again)
	}
	r.origin.stamp.Name = 1<<63 | 1234567
	var read record
	var sent message
	testkit.Check(t, errors.Join(decode(encode(&r), &read), decode(encode(&message{record: r}), &sent)))
	if read.origin != r.origin || sent.record.origin != r.origin {
		t.Errorf("%+v is read as %+v, and arrives as %+v", r.origin, read.origin, sent.record.origin)
	}
}
