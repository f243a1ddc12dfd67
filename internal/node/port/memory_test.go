package port

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/net/http2"

	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/testkit"
)

// likeAGateway returns a port for HTTPS that makes its handshakes in [Divert].
func likeAGateway(t *testing.T, limits Limits) *crowded {
	server := &http.Server{Handler: http.NotFoundHandler(), TLSConfig: newCrowded(t, true).TLS.Clone()}
	limited := LimitClients(server, testkit.Must(net.Listen("tcp", "127.0.0.1:0")), limits)
	none := Diversion{HandshakeTimeout: time.Minute, Wants: func(string) bool { return false }}
	none.PassesOn = none.Wants
	listener := Divert(limited, server.TLSConfig.Clone(), none)
	testkit.Run(t, func(ctx context.Context) {
		context.AfterFunc(ctx, func() { _ = server.Close() })
		_ = server.Serve(listener) // It ends only by being closed.
	})
	return &crowded{Server: &httptest.Server{Listener: listener}, t: t}
}

func TestAnHTTP2ConnectionTakesNoMoreMemoryThanItCountsAs(t *testing.T) {
	inUse := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc + stats.StackInuse)
	}
	const connections, unknownFrame = 100, 0xf0
	c := likeAGateway(t, Limits{Connections: 2 * connections, MemoryBytes: 1 << 30})
	before := inUse()
	for range connections {
		frames := c.frames()
		check(t, frames.WriteRawFrame(unknownFrame, 0, 0, make([]byte, maxFrameBytes)))
		check(t, frames.WritePing(false, [8]byte{}))
		awaitFrames(t, frames, http2.FramePing, 1)
	}
	// Of a client, only the socket is left.
	if each := (inUse() - before) / connections; each > fair.PlaceBytes*5/4 {
		t.Errorf("each end takes about %d KiB at the server, and counts as %d", each>>10, fair.PlaceBytes>>10)
	}
}

func TestAnHTTP2ConnectionCountsDoubleOnceItsBuffersHaveGrown(t *testing.T) {
	c := newLimited(t, true, Limits{Connections: slots, MemoryBytes: 1 << 30})
	extraAfter := func(bodyBytes int) int {
		body := bytes.NewReader(make([]byte, bodyBytes))
		check(t, testkit.Must(c.Client().Post(c.URL+"/upload", "", body)).Body.Close())
		response := testkit.Must(c.Client().Get(c.URL + "/connection"))
		check(t, response.Body.Close())
		if response.ProtoMajor != 2 {
			t.Fatalf("the protocol is %s", response.Proto)
		}
		return testkit.Must(strconv.Atoi(response.Header.Get("Extra")))
	}
	if small, large := extraAfter(100), extraAfter(1<<20); small != 0 || large != http2Places {
		t.Errorf("it takes %d more places after a small upload, and %d after a large one", small, large)
	}
}

func FuzzAFrameFilterChangesOnlyWhatIsIgnored(f *testing.F) {
	var seed bytes.Buffer
	frames := http2.NewFramer(&seed, nil)
	for _, kind := range []http2.FrameType{0xf0, http2.FrameData, 0xf0} {
		for _, length := range []int{0, 9, leanBytes + 1} {
			_ = frames.WriteRawFrame(kind, 1, 1, make([]byte, length)) // to memory
		}
	}
	f.Add(seed.Bytes())
	heeded := func(from io.Reader) (all []string) {
		for {
			header, err := http2.ReadFrameHeader(from)
			payload, _ := io.ReadAll(io.LimitReader(from, int64(header.Length)))
			if err != nil || len(payload) < int(header.Length) {
				return all
			}
			if header.Type > http2.FrameContinuation && header.Type != http2.FramePriorityUpdate {
				header.Length, payload = 0, nil
			}
			all = append(all, fmt.Sprint(header, string(payload)))
		}
	}
	f.Fuzz(func(t *testing.T, sent []byte) {
		filter := &frameFilter{from: iotest.HalfReader(bytes.NewReader(sent)), between: func() {}, grown: func() {}}
		if !slices.Equal(heeded(filter), heeded(bytes.NewReader(sent))) {
			t.Error("the frames differ")
		}
	})
}
