package bench

import (
	"fmt"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/images"
	"github.com/driftwell/driftwell/test/rig"
)

// BenchmarkDoze times the first request to apps that doze, and to apps that sleep, and says what each costs meanwhile.
func BenchmarkDoze(b *testing.B) {
	const services = 40
	c := rig.Up(b, rig.Sites(0, "london", "paris", "dublin"))
	f := newFleet(b, c, devFaults{c})
	f.operatorOwnsAll = true
	deployer := f.deployer(images.Quaystall)
	for _, each := range [][2]string{{"sleep", "9s"}, {"doze", "10s"}} { // A shorter sleep has no doze.
		key, rest := each[0], each[1]
		apps := make([]fleetTenant, services)
		for i := range apps {
			apps[i].name = fmt.Sprint(key, "-", i)
		}
		before := f.scrape()
		f.forEach(apps, 4, "deploying", func(t *fleetTenant) (err error) {
			*t, err = deployer(Quaystall().With(rig.Spec{"name": t.name, "sleep": rest}), f.nodes[0])
			return err
		})
		Hold(b, 25*time.Second)
		idle := f.scrape()
		Hold(b, idleWindow)
		after := f.scrape()
		cpu := after[0].Sum("process_cpu_seconds_total") - idle[0].Sum("process_cpu_seconds_total")
		each := func(metric string) float64 { return (after[0].Sum(metric) - before[0].Sum(metric)) / services }
		f.table.Notef(fmt.Sprintf("%s: the node of %d", key, services),
			"%.1f%% of a core; for each, %.1f MB, %.0f goroutines, %.0f descriptors", 100*cpu/idleWindow.Seconds(),
			each("driftwell_memory_bytes")/1e6, each("go_goroutines"), each("process_open_fds"))

		waits := map[bool][]time.Duration{}
		for i, app := range apps {
			waits[i%2 == 0] = append(waits[i%2 == 0], app.ask(b.Context(), app.home, i%2 == 0))
			Hold(b, 100*time.Millisecond)
		}
		for write, name := range map[bool]string{false: ": a read", true: ": a write"} {
			spread := check.NewSpread(waits[write])
			f.table.Notef(key+name, "%s", describeWaits(spread))
			if key == "doze" {
				f.table.AtMost(key+name+": median", "%.1f ms", finiteMillis(spread.P50), 10)
			}
		}
	}
}
