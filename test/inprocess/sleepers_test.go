package inprocess

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"time"
)

// countOpenCopies counts those of all nodes, by a goroutine that each has.
func countOpenCopies() int {
	stacks := make([]byte, 16<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("store.(*Store).watchVolume("))
}

// Each node has room for three sleepers' open copies.
func TestALostNodesSleepersAreRepairedAFewAtATime(t *testing.T) {
	t.Parallel()
	const keys, memoryBytes, mostOpen = 24, 16 << 20, 12
	for lost, role := range []string{"primaries", "backups"} {
		t.Run(role, func(t *testing.T) {
			onKeys(t, 4, func(t *testing.T, k *keyed) {
				for i := range keys {
					k.mustWrite(k.machines[0], fmt.Sprint("k", i))
				}
				time.Sleep(time.Minute)
				for _, m := range k.machines {
					m.memoryBytes.Store(memoryBytes)
				}
				time.Sleep(5 * time.Second)
				k.powerOff(k.machines[lost])
				time.Sleep(15 * time.Second) // for the lost process to wind down
				most := 0
				for range 40 { // Their minute of waiting for that node has not passed by then.
					time.Sleep(time.Second)
					most = max(most, countOpenCopies())
				}
				if most == 0 || most > mostOpen {
					t.Errorf("%d copies were open at once", most)
				}
				k.mustWrite(k.machines[2], "k0")
				parent, _ := k.registry.Service(serviceName)
				k.insist("all instances to be redundant", func() error {
					if all := k.machines[2].instances.Status(t.Context(), parent); all.Redundant != keys {
						return fmt.Errorf("%+v", all)
					}
					return nil
				})
				k.boot(k.machines[lost])
			})
		})
	}
}
