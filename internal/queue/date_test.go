package queue

import (
	"context"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/id"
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
func resumeLater(t *testing.T, announced bool) {
	inCluster(t, "abcd", shortKeys, func(c *cluster) {
		c.expect(202, "a", "one", "x")
		c.crash("a")
		c.crash("b")
		c.change(func() { c.primaryUp = true })
		c.expect(202, "d", "one", "x")
		time.Sleep(time.Hour)
		for _, node := range []id.Node{"a", "b"} {
			m := c.machines[node]
			if m.booted = m.booted.Add(time.Hour); announced {
				m.machine++
			}
			c.start(node)
		}
		c.settle()
		c.expectRuns("one", 1)
	})
}

func TestAQueuedWriteDoesNotRunAgainInANewGenerationOfItsMachine(t *testing.T) { resumeLater(t, true) }

func TestAQueuedWriteDoesNotRunAgainAfterItsHoldersClockWasStopped(t *testing.T) {
	if testkit.KnownBug(t, "the write one ran 2 times") {
		return
	}
	resumeLater(t, false)
}
