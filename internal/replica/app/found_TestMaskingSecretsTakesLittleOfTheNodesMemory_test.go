package app

import (
	"io"
	"runtime"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

// Every container has a lineWriter in the node's own heap, which no tenant's share counts, and a service has up to nine.
func TestMaskingSecretsTakesLittleOfTheNodesMemory(t *testing.T) {
	heapBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for name, manyLines := range map[string]bool{"control": false, "short lines": true} {
		t.Run(name, func(t *testing.T) {
			secrets, before := prowlerSecrets(t, manyLines), heapBytes()
			w := newLineWriter(io.Discard, secrets)
			testkit.Must(w.Write([]byte("ready\n")))
			if kept := heapBytes() - before; kept > 16<<20 {
				t.Errorf("1 MiB of secrets keeps %d MiB of the node's heap for each container", kept>>20)
			}
			runtime.KeepAlive(w)
		})
	}
}
