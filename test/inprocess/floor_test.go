package inprocess

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/testkit"
)

func (c *cluster) mustStore(at *machine, kib string) {
	c.t.Helper()
	if code, answer := c.send(at, http.MethodPost, storePath+"?"+kib, ""); code != http.StatusOK {
		c.t.Fatalf("the write gives %d %s", code, answer)
	}
}

func TestACopyThatHasBeenReplacedIsErasedFromAFullDisk(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary, backup := c.awaitRedundant(), c.machines[1]
		backup.disk.SetCapacity(backup.disk.Used() + 60<<20)
		c.mustStore(primary, "6000") // more than its overdraft
		time.Sleep(3 * time.Minute)
		record, _ := c.registry.Service(serviceName)
		if disk.HasDir(backup.disk, backup.host.Files(record.ID).VolumeDir()) {
			t.Error("the full disk still has the copy")
		}
		c.book(primary, "afterwards")
	})
}

// expectWitnessBack has a witness leave for a disk that its log has filled while the backup was away.
func expectWitnessBack(t *testing.T, setAway func(c *cluster, backup *machine, away bool)) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary, backup, witness := c.awaitRedundant(), c.machines[1], c.machines[2]
		witness.disk.SetCapacity(witness.disk.Used() + 310<<20) // too little for a copy
		setAway(c, backup, true)
		c.mustStore(primary, "34000")
		time.AfterFunc(100*time.Millisecond, func() { // once the next write has been admitted
			witness.disk.SetCapacity(witness.disk.Used() + diskspace.FloorBytes - 1<<20)
		})
		c.send(primary, http.MethodPost, storePath+"?42000", "") // more than its overdraft
		setAway(c, backup, false)
		time.Sleep(2 * time.Minute)
		if free := witness.host.FreeBytes(); c.count("member-failed") == 0 || free < diskspace.FloorBytes {
			t.Fatalf("members have left %d times, and the witness has %d MiB free", c.count("member-failed"), free>>20)
		}
		c.book(c.awaitRedundant(), "afterwards")
	})
}

func TestAWitnessWhoseLogHasFilledItsDiskReturnsOnceThatLogIsNotNeeded(t *testing.T) {
	expectWitnessBack(t, (*cluster).isolate)
}

func TestAWitnessWhoseLogHasFilledItsDiskReturnsToAGroupWithNoPrimary(t *testing.T) {
	expectWitnessBack(t, func(c *cluster, backup *machine, away bool) {
		if away {
			c.powerOff(backup)
		} else {
			c.boot(backup)
		}
	})
}

func TestWritesGoOnThoughNoNodeCanHoldASecondCopy(t *testing.T) {
	if testkit.KnownBug(t, "the write gives 503.*the log is full") {
		return
	}
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary, witness := c.awaitRedundant(), c.machines[2]
		witness.disk.SetCapacity(witness.disk.Used() + 250<<20)
		c.powerOff(c.machines[1])
		c.mustStore(primary, "34000")
		time.Sleep(time.Minute)
		c.mustStore(primary, "1")
	})
}

func TestAServiceIsNotRedundantWhileItsWitnessHasAFullDisk(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		c.awaitRedundant()
		witness := c.machines[2]
		witness.disk.SetCapacity(witness.disk.Used() + 20<<20)
		time.Sleep(2 * time.Minute)
		c.await("a status with no redundancy", func(s status.Service) bool { return !s.Redundant })
		witness.disk.SetCapacity(100 << 30)
		c.awaitRedundant()
	})
}

func TestAWordCountsForAVoterWhoseDiskIsFull(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary, backup, witness := c.awaitRedundant(), c.machines[1], c.machines[2]
		saved := c.bookMany(primary, "before", 5)
		for _, m := range c.machines {
			c.powerOff(m)
		}
		witness.disk.SetCapacity(witness.disk.Used() + 100<<20)
		c.boot(primary)
		c.boot(witness)
		time.Sleep(time.Minute)
		if waiting := testkit.Must(c.vouch([]*machine{primary, witness}, []*machine{backup})); len(waiting) > 0 {
			t.Fatalf("these still wait: %v", waiting)
		}
		c.expectToGoOn(primary, saved)
	})
}

func TestAServiceThatIsFillingItsOnlyReplicasDiskIsRefused(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary, backup, witness := c.awaitRedundant(), c.machines[1], c.machines[2]
		backup.disk.SetCapacity(backup.disk.Used() + 250<<20)
		witness.disk.SetCapacity(witness.disk.Used() + 300<<20)
		time.Sleep(10 * time.Second)
		c.mustStore(primary, "33000")
		code, answer := c.send(primary, http.MethodPost, storePath+"?1", "")
		if code != http.StatusServiceUnavailable || !strings.Contains(string(answer), diskspace.ErrReplicaFull.Error()) {
			t.Fatalf("the next write gives %d %s", code, answer)
		}
		backup.disk.SetCapacity(100 << 30)
		time.Sleep(10 * time.Second)
		c.book(primary, "afterwards")
	})
}

func TestALostReplicaIsReplacedBeforeItsLogFillsTheWitness(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 4, byAlphabet)
		c.create(awakeSpec(""))
		primary, backup, witness := c.awaitRedundant(), c.machines[1], c.machines[2]
		witness.disk.SetCapacity(witness.disk.Used() + 280<<20)
		c.powerOff(backup)
		c.mustStore(primary, "17000")
		time.Sleep(20 * time.Second)
		if c.count("copy-started") < 2 {
			t.Error("the group still waits for the replica, though the log is half way to stopping the witness")
		}
	})
}

// No disk can keep for ever what the lost copy has missed, and without that one more failure would lose it (I7).
func TestWritesGoOnThoughNoNodeCanReplaceALostCopy(t *testing.T) {
	if !*alone && testkit.KnownBug(t, "the write gives 503 .*log is full") {
		return
	}
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary, backup, witness := c.awaitRedundant(), c.machines[1], c.machines[2]
		c.mustStore(primary, "30000")
		time.Sleep(70 * time.Second)
		witness.disk.SetCapacity(witness.disk.Used() + 155<<20)
		c.powerOff(backup)
		time.Sleep(70 * time.Second)
		for range 40 {
			c.mustStore(primary, "1000")
			time.Sleep(time.Second)
		}
	})
}
