package bench

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/apps"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

var reopeningClients = flag.Int("clients", 32, "how many clients BenchmarkReopening has, each of which waits for its answer")

// BenchmarkReopening is the highest write rate of an app that opens SQLite anew for each
// transaction, with a rollback journal and no syncs, against the same app's on a plain directory.
func BenchmarkReopening(b *testing.B) {
	table, length := NewTable(b), Length(10*time.Second)
	var bare float64
	if *withBare {
		b.Setenv(apps.EnvReopens, "yes")
		binary, err := images.Hostile.Binary(b.Context())
		must(b, err)
		app := &bareApp{b: b, binary: binary, command: []string{"journal"}, dir: b.TempDir(), at: freeAddress(b)}
		app.start()
		b.Cleanup(app.kill)
		bare = keepBooking(b, "http://"+app.at, "", length) / length.Seconds()
		app.kill()
		table.Notef("bare: writes", "%.0f/s", bare)
	}

	spec := rig.Hostile("journal").WithEnv(apps.EnvReopens, "yes")
	service := rig.Up(b, rig.Sites(2*time.Millisecond, homeSite, nearSite, farSite)).Deploy(spec, "--primary", homeSite)
	service.AwaitRedundant()
	c := service.Cluster
	keepBooking(b, c.Gateway(homeNode), service.Name, length/4)
	first, before := c.Metrics(homeNode), c.Sample().Nodes[homeNode]
	writes := keepBooking(b, c.Gateway(homeNode), service.Name, length)
	last, after := c.Metrics(homeNode), c.Sample().Nodes[homeNode]
	perWrite := func(name string) float64 { return (last.Sum(name) - first.Sum(name)) / writes }
	cpu := func(used time.Duration) time.Duration { return (used / time.Duration(writes)).Round(time.Microsecond) }
	table.Notef("replicated: writes", "%.0f/s", writes/length.Seconds())
	table.Notef("for each write", "%.1f requests to the mount, %.2f cuts", perWrite("driftwell_mount_requests_total"), perWrite("driftwell_cuts_total"))
	table.Notef("CPU for each write", "%v in the app, %v in the node", cpu(after.AppCPU-before.AppCPU), cpu(after.CPU-before.CPU))
	if *withBare {
		table.AtLeast("replicated / bare", "%.2fx", writes/length.Seconds()/bare, 0.6)
	}
}

// keepBooking returns how many bookings were confirmed in that time.
func keepBooking(b *testing.B, url, host string, length time.Duration) float64 {
	const pauseAfterRefusal = 50 * time.Millisecond
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: *reopeningClients}}
	defer client.CloseIdleConnections()
	var confirmed atomic.Int64
	var clients sync.WaitGroup
	until := time.Now().Add(length)
	for stall := range *reopeningClients {
		clients.Go(func() {
			for time.Now().Before(until) {
				request, _ := http.NewRequest(http.MethodPost, fmt.Sprintf("%s/stalls/%d/bookings", url, stall+1), strings.NewReader(`{"customer": "Ada"}`))
				request.Host = host
				answer, err := client.Do(request)
				if err != nil {
					b.Error(err)
					return
				}
				_, _ = io.Copy(io.Discard, answer.Body) // so that the connection is used again
				if answer.Body.Close() != nil || answer.StatusCode != http.StatusCreated {
					Hold(b, pauseAfterRefusal)
				} else if time.Now().Before(until) {
					confirmed.Add(1)
				}
			}
		})
	}
	clients.Wait()
	return float64(confirmed.Load())
}
