package queue

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/spec"
)

// recoverTo begins an incarnation whose ledger has gone back to an age.
func (c *cluster) recoverTo(age time.Duration) {
	c.change(func() {
		c.service.RecoveredFrom = append(c.service.RecoveredFrom, c.service.ID.Incarnation)
		c.service.ID.Incarnation++
		c.goBackTo(age)
	})
}

func TestAWriteThatWaitsOutlivesARecovery(t *testing.T) {
	for name, age := range map[string]time.Duration{
		"of a young ledger":              0,
		"of one that has forgotten keys": 100 * time.Hour,
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "ab", nil, func(c *cluster) {
				c.change(func() { c.goBackTo(age) })
				c.restartMachines("a", "b")
				c.expect(202, "a", "one", "x")
				c.change(func() { c.service.ID.Incarnation, c.service.Contested = 2, true }) // a rival, which is not chosen
				c.settle()
				c.change(func() { c.service.ID.Incarnation, c.service.Contested = 1, false })
				c.recoverTo(age + time.Second)
				c.settle()
				c.heal()
				c.expectRuns("one", 1)
				c.expectHolders("")
			})
		})
	}
}

// The ledger has forgotten keys. It does not age while the service is down, however long that lasts.
func TestAWriteOutlivesARecoveryThatKeepsItsMilestone(t *testing.T) {
	for name, outage := range map[string]func(*cluster){
		"a loss of power": func(c *cluster) { c.restartMachines("a", "b") },
		"a long one":      func(*cluster) { time.Sleep(5 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, "ab", shortKeys, func(c *cluster) {
				time.Sleep(10 * time.Minute)
				c.expect(202, "a", "one", "x")
				outage(c)
				c.recoverTo(10 * time.Minute)
				c.heal()
				c.expectRuns("one", 1)
			})
		})
	}
}

func TestAWriteOutlivesTwoRecoveriesThatKeepItsMilestone(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(10 * time.Minute)
		c.expect(202, "a", "one", "x")
		c.restartMachines("a", "b")
		c.recoverTo(10*time.Minute + 5*time.Second)
		c.recoverTo(10 * time.Minute)
		c.heal()
		c.expectRuns("one", 1)
	})
}

func TestAWriteOutlivesAChoiceOfHistoryThatKeepsItsMilestone(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(10 * time.Minute)
		c.expect(202, "a", "one", "x")
		c.restartMachines("a", "b")
		c.recoverTo(time.Since(c.began))
		c.heal()
		c.expectRuns("one", 1)
	})
}

// The write was dated in one history. It ran in another, whose ledger was younger, and which has forgotten it.
func TestAChoiceOfHistoryRunsNoWriteTwice(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(10 * time.Minute)
		c.expect(202, "a", "one", "x")
		c.crash("b")
		c.change(func() { c.goBackTo(0) })
		c.deliverAgainAfterARecovery()
		c.expectRuns("one", 1)
	})
}

// All members go back with their memory, and nothing notices. The write that waits at b has a stamp of the lost
// history, which is later than the recovered ledger's age, and its key has been forgotten.
func TestARecoveryAfterAnUnnoticedRestoreRunsNoWriteTwice(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(20 * time.Minute)
		c.expect(202, "a", "one", "x")
		c.crash("b")
		c.change(func() { c.goBackTo(0) })
		c.deliverAgainAfterARecovery()
		c.expectRuns("one", 1)
	})
}

// The first recovery took the ledger back, and the second began where that one had got to.
func TestTwoRecoveriesRunNoWriteTwice(t *testing.T) {
	inCluster(t, "ab", shortKeys, func(c *cluster) {
		time.Sleep(10 * time.Minute)
		c.expect(202, "a", "one", "x")
		c.crash("b")
		c.recoverTo(0)
		c.deliverAgainAfterARecovery()
		c.expectRuns("one", 1)
	})
}

// The write carries an age that the recovered ledger reaches only after it has forgotten the write's key.
func TestARecoveryThatTakesTheLedgerBackRunsNoWriteTwice(t *testing.T) {
	inCluster(t, "ab", func(s *spec.Spec) { s.Idempotency.Keys = time.Minute }, func(c *cluster) {
		time.Sleep(10 * time.Minute)
		c.expect(202, "a", "one", "x")
		c.crash("b")
		c.recoverTo(0)
		c.heal()
		c.expectRuns("one", 1)
		c.destroy("a")
		time.Sleep(3 * time.Minute)
		c.start("b")
		c.settle()
		c.expectRuns("one", 1)
		c.expectEnded("b", Expired, "x")
	})
}

// deliverAgainAfterARecovery lets a deliver its writes. Once their keys are forgotten it recovers the service, and
// starts b, which still has them waiting.
func (c *cluster) deliverAgainAfterARecovery() {
	c.heal()
	c.destroy("a")
	time.Sleep(10 * time.Minute)
	c.recoverTo(time.Since(c.began))
	c.start("b")
	c.settle()
}
