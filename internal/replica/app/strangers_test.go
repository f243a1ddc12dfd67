package app

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestFiftyAddressesCannotFillATenantsShareOfSockets(t *testing.T) {
	if testkit.KnownBug(t, "strangers have left") {
		return
	}
	const shareBytes = 256 << 20
	held := 0
	u := unread{crowded: func() bool { return held > shareBytes/4 }}
	for address := range 50 {
		for u.add(fmt.Sprint(address), new(deposit), container.BufferBytes) {
			held += container.BufferBytes
		}
	}
	if held > shareBytes {
		t.Errorf("strangers have left %d MiB unread, for which the app is stopped", held>>20)
	}
}

func TestStalledDownloadsByPostLeaveRoomInTheSpool(t *testing.T) {
	if testkit.KnownBug(t, "the stranger keeps") {
		return
	}
	const limit, spoolBytes = 1 << 20, 8 << 20
	download := "HTTP/1.1 200 OK\r\n\r\n" + string(testkit.Noise(2*limit))
	c := serve(t, func(*http.Request) (string, bool) { return download, true })
	c.spool = testkit.Must(exchange.NewSpool(exchange.SpoolConfig{Dir: t.TempDir(), DiskBytes: spoolBytes}))
	c.maxBodyBytes = limit
	for range spoolBytes / limit {
		req := &exchange.Request{Method: http.MethodPost, Write: true, URI: "/"}
		req.Header = http.Header{"X-Forwarded-For": {"stranger"}}
		exchange.TakesStream.Set(req.Header)
		answer, _ := c.open(t.Context(), req, time.Now().Add(time.Minute), true) // The last may find no room.
		t.Cleanup(answer.Close)
	}
	if held := c.spool.Stats().DiskBytes; held > spoolBytes*2/3 {
		t.Errorf("the stranger keeps %d of the spool's %d KiB", held>>10, spoolBytes>>10)
	}
}
