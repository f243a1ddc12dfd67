package queue

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/testkit"
)

// No node has heard the ledger's age for an hour, and the machines' clocks are far apart.
func TestEveryHolderDatesAWrite(t *testing.T) {
	for name, lose := range map[string]func(*cluster){
		"its gateway at once":        func(c *cluster) { c.destroy("a") },
		"one holder after the other": func(c *cluster) { c.destroy("a"); c.settle(); c.destroy("b") },
		"a clock, and then a holder": func(c *cluster) { c.crash("a"); c.boot("a"); c.settle(); c.destroy("b") },
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "abc", shortKeys, func(c *cluster) {
				for _, node := range []id.Node{"b", "c"} {
					time.Sleep(30 * time.Minute)
					c.crash(node)
					c.boot(node)
				}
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

// cutOff keeps a node from the others while its process runs on.
func (c *cluster) cutOff(node id.Node, off bool) { c.change(func() { c.machines[node].up = !off }) }

// The holders have been cut off for an hour, and lose their clocks. Another node read those before that.
func TestAFreshWriteIsDatedByAMachineThatDidNotRestart(t *testing.T) {
	for name, returnsLate := range map[string]bool{"it is there": false, "it returns later": true} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "abc", shortKeys, func(c *cluster) {
				c.settle()
				c.cutOff("c", true)
				time.Sleep(time.Hour)
				c.expect(202, "a", "one", "x")
				c.restartMachines("a", "b")
				c.cutOff("c", returnsLate)
				c.heal()
				c.cutOff("c", false)
				c.settle()
				c.expectRuns("one", 1)
			})
		})
	}
}

// A retry ran while the holders were off, and its key has been forgotten, or nearly.
func TestAnotherMachineNeverDatesAWriteTooLate(t *testing.T) {
	offs := []time.Duration{3*time.Minute + time.Second}
	for off := time.Duration(0); off < 5*time.Minute; off += 20 * time.Second {
		offs = append(offs, off)
	}
	for _, off := range offs {
		inCluster(t, "abcd", shortKeys, func(c *cluster) {
			time.Sleep(3 * time.Minute)
			c.expect(202, "a", "one", "x")
			c.crash("a")
			c.crash("b")
			c.change(func() { c.primaryUp = true })
			c.expect(202, "d", "one", "x")
			time.Sleep(off)
			c.boot("a")
			c.boot("b")
			c.settle()
			c.expectRuns("one", 1)
		})
	}
}

func (c *cluster) restartMachines(nodes ...id.Node) {
	for _, node := range nodes {
		c.crash(node)
	}
	for _, node := range nodes {
		c.boot(node)
	}
}

// The holders have not heard the ledger's age for an hour, and lose the clocks by which they could make up for that. There is no other machine.
func TestAFreshWriteOutlivesTheRestartOfAllItsHoldersMachines(t *testing.T) {
	if testkit.KnownBug(t, "the write one ran 0 times") {
		return
	}
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(time.Hour)
		c.expect(202, "a", "one", "x")
		c.crash("a")
		c.crash("b")
		c.boot("a")
		c.boot("b")
		c.heal()
		c.expectRuns("one", 1)
	})
}

// As when the whole cluster is upgraded, the node that read the holders' clocks has restarted, but its machine has not.
func TestAFreshWriteIsDatedByANodeThatRestartedOnARunningMachine(t *testing.T) {
	inCluster(t, "abc", shortKeys, func(c *cluster) {
		c.settle()
		c.cutOff("c", true)
		time.Sleep(time.Hour)
		c.expect(202, "a", "one", "x")
		c.restartMachines("a", "b")
		c.machines["c"].stop()
		c.start("c")
		c.heal()
		c.expectRuns("one", 1)
	})
}

// A retry ran while the holders were off. The readings on the disk of another machine are by a clock that has since begun again.
func TestReadingsFromBeforeAMachineRestartedDateNothing(t *testing.T) {
	inCluster(t, "abcd", shortKeys, func(c *cluster) {
		time.Sleep(time.Hour)
		c.expect(202, "a", "one", "x")
		c.crash("a")
		c.crash("b")
		c.change(func() { c.primaryUp = true })
		c.expect(202, "d", "one", "x")
		time.Sleep(10 * time.Minute)
		c.machines["c"].stop()
		for _, node := range []id.Node{"c", "a", "b"} {
			c.boot(node)
		}
		c.settle()
		c.expectRuns("one", 1)
	})
}

// resumeLater has a retry run while the holders are away. They return when its key has been forgotten, and their clocks have missed that time.
func (c *cluster) resumeLater(announced bool, meanwhile func()) {
	c.expect(202, "a", "one", "x")
	c.crash("a")
	c.crash("b")
	c.change(func() { c.primaryUp = true })
	c.expect(202, "d", "one", "x")
	time.Sleep(time.Hour)
	meanwhile()
	for _, node := range []id.Node{"a", "b"} {
		m := c.machines[node]
		if m.booted = m.booted.Add(time.Hour); announced {
			m.machine++
		}
		c.start(node)
	}
	c.settle()
	c.expectRuns("one", 1)
}

func TestAQueuedWriteDoesNotRunAgainInANewGenerationOfItsMachine(t *testing.T) {
	inCluster(t, "abcd", shortKeys, func(c *cluster) { c.resumeLater(true, func() {}) })
}

func TestAQueuedWriteDoesNotRunAgainAfterItsHoldersClockWasStopped(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"the others run on":          func(*cluster) {},
		"one other machine restarts": func(c *cluster) { c.restartMachines("c") },
		"the other nodes restart": func(c *cluster) {
			for _, node := range []id.Node{"c", "d"} {
				c.machines[node].stop()
				c.start(node)
			}
		},
		"the ledger's age is published": (*cluster).publishAge,
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "abcd", shortKeys, func(c *cluster) {
				c.settle()
				c.resumeLater(false, func() { meanwhile(c) })
				c.expect(202, "a", "two", "x")
				c.settle()
				c.expectRuns("two", 1)
			})
		})
	}
}

// The write's first holder is lost as it wakes, and the second copies it to a machine that knows nothing of the stop.
func TestACopyOfAQueuedWriteDoesNotRunAgainAfterItsHoldersClockWasStopped(t *testing.T) {
	inCluster(t, "abcd", shortKeys, func(c *cluster) {
		c.settle()
		c.expect(202, "a", "one", "x")
		c.crash("a")
		c.crash("b")
		c.change(func() { c.primaryUp = true })
		c.expect(202, "d", "one", "x")
		time.Sleep(time.Hour)
		c.restartMachines("c")
		c.change(func() { c.primaryUp = false })
		c.machines["a"].booted = c.machines["a"].booted.Add(time.Hour)
		c.start("a")
		c.settle()
		c.destroy("a")
		c.heal()
		c.expectRuns("one", 1)
	})
}

// Every machine then knows just what it would if the holders had started an hour later, and the write were fresh.
func TestAQueuedWriteDoesNotRunAgainAfterAStopThatNoOtherMachineCanSee(t *testing.T) {
	if testkit.KnownBug(t, "the write one ran 2 times") {
		return
	}
	inCluster(t, "abcd", shortKeys, func(c *cluster) {
		c.resumeLater(false, func() { c.restartMachines("c", "d") })
	})
}

// The same holds if they stop in their first second, before any other machine has read their clocks.
func TestAQueuedWriteDoesNotRunAgainAfterAStopOfAClockThatWasNeverRead(t *testing.T) {
	if testkit.KnownBug(t, "the write one ran 2 times") {
		return
	}
	inCluster(t, "abcd", shortKeys, func(c *cluster) {
		c.change(func() {
			c.intercept = func(_ id.Node, method string, call func() ([]byte, error)) ([]byte, error) {
				if method == clockMethod {
					return nil, peer.ErrNotSent
				}
				return call()
			}
		})
		c.resumeLater(false, func() { c.change(func() { c.intercept = nil }) })
	})
}

// The holders were started while they were cut off, with an old copy of the catalog.
func TestAFreshWriteIsDatedByMachinesThatNoOtherHasSeen(t *testing.T) {
	inCluster(t, "abcd", shortKeys, func(c *cluster) {
		c.crash("a")
		c.crash("b")
		time.Sleep(time.Hour)
		c.restartMachines("c", "d")
		c.boot("a")
		c.boot("b")
		c.expect(202, "a", "one", "x")
		c.heal()
		c.expectRuns("one", 1)
	})
}

// It costs the write only the time that was missed.
func TestAShortStopOfAClockExpiresNoWrite(t *testing.T) {
	inCluster(t, "abc", shortKeys, func(c *cluster) {
		time.Sleep(time.Hour)
		c.expect(202, "a", "one", "x")
		c.crash("a")
		time.Sleep(2 * minStop)
		c.machines["a"].booted = c.machines["a"].booted.Add(2 * minStop)
		c.start("a")
		c.heal()
		c.expectRuns("one", 1)
	})
}

// Another node knows the gateway's clock only by a reading that says little, and has yet to take a new one.
func TestAPoorReadingOfAClockExpiresNoWrite(t *testing.T) {
	for name, spoil := range map[string]func(*reading){
		"it is very old": func(r *reading) {
			r.theirs.at, r.asked, r.mine = r.theirs.at-100*time.Hour, r.asked-100*time.Hour, r.mine-100*time.Hour
		},
		"that node's own clock stopped since": func(r *reading) { r.asked, r.mine = r.asked+time.Hour, r.mine+time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "abc", shortKeys, func(c *cluster) {
				time.Sleep(time.Hour)
				c.expect(202, "a", "one", "x")
				c.change(func() {
					c.intercept = func(_ id.Node, method string, call func() ([]byte, error)) ([]byte, error) {
						if method == clockMethod {
							return nil, context.DeadlineExceeded
						}
						return call()
					}
				})
				clocks := &c.machines["c"].queue.clocks
				clocks.mu.Lock()
				r := clocks.readings["a"]
				spoil(&r)
				clocks.readings["a"] = r
				clocks.mu.Unlock()
				c.heal()
				c.expectRuns("one", 1)
			})
		})
	}
}

// The write's own date is of a history that was lost, and is later than the true one.
func TestAClockRedatesAWriteWhoseLostDateLooksFresher(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(10 * time.Minute)
		c.change(func() { c.service.LedgerAge = time.Since(c.began) + 5*time.Second })
		const reached = 10*time.Minute + 15*time.Second + 1234567
		var delivered atomic.Int64
		for _, m := range c.machines {
			m.queue.cfg.Deliver = func(_ context.Context, req *exchange.Request, _ time.Duration) (time.Duration, error) {
				if time.Since(c.began) < reached {
					return 0, &exchange.Refused{Code: exchange.Unreachable}
				} else if !exchange.SameName(req.AcceptedAt, reached) {
					return 0, &exchange.Refused{Code: exchange.TooLate, LedgerAge: reached}
				}
				delivered.Store(int64(req.AcceptedAt))
				return 0, nil
			}
		}
		c.expect(202, "a", "one", "x")
		c.settle()
		c.settle()
		if date := time.Duration(delivered.Load()); date == 0 || date > 10*time.Minute {
			c.t.Errorf("the write was delivered with the date %v", date)
		}
	})
}
