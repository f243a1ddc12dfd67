package bench

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/testkit"
	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	bodyMiB   = flag.Int64("body-mib", 2048, "the size of the bodies in BenchmarkBodies")
	oceanMbit = flag.Float64("ocean-mbit", 1000, "the rate of the links in BenchmarkBodies")
)

// BenchmarkBodies is how much of a link across an ocean one large body uses, and when its first byte comes.
func BenchmarkBodies(b *testing.B) {
	const ocean, gateway = 150 * time.Millisecond, farSite + "-1"
	topology := rig.Sites(ocean, homeSite, nearSite, farSite)
	topology.RTTMillis[homeSite][nearSite], topology.LinkMbit = millis(writeFloor), *oceanMbit
	spec := rig.Hostile("blobs").With(rig.Spec{"readers": "none", "consistency": "session"})
	service := Up(b, topology, 0).Deploy(spec, "--primary", homeSite)
	service.AwaitRedundant()
	table, size := NewTable(b), *bodyMiB*MiB
	rate := func(bytes int64, began time.Time) string {
		seconds := time.Since(began).Seconds()
		return fmt.Sprintf("%.2f s, %.0f%% of the link", seconds, 100*float64(8*bytes)/seconds/(*oceanMbit*1e6))
	}
	download := func(name, request string, bytes int64) {
		want, began := testkit.Must(apps.Checksum(apps.Noise(bytes))), time.Now()
		resp := service.Open(gateway, fmt.Sprintf(request, bytes), nil)
		defer resp.Body.Close()
		body := bufio.NewReader(resp.Body)
		testkit.Must(body.Peek(1))
		first := time.Since(began)
		if got, err := apps.Checksum(body); err != nil || got != want {
			b.Fatalf("%s got %s and other bytes: %v", name, resp.Status, err)
		}
		table.Notef(name, "%s; first byte after %.0f ms", rate(bytes, began), millis(first))
	}
	download("down", "GET /noise?bytes=%d", size)
	download("down, in chunks, to a write", "POST /noise?chunked&bytes=%d", size)
	download("down, 60 MiB", "GET /noise?bytes=%d", 60*MiB)
	download("down, 300 KiB", "GET /noise?bytes=%d", 300<<10)

	want, began := testkit.Must(apps.Checksum(apps.Noise(size))), time.Now()
	var sent lastRead
	resp := service.Open(gateway, "POST /sink", io.MultiReader(apps.Noise(size), &sent))
	defer resp.Body.Close()
	if got := new(uint32); json.NewDecoder(resp.Body).Decode(got) != nil || *got != want {
		b.Fatalf("the upload got %s, and the app other bytes", resp.Status)
	}
	table.Notef("up", "%s; last byte sent after %.2f s", rate(size, began), sent.at.Sub(began).Seconds())
}

// lastRead is an empty reader that notes when it is reached.
type lastRead struct{ at time.Time }

func (l *lastRead) Read([]byte) (int, error) {
	l.at = time.Now()
	return 0, io.EOF
}
