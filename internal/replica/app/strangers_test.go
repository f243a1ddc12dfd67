package app

import (
	"bytes"
	"fmt"
	"io"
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

// stallDownloadsByPost returns the responses that have found room in a spool of 8 MiB, and the client that has them.
func stallDownloadsByPost(
	t *testing.T, download []byte, count int, memoryBytes int64,
) (c *client, kept []*exchange.Answer) {
	response := "HTTP/1.1 200 OK\r\n\r\n" + string(download)
	c = serve(t, func(*http.Request) (string, bool) { return response, true })
	config := exchange.SpoolConfig{Dir: t.TempDir(), DiskBytes: 8 << 20, MemoryBytes: memoryBytes}
	c.spool, c.maxBodyBytes = testkit.Must(exchange.NewSpool(config)), int64(len(download)/2)
	for range count {
		req := &exchange.Request{Method: http.MethodPost, Write: true, URI: "/"}
		req.Header = http.Header{"X-Forwarded-For": {"stranger"}}
		exchange.TakesStream.Set(req.Header)
		if answer, err := c.open(t.Context(), req, time.Now().Add(time.Minute), true); err == nil {
			t.Cleanup(answer.Close)
			kept = append(kept, answer)
		}
	}
	return c, kept
}

func TestStalledDownloadsByPostLeaveRoomInTheSpool(t *testing.T) {
	const count = 8
	download := testkit.Noise(2 << 20)
	c, kept := stallDownloadsByPost(t, download, count, 0)
	if held := c.spool.Stats().DiskBytes; held > 8<<20*2/3 || len(kept) < count {
		t.Errorf("the stranger keeps %d KiB of the spool, with %d downloads", held>>10, len(kept))
	}
	for i, answer := range kept {
		if got, err := io.ReadAll(answer.Stream); err != nil || !bytes.Equal(got, download) {
			t.Errorf("download %d has %d bytes: %v", i, len(got), err)
		}
	}
}

func TestADownloadIsStillOneInACrowdedSpool(t *testing.T) {
	download := testkit.Noise(4 * downloadBytes)
	began := time.Now()
	_, kept := stallDownloadsByPost(t, download, 4, 0)
	if time.Since(began) >= streamAfter {
		t.Skip("the machine is so slow that a response may have become a stream by its time")
	}
	for i, answer := range kept {
		// The last are cut short long before they have brought downloadBytes.
		if !exchange.Download.In(answer.Header) {
			t.Errorf("response %d is no download, so a pause of its client would end it", i)
		}
	}
}

// The spool is a five-hundredth of a node's.
func TestAThousandStalledDownloadsByPostLeaveRoomInTheSpool(t *testing.T) {
	if testkit.KnownBug(t, "found no room") {
		return
	}
	const count = 40
	if _, kept := stallDownloadsByPost(t, testkit.Noise(2<<20), count, 512<<10); len(kept) < count {
		t.Errorf("%d responses found no room", count-len(kept))
	}
}
