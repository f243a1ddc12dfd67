package inprocess

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/replica/diskspace"
	"github.com/driftwell/driftwell/internal/replica/member"
	"github.com/driftwell/driftwell/internal/testkit"
)

// storeInEach has so many instances store a file at once, and returns how many were refused.
func (k *keyed) storeInEach(keys, kib int) (refused int) {
	var writes sync.WaitGroup
	codes := make([]int, keys)
	for i := range keys {
		header, path := http.Header{"X-Key": {fmt.Sprint("k", i)}}, fmt.Sprint(storePath, "?", kib)
		writes.Go(func() { codes[i], _, _ = k.sendWith(k.machines[0], header, http.MethodPost, path, "") })
	}
	writes.Wait()
	for _, code := range codes {
		if code == http.StatusServiceUnavailable {
			refused++
		} else if code != http.StatusOK {
			k.t.Fatalf("a write gives %d", code)
		}
	}
	return refused
}

func TestManySmallServicesStopBeforeTheyFillTheirReplicasDisks(t *testing.T) {
	const keys, stepKiB = 10, 128
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		primary := k.machines[0]
		for i := range keys + 1 {
			k.mustWrite(primary, fmt.Sprint("k", i))
		}
		for _, m := range k.machines[1:] {
			m.disk.SetCapacity(m.disk.Used() + diskspace.FloorBytes + 20<<20)
		}
		time.Sleep(2 * time.Second)
		for kib := stepKiB; k.storeInEach(keys, kib) < keys; kib += stepKiB {
			for _, m := range k.machines {
				if freeBytes := m.host.FreeBytes(); freeBytes < diskspace.FloorBytes {
					t.Fatalf("at %d KiB each, %s has %d MiB free", kib, m.Name, freeBytes>>20)
				}
			}
		}
		k.readEverywhere("k0")
		if !k.write(primary, fmt.Sprint("k", keys)) {
			t.Error("an instance that has not grown is refused")
		}
		code, _, _ := k.sendWith(primary, http.Header{"X-Key": {"k0"}}, http.MethodDelete, "/bookings/999", "")
		if code >= http.StatusInternalServerError {
			t.Errorf("a DELETE gives %d", code)
		}
		k.machines[1].disk.SetCapacity(100 << 30)
		time.Sleep(2 * time.Second)
		if refused := k.storeInEach(keys, stepKiB); refused > 0 {
			t.Errorf("once there is room, %d writes are refused", refused)
		}
	})
}

func TestRepairsThatBeginTogetherLeaveTheWitnessItsReserve(t *testing.T) {
	const keys, stateKiB = 12, 2 << 10
	onKeys(t, 3, func(t *testing.T, k *keyed) {
		primary, backup, witness := k.machines[0], k.machines[1], k.machines[2]
		for i := range keys {
			k.mustWrite(primary, fmt.Sprint("k", i))
		}
		k.storeInEach(keys, stateKiB)
		time.Sleep(time.Minute)
		witness.disk.SetCapacity(witness.disk.Used() + diskspace.WriteReserveBytes + 20<<20)
		before := k.count("copied")
		k.powerOff(backup)
		time.Sleep(2 * time.Minute)
		freeBytes, copies := witness.host.FreeBytes(), k.count("copied")-before
		if freeBytes < diskspace.WriteReserveBytes || copies < 2 {
			t.Errorf("%d copies have left %d MiB free", copies, freeBytes>>20)
		}
		for i := range keys {
			k.mustWrite(primary, fmt.Sprint("k", i))
		}
		k.boot(backup)
	})
}

func TestAFullPrimaryGoesToABackupThatHasJustEnoughRoom(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary := c.awaitRedundant()
		for _, m := range c.machines {
			m.disk.SetCapacity(m.disk.Used() + 300<<20)
		}
		time.Sleep(5 * time.Second) // What the nodes said before is stale by then.
		primary.disk.SetCapacity(primary.disk.Used() + 200<<20)
		c.awaitStore(primary, "1", "")
		time.Sleep(time.Minute)
		if n := c.count("handover-started"); n != 1 {
			t.Errorf("there have been %d handovers", n)
		}
	})
}

func TestASlowExportGivesWayToWrites(t *testing.T) {
	const stateKiB = "48000" // more than a stream holds
	inBubble(t, func(t *testing.T) {
		c := newClusterOn(t, 1, 3, byAlphabet)
		c.create(awakeSpec(""))
		primary := c.awaitRedundant()
		c.mustStore(primary, stateKiB)
		time.Sleep(10 * time.Second)
		primary.disk.SetCapacity(primary.disk.Used() + 380<<20)
		record, _ := c.registry.Service(serviceName)
		peers := c.machines[2].operator.Peers
		export := testkit.Must(peers.StreamAbout(t.Context(), primary.Name, operator.MethodExport, record.ID.String()))
		defer func() { _ = export.Close() }()
		time.Sleep(10 * time.Second)
		if code, answer := c.send(primary, http.MethodPost, overwritePath+"?"+stateKiB, ""); code != http.StatusOK {
			t.Fatalf("the write gives %d %s", code, answer)
		}
		time.Sleep(10 * time.Second)
		if _, err := io.Copy(io.Discard, export); !strings.Contains(fmt.Sprint(err), member.ErrPinsDisk.Error()) {
			t.Errorf("the export ends with %v", err)
		}
	})
}
