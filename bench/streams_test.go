package bench

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

var (
	openStreams = flag.Int("streams", 1000, "how many streams BenchmarkStreams keeps open")
	queuedRate  = flag.Float64("queued-rate", 2000, "queued writes a second in BenchmarkQueue")
)

// deployTestApp puts the primary at home, one write's floor from the nearest other site.
func deployTestApp(b *testing.B, spec rig.Spec) *rig.Service {
	topology := rig.Sites(4*writeFloor, homeSite, nearSite, farSite)
	topology.RTTMillis[homeSite][nearSite] = millis(writeFloor)
	service := Up(b, topology, 0).Deploy(spec.With(rig.Spec{"readers": "none", "consistency": "session"}), "--primary", homeSite)
	service.AwaitRedundant()
	return service
}

// runAndCheck lets clients warm up and run, and returns their checked record, which is at path, and the part of it that counts.
func runAndCheck(b *testing.B, clients *load.Run, path string) (record *load.Record, counts func(due time.Duration) bool) {
	restore := CollectRarely()
	Hold(b, usualWarmUp)
	from := clients.Elapsed()
	Hold(b, Length(20*time.Second))
	to := clients.Elapsed()
	restore()
	must(b, clients.Finish())
	record, err := load.ReadFile(path)
	must(b, err)
	report, err := check.Record(b.Context(), record, check.Options{MinReads: 1, MinWrites: 1})
	must(b, err)
	must(b, report.Err())
	return record, func(due time.Duration) bool { return due >= from && due < to }
}

// BenchmarkStreams is the time from the sending of a booking to each message that shows it, less
// a write's floor. Four streams in five are WebSockets, and all are at the primary's site.
// The bare app's figure shows how much of that the app and the clients themselves take.
func BenchmarkStreams(b *testing.B) {
	for _, shape := range []struct {
		name     string
		bookings float64 // a second, half of them over the WebSockets
		every    int
	}{
		{"few hear each", 400, 100},
		{"all hear each", 10, 1},
	} {
		streams := load.Streams{Sockets: *openStreams * 4 / 5, Events: *openStreams / 5, Every: shape.every}
		streams.WriteGap = time.Duration(float64(streams.Sockets) / (shape.bookings / 2) * float64(time.Second))
		config := load.Config{Rate: shape.bookings, Mix: load.Mix{Writes: 0.5}, Streams: streams}
		b.Run(shape.name, func(b *testing.B) {
			table := NewTable(b)
			if *withBare {
				table.Notef("bare: broadcasts' whole wait", "%s", describe(check.NewSpread(bareStreamWaits(b, config).broadcasts)))
			}
			service := deployTestApp(b, rig.Hostile("cached"))
			config.Gateways = gatewayAt(service.Cluster, homeSite)
			clients := service.Load(config)
			clients.AwaitStreams()
			waits := measureStreams(b, clients.Run, clients.Path, writeFloor)
			table.Notef("ordinary writes' excess wait", "%s", describe(check.NewSpread(waits.answers)))
			reportExcess(table, "replies", waits.replies, 10)
			reportExcess(table, "broadcasts", waits.broadcasts, 10)
		})
	}
}

type streamWaits struct{ answers, replies, broadcasts []time.Duration }

func bareStreamWaits(b *testing.B, config load.Config) streamWaits {
	binary, err := images.Hostile.Binary(b.Context())
	must(b, err)
	app := &bareApp{b: b, binary: binary, dir: b.TempDir(), at: freeAddress(b), command: []string{"cached"}}
	app.start()
	defer app.kill()
	config.Bare, config.Path = true, filepath.Join(b.TempDir(), "bare.record")
	config.Gateways = []load.Gateway{{Site: homeSite, URL: "http://" + app.at}}
	clients, err := load.Start(b.Context(), config)
	must(b, err)
	return measureStreams(b, clients, config.Path, 0)
}

func measureStreams(b *testing.B, clients *load.Run, path string, floor time.Duration) (waits streamWaits) {
	record, counts := runAndCheck(b, clients, path)
	sent := map[int64]time.Duration{} // by ticket
	for _, a := range record.Attempts {
		if a.Kind != load.Write || !a.Succeeded() || a.Traits.Has(load.Replayed) || !counts(a.Due) {
			continue
		}
		sent[a.Ticket] = a.Sent
		if a.Traits.Has(load.OverSocket) {
			waits.replies = append(waits.replies, a.Done-a.Sent-floor)
		} else {
			waits.answers = append(waits.answers, a.Done-a.Sent-floor)
		}
	}
	for _, s := range record.Streams {
		if counts(s.Ended) {
			b.Errorf("a stream ended early: %s: %s", s.Ending, s.Detail)
		}
		for _, m := range s.Messages {
			if at, ok := sent[m.Ticket]; ok && !m.Reply {
				waits.broadcasts = append(waits.broadcasts, m.At-at-floor)
			}
		}
	}
	return waits
}

// BenchmarkQueue is the wait for a 202, less the round trip to the nearest other site. The clients are at the
// site nearest to the primary, so that the same nodes also deliver the writes and run them.
func BenchmarkQueue(b *testing.B) {
	table, service := NewTable(b), deployTestApp(b, rig.Hostile("cached").Queueing())
	const share = 0.99 // the checker needs some ordinary writes and reads too
	clients := service.Load(load.Config{
		Rate: *queuedRate / share / share, Mix: load.Mix{Writes: share, Queued: share}, Gateways: gatewayAt(service.Cluster, nearSite),
	})
	record, counts := runAndCheck(b, clients.Run, clients.Path)

	var waits, late []time.Duration
	seen := map[uint32]bool{}
	for _, a := range record.Attempts { // the check has put each request's first attempt first
		if a.Kind != load.Queued || !counts(a.Due) || seen[a.Request] {
			continue
		}
		seen[a.Request], late = true, append(late, a.Sent-a.Due)
		if a.Traits.Has(load.Receipt) {
			waits = append(waits, a.Done-a.Due-writeFloor)
		} else {
			waits = append(waits, check.Forever)
		}
	}
	table.Notef("the generator's lateness, which is included", "%s", describe(check.NewSpread(late)))
	reportExcess(table, "202s", waits, 5)
}

func reportExcess(table *Table, what string, waits []time.Duration, medianMillis float64) {
	spread := check.NewSpread(waits)
	table.Notef(fmt.Sprintf("excess wait of %d %s", spread.Count, what), "%s", describe(spread))
	table.Target("  its median", fmt.Sprintf("%.1f ms", millis(spread.P50)), fmt.Sprintf("at most %.0f ms", medianMillis), spread.Count > 0 && millis(spread.P50) <= medianMillis)
}
