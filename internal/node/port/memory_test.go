package port

import (
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/net/http2"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnHTTP2ConnectionTakesNoMoreMemoryThanItCountsAs(t *testing.T) {
	inUse := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc + stats.StackInuse)
	}
	const connections, unknownFrame = 100, 0xf0
	c := newLimited(t, true, Limits{Connections: 2 * connections, MemoryBytes: 1 << 30})
	response := testkit.Must(c.Client().Get(c.URL + "/connection"))
	countedBytes := testkit.Must(strconv.Atoi(response.Header.Get("Weight"))) * fair.PlaceBytes
	check(t, response.Body.Close())
	before := inUse()
	for range connections {
		frames := c.frames()
		check(t, frames.WriteRawFrame(unknownFrame, 0, 0, make([]byte, maxFrameBytes)))
		check(t, frames.WritePing(false, [8]byte{}))
		awaitFrames(t, frames, http2.FramePing, 1)
	}
	// Of a client, only the socket is left.
	if each := (inUse() - before) / connections; each > countedBytes*5/4 {
		t.Errorf("each end takes about %d KiB at the server, and counts as %d", each>>10, countedBytes>>10)
	}
}
