package bench

import (
	"flag"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/load"
)

var crowdFault = flag.Duration("crowd-fault", 0, "cut the primary's power this long after the flash crowd has arrived")

// crowdOn is the reference day's demand at the peak of one continent.
func crowdOn(continent int, site string) float64 {
	return ReferenceDay(3*time.Second)(site, time.Duration(continent)*time.Second)
}

// BenchmarkSwing moves the crowd between Asia and Europe every two minutes.
func BenchmarkSwing(b *testing.B) {
	const swing, window = 2 * time.Minute, 10 * time.Minute
	curve := demandCurve(func(site string, at time.Duration) float64 { return crowdOn(int(at/swing)%2, site) })
	for _, level := range levels {
		b.Run(level, func(b *testing.B) {
			table, length := NewTable(b), Length(6*swing)
			d := newDay(b, level, Continents[0][0])
			d.begin(curve)
			d.until(length)
			d.end()

			copies, early, most := d.marks("copy-started"), 0, 0
			for i, first := range copies {
				if first.At < swing {
					early++
					continue
				}
				most = max(most, len(slices.DeleteFunc(slices.Clone(copies[i:]), func(m mark) bool { return m.At >= first.At+window })))
			}
			fixed := bestFixedMillis(curve, length, level)
			table.Notef("copies begun before the first swing", "%d", early)
			table.AtMost("copies begun in any 10 minutes since", "%.0f", float64(most), 1)
			table.Notef("mean wait", "%.1f ms", meanWaitMillis(d.waits))
			table.Notef("best fixed placement, network time alone", "%.1f ms", fixed)
			table.AtMost("mean wait against that", "%.2f×", meanWaitMillis(d.waits)/fixed, 1.1)
			d.reportMoves(table, "swing-"+level)
		})
	}
}

// bestFixedMillis is the least mean wait that five copies could give without a
// move, if nothing but the network took any time.
func bestFixedMillis(curve demandCurve, length time.Duration, level string) float64 {
	topology, shares, sites := Reference(1), curve.totals(length), slices.Concat(Continents...)
	nearestOther := func(site string) float64 {
		nearest := math.Inf(1)
		for _, other := range sites {
			if other != site {
				nearest = min(nearest, millis(topology.RTT(site, other)))
			}
		}
		return nearest
	}
	writes, best := load.DefaultMix.Writes, math.Inf(1)
	for _, primary := range sites {
		for _, copyless := range sites {
			mean := writes * nearestOther(primary)
			for site, share := range shares {
				toPrimary := millis(topology.RTT(site, primary))
				switch mean += share * writes * toPrimary; {
				case level == "linearizable":
					mean += share * (1 - writes) * toPrimary
				case site == copyless:
					mean += share * (1 - writes) * nearestOther(site)
				}
			}
			if copyless != primary {
				best = min(best, mean)
			}
		}
	}
	return best
}

// BenchmarkFlashCrowd brings a crowd at once to a continent that has been silent,
// and then back to the one that it left, where there are copies.
func BenchmarkFlashCrowd(b *testing.B) {
	for _, level := range levels {
		b.Run(level, func(b *testing.B) {
			table, stay := NewTable(b), Length(time.Minute)
			var crowd atomic.Int32
			d := newDay(b, level, Continents[0][0])
			d.begin(func(site string, _ time.Duration) float64 {
				if busy := int(crowd.Load()); ContinentOf(site) == busy || ContinentOf(site) == 0 {
					return crowdOn(busy, site)
				}
				return 0
			})
			follow := func(continent int) (moved span) {
				Hold(b, stay)
				moved.from = d.clients.Elapsed()
				crowd.Store(int32(continent))
				if *crowdFault > 0 && len(d.faults) == 0 {
					Hold(b, *crowdFault)
					d.strike(d.clients.Elapsed(), "loses power", d.stage.powerOff)
				}
				for status := (status.Service{}); ContinentOf(string(status.Primary.Site)) != continent; Hold(b, statusEvery/4) {
					if _ = d.Cluster.TryJSON(&status, "status", d.Name); d.clients.Elapsed()-moved.from > fullDay/2 {
						b.Fatalf("the primary never followed the crowd: %+v", status)
					}
				}
				moved.to = d.clients.Elapsed()
				return moved
			}
			out, back := follow(1), follow(0)
			Hold(b, stay/4)
			d.end()

			started, copied := d.marks("copy-started"), d.firstCopyOn(1)
			if len(started) == 0 || copied == 0 {
				b.Fatal("the primary moved without a copy")
			}
			table.Notef("from the crowd to the start of its copy", "%.1f s", (started[0].At - out.from).Seconds())
			table.Notef("the copy", "%.1f s", (copied - started[0].At).Seconds())
			table.AtMost("from the copy's end to the primary", "%.1f s", (out.to - copied).Seconds(), 10)
			table.AtMost("from a crowd beside a copy to the primary", "%.1f s", back.length().Seconds(), 30)
			d.reportMoves(table, "crowd-"+level)
		})
	}
}

// firstCopyOn returns when a continent first had a whole copy, or zero.
func (d *day) firstCopyOn(continent int) time.Duration {
	for _, e := range d.events {
		if site, _, _ := strings.Cut(string(e.Node), "-"); e.Kind == "copied" && ContinentOf(site) == continent {
			return e.Time.Sub(d.began)
		}
	}
	return 0
}

func (d *day) reportMoves(table *Table, name string) {
	figures := waitFigures(d.report, d.waits, d.level, nil)
	d.moveFigures(figures)
	table.Notef("moves", "%.0f, stopping writes for at most %.0f ms", figures["moves"], figures["move stop"])
	table.AtMost("attempts failed by moves", "%.0f", figures["move failures"], 0)
	table.Notef("requests", "%.0f", figures["requests"])
	reportUnanswered(table, countUnanswered(d.record, span{0, d.length}, d.faults))
	table.AtMost("broken promises", "%.0f", figures["broken"], 0)
	table.AtMost("generator's p99 lateness", "%.2f ms", figures["lateness"], maxLateMillis)
	draw(d.b, name, machineConditions(), []picture{d.picture()})
}
