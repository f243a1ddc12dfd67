package inprocess

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/replica/diskspace"
)

// awaitStore repeats a write until it is taken.
func (c *cluster) awaitStore(at *machine, kib, body string) {
	c.t.Helper()
	for try := 0; ; try++ {
		code, answer := c.send(at, http.MethodPost, storePath+"?"+kib, body)
		if code == http.StatusOK {
			return
		}
		time.Sleep(5 * time.Second)
		if try == 30 {
			c.t.Fatalf("the write still gives %d %s", code, answer)
		}
	}
}

func TestAPrimaryLeavesADiskThatIsAboveTheReserveAndRefusesItsWrites(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		stateKiB, body string
		backupIsShort  bool
	}{
		"for its state":               {stateKiB: "4000"},
		"for their bodies":            {stateKiB: "1", body: strings.Repeat("x", 400<<10)},
		"and its backup is no better": {stateKiB: "4000", backupIsShort: true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				c := newClusterOn(t, 1, 3, byAlphabet)
				c.create(awakeSpec(""))
				primary, backup := c.awaitRedundant(), c.machines[1]
				c.mustStore(primary, tc.stateKiB)
				time.Sleep(2 * time.Minute) // for checkpoints
				const leftBytes = diskspace.WriteReserveBytes + 600<<10
				primary.disk.SetCapacity(primary.disk.Used() + leftBytes)
				if tc.backupIsShort {
					backup.disk.SetCapacity(backup.disk.Used() + leftBytes)
				}
				c.awaitStore(c.machines[2], "1", tc.body)
				time.Sleep(30 * time.Second)
				if c.count("handover-started") != 1 {
					t.Errorf("there have been %d handovers", c.count("handover-started"))
				}
			})
		})
	}
}

func TestAnIdlePrimaryLeavesAFullDiskBeforeItsNextWrite(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary := c.awaitRedundant()
		time.Sleep(2 * time.Minute) // until nothing else is due
		primary.disk.SetCapacity(primary.disk.Used() + 200<<20)
		time.Sleep(15 * time.Second)
		if c.count("handover-started") != 1 {
			t.Fatalf("there have been %d handovers", c.count("handover-started"))
		}
		c.book(primary, "afterwards")
	})
}

func TestGrowthIsNotBlamedForADiskThatFillsAfterIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary, backup, witness := c.awaitRedundant(), c.machines[1], c.machines[2]
		c.mustStore(primary, "33000")
		time.Sleep(10 * time.Second)
		backup.disk.SetCapacity(backup.disk.Used() + 200<<20)
		witness.disk.SetCapacity(witness.disk.Used() + 250<<20)
		time.Sleep(10 * time.Second)
		c.mustStore(primary, "1")
	})
}

func TestACopyThatTheStateOutgrowsIsReplacedAtASpareNode(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
		c.create(awakeSpec(""))
		primary, backup, witness := c.awaitRedundant(), c.machines[1], c.machines[2]
		backup.disk.SetCapacity(backup.disk.Used() + 250<<20)
		witness.disk.SetCapacity(witness.disk.Used() + 300<<20)
		time.Sleep(10 * time.Second)
		before := c.count("copy-started")
		c.mustStore(primary, "33000")
		c.awaitStore(primary, "1", "")
		c.awaitRedundant()
		if copies := c.count("copy-started") - before; copies != 1 {
			t.Errorf("%d copies were begun", copies)
		}
	})
}
