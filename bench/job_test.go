package bench

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
)

var (
	outDir  = flag.String("out", "../build/bench", "where the main job keeps its runs, and where reports are drawn")
	settled = flag.Bool("settled", false, "start the main job with its copies made, for a day too short to make them in")
)

const (
	fullDay   = 30 * time.Minute
	cutOffFor = 20 * time.Second
	bareLeg   = "bare"
	// A run whose generator was later than this at p99 says nothing about waits.
	maxLateMillis = 2

	scoreBeyondVoter = "the worst, less a read's trip to the nearest voter"
)

var (
	continentNames = []string{"Asia", "Europe", "America"}
	kindNames      = map[load.Kind]string{load.Read: "reads", load.Write: "writes"}
)

// meanTarget is a ratio to the bare container's mean wait.
func meanTarget(level string) float64 {
	if *daySeed != 0 {
		return map[string]float64{"linearizable": 0.8, "session": 0.3}[level]
	}
	return map[string]float64{"linearizable": 0.55, "session": 0.18}[level]
}

// outcome is what is kept of one run of one leg.
type outcome struct {
	Conditions string
	// Figures are in milliseconds, or are counts.
	Figures map[string]float64
	Picture picture
}

// BenchmarkMainJob serves Quaystall through the reference day, or a generated one, bare and at both
// levels. Each leg saves its outcome, so legs can be repeated or run apart, and
// the last scores the medians of all that are saved.
func BenchmarkMainJob(b *testing.B) {
	must(b, os.MkdirAll(*outDir, 0o755))
	b.Run(bareLeg, runBareDay)
	for _, level := range levels {
		b.Run(level, func(b *testing.B) { runDay(b, level) })
	}
	b.Run("score", scoreDays)
}

func runBareDay(b *testing.B) {
	length := Length(fullDay)
	demand, _ := ChooseDay(b, length)
	curve := demandCurve(demand)
	home, _ := bestSite(curve, length)
	app := startBareApp(b, Seed(b, StateBytes()))
	Progressf("the bare container is at %s, the best single site", home)
	path := filepath.Join(b.TempDir(), "record")
	restore := CollectRarely()
	clients, err := load.Start(b.Context(), Clients(load.Config{Gateways: app.placeAt(home), Path: path, Bare: true, Demand: curve.scaled(), Mix: dayMix()}))
	must(b, err)
	Hold(b, length-clients.Elapsed())
	restore()
	must(b, clients.Finish())
	restart := app.restart()
	_, report, waits := judge(b, path, length)
	for i := range waits {
		waits[i].Primary, waits[i].ServedBy = home, home
	}
	figures := waitFigures(report, waits, "linearizable", nil)
	figures["restart"] = millis(restart)
	save(b, bareLeg, outcome{Figures: figures, Picture: newPicture("the bare container at "+home, "linearizable", length, waits)})
}

func runDay(b *testing.B, level string) {
	length := Length(fullDay)
	demand, home := ChooseDay(b, length)
	d := newDay(b, level, home)
	if *settled {
		d.settle()
	}
	d.begin(demand)
	// A node that dies takes its events with it.
	d.until(length/3 - min(byHandWithin, length/30))
	d.gather()
	d.strike(length/3, "loses power", d.stage.powerOff)
	d.strike(length*2/3, "is cut off", d.stage.cutOff)
	d.until(length)
	d.end()

	figures := waitFigures(d.report, d.waits, level, d.faults)
	for i, fault := range d.faults {
		figures[fmt.Sprint("failover ", i)] = finiteMillis(failoverTime(d.waits, fault.At))
	}
	// A new service has no copy overseas until one has crossed, which an old one would have.
	later := slices.DeleteFunc(slices.Clone(d.waits), func(w check.Wait) bool { return w.Due < length/10 })
	figures["later score"] = waitFigures(d.report, later, level, d.faults)["score"]
	// Some clients change site faster than their last answer's bytes can follow.
	var onFoot []check.Wait
	for _, r := range newRequests(later, level).those(func(r request) bool { return !r.teleported }) {
		onFoot = append(onFoot, r.waited)
	}
	figures["later score on foot"] = waitFigures(d.report, onFoot, level, d.faults)["score"]
	if level == "linearizable" {
		figures[scoreBeyondVoter] = waitFigures(d.report, lessTheVotersTrip(d.waits), level, d.faults)["score"]
	}
	d.moveFigures(figures)
	maps.Copy(figures, countUnanswered(d.record, span{0, d.length}, d.faults))
	d.printTimeline()
	d.printSlowSpells()
	d.compareWithSimulation(demand, home)
	d.explainMean(figures)
	d.explainTail()
	figures["copies"], figures["most copies"] = float64(len(d.marks("copy-started"))), float64(d.mostCopies())
	Progressf("%s: mean %.1f ms, of which %.1f are network time; score %.0f ms; %.0f %s, %.0f %s, %.0f %s", level, figures["mean"], figures["network mean"], figures["score"],
		figures[toldInDoubt], toldInDoubt, figures[lostUnkeyed], lostUnkeyed, figures[otherwiseLost], otherwiseLost)
	save(b, level, outcome{Figures: figures, Picture: d.picture()})
}

// settle makes the copies that a short day leaves no time for.
func (d *day) settle() {
	for _, site := range append(slices.Clone(Continents[1]), Continents[2][0]) {
		d.Cluster.Run("copy", "add", d.Name, "--site", site)
	}
	d.Cluster.Run("placement", "resume", d.Name)
}

func excessName(continent int, kind load.Kind) string {
	return fmt.Sprintf("p99 excess of %s in %s", kindNames[kind], continentNames[continent])
}

func waitFigures(report *check.Report, waits []check.Wait, level string, faults []mark) map[string]float64 {
	figures := map[string]float64{
		"requests": float64(len(waits)), "mean": meanWaitMillis(waits),
		"lateness": finiteMillis(report.Lateness.P99), "broken": float64(len(report.Violations)),
	}
	topology := Network(1)
	excess := make([][load.Write + 1][]time.Duration, len(Continents))
	for _, w := range waits {
		if w.Wait == check.Forever {
			figures["unanswered"]++
		} else if leftToFailover(w, faults) {
			continue
		}
		list := &excess[ContinentOf(w.Site)][w.Kind]
		*list = append(*list, Excess(topology, level, w))
	}
	for continent := range excess {
		for kind := range kindNames {
			p99 := finiteMillis(check.NewSpread(excess[continent][kind]).P99)
			figures[excessName(continent, kind)], figures["score"] = p99, max(figures["score"], p99)
		}
	}
	return figures
}

// failoverTime is how long after a fault every continent had had a new write answered.
func failoverTime(waits []check.Wait, fault time.Duration) time.Duration {
	// Writes due while the fault was still being injected may have reached the old primary.
	const injection = 250 * time.Millisecond
	first := slices.Repeat([]time.Duration{check.Forever}, len(Continents))
	for _, w := range waits {
		if continent := ContinentOf(w.Site); w.Kind == load.Write && w.Wait != check.Forever && w.Due >= fault+injection {
			first[continent] = min(first[continent], w.Due+w.Wait-fault)
		}
	}
	return slices.Max(first)
}

// writesAtPrimary returns the answered writes, as if each had ended when its answer
// left the primary. A remote client's, which are late by their journey, would hide a stop.
func writesAtPrimary(waits []check.Wait) (writes []check.Wait) {
	topology := Network(1)
	for _, w := range waits {
		if w.Kind == load.Write && w.Wait != check.Forever {
			w.Wait -= topology.RTT(w.Site, w.Primary) / 2
			writes = append(writes, w)
		}
	}
	return writes
}

// moveFigures judges the planned moves that no fault overlapped.
func (d *day) moveFigures(figures map[string]float64) {
	writes := writesAtPrimary(d.waits)
	for _, move := range d.marks("handover-started") {
		around := span{max(0, move.At-time.Second), min(d.length, move.At+faultGrace)}
		if slices.ContainsFunc(d.faults, func(f mark) bool { return span{around.from - faultGrace, around.to}.holds(f.At) }) {
			continue
		}
		figures["moves"]++
		figures["move stop"] = max(figures["move stop"], millis(around.longestStop(writes).length()))
		figures["move failures"] += float64(failedIn(d.record, around))
	}
}

func machineConditions() string {
	return fmt.Sprintf("%s, %.0f%% load, %d cores", sizeName(StateBytes()), *loadShare*100, runtime.NumCPU())
}

func conditions() string {
	text := fmt.Sprintf("%v, %s", Length(fullDay), machineConditions())
	if *daySeed != 0 {
		text += strings.TrimSpace(fmt.Sprint(", day ", *daySeed, " ", *daySites))
	}
	if *settled {
		text += ", settled"
	}
	if *impatient {
		text += ", impatient clients"
	}
	return text
}

func save(b *testing.B, leg string, o outcome) {
	o.Conditions = conditions()
	encoded, err := json.Marshal(o)
	must(b, err)
	must(b, os.WriteFile(filepath.Join(*outDir, fmt.Sprintf("%s-%d.json", leg, time.Now().Unix())), encoded, 0o644))
}

// runs is the saved outcomes of one leg, oldest first.
type runs []outcome

func savedRuns(b *testing.B, leg string) (saved runs) {
	paths, err := filepath.Glob(filepath.Join(*outDir, leg+"-*.json"))
	must(b, err)
	for _, path := range paths {
		encoded, err := os.ReadFile(path)
		must(b, err)
		var o outcome
		must(b, json.Unmarshal(encoded, &o))
		saved = append(saved, o)
	}
	if len(saved) == 0 {
		b.Fatalf("%s holds no run of the %s leg", *outDir, leg)
	}
	return saved
}

func (r runs) sorted(figure string) (values []float64) {
	for _, o := range r {
		values = append(values, o.Figures[figure])
	}
	slices.Sort(values)
	return values
}

func (r runs) median(figure string) float64 { return r.sorted(figure)[len(r)/2] }
func (r runs) worst(figure string) float64  { return r.sorted(figure)[len(r)-1] }

func scoreDays(b *testing.B) {
	ChooseDay(b, Length(fullDay)) // the drawing names its sites
	table, bare := NewTable(b), savedRuns(b, bareLeg)
	table.Notef("conditions", "%s", bare[0].Conditions)
	describeLeg(b, table, bareLeg, bare, bare)
	table.Notef("bare: p99 excess", "%.1f ms", bare.median("score"))
	table.Notef("bare: restart", "%.0f ms", bare.median("restart"))
	var pictures []picture
	for _, level := range levels {
		r := savedRuns(b, level)
		pictures = append(pictures, r[len(r)-1].Picture)
		describeLeg(b, table, level, r, bare)
		for continent := range Continents {
			table.Notef(fmt.Sprintf("%s: p99 excess in %s", level, continentNames[continent]), "reads %.1f ms, writes %.1f ms",
				r.median(excessName(continent, load.Read)), r.median(excessName(continent, load.Write)))
		}
		table.Notef(level+": the worst, less the day's first tenth", "%.1f ms", r.median("later score"))
		table.Notef(level+": and less reads that outran the network", "%.1f ms", r.median("later score on foot"))
		if level == "linearizable" {
			table.Notef(level+": "+scoreBeyondVoter, "%.1f ms", r.median(scoreBeyondVoter))
		}
		table.Notef(level+": network time in the mean", "%.1f ms", r.median("network mean"))
		table.Notef(level+": "+toldInDoubt, "%.0f, and %.0f %s", r.median(toldInDoubt), r.median(lostUnkeyed), lostUnkeyed)
		table.AtMost(level+": "+otherwiseLost, "%.0f", r.worst(otherwiseLost), 0)
		table.Notef(level+": steps", "%.0f moves, %.0f copies", r.median("moves"), r.median("copies"))
		table.AtMost(level+": full copies at once", "%.0f", r.worst("most copies"), 5)
		for i, fault := range []string{"power loss", "cut-off"} {
			table.AtMost(level+": failover after the "+fault, "%.0f ms", r.median(fmt.Sprint("failover ", i)), 2000+bare.median("restart"))
		}
		table.AtMost(level+": longest stop for a move", "%.0f ms", r.median("move stop"), 500)
		table.AtMost(level+": attempts failed by moves", "%.0f", r.worst("move failures"), 0)
		judgeWaits(table, level, r, bare)
	}
	draw(b, "day", bare[0].Conditions, append(pictures, bare[len(bare)-1].Picture))
}

// judgeWaits adds the mean and the score. Neither counts if a promise was broken or
// the generator was late, and the score counts only if the mean meets its target.
func judgeWaits(table *Table, level string, r, bare runs) {
	var void string
	switch {
	case r.worst("broken") > 0:
		void = "; void, as a promise was broken"
	case max(r.worst("lateness"), bare.worst("lateness")) > maxLateMillis:
		void = "; void, as the generator was late"
	}
	atMost := func(name, format string, got, limit float64) {
		table.Target(level+": "+name, fmt.Sprintf(format, got), fmt.Sprintf("at most "+format, limit)+void, got <= limit && void == "")
	}
	mean := r.median("mean") / bare.median("mean")
	atMost("mean wait against bare", "%.3f×", mean, meanTarget(level))
	if mean > meanTarget(level) {
		void = cmp.Or(void, "; void, as the mean misses its target")
	}
	atMost("SCORE, the worst p99 excess", "%.1f ms", r.median("score"), bare.median("score")+10)
}

func describeLeg(b *testing.B, table *Table, leg string, r, bare runs) {
	for _, o := range r {
		if o.Conditions != bare[0].Conditions {
			b.Errorf("a run of the %s leg had other conditions: %s", leg, o.Conditions)
		}
	}
	table.Notef(leg+": runs", "%d, of %.0f requests", len(r), r.median("requests"))
	table.Notef(leg+": mean wait", "%.1f ms, %.0f unanswered", r.median("mean"), r.median("unanswered"))
	table.AtMost(leg+": broken promises", "%.0f", r.worst("broken"), 0)
	table.AtMost(leg+": generator's p99 lateness", "%.2f ms", r.worst("lateness"), maxLateMillis)
}

// totals returns each site's share of all the requests of a run.
func (curve demandCurve) totals(length time.Duration) map[string]float64 {
	shares, all := map[string]float64{}, 0.0
	for at := time.Duration(0); at < length; at += time.Second {
		for _, site := range slices.Concat(Continents...) {
			shares[site] += curve(site, at)
			all += curve(site, at)
		}
	}
	for site := range shares {
		shares[site] /= all
	}
	return shares
}

// bestSite returns, with hindsight, the site nearest on average to all requests, and how near.
func bestSite(curve demandCurve, length time.Duration) (site string, meanMillis float64) {
	topology, shares := Network(1), curve.totals(length)
	mean := func(home string) (total float64) {
		for site, share := range shares {
			total += share * millis(topology.RTT(site, home))
		}
		return total
	}
	site = slices.MinFunc(slices.Concat(Continents...), func(a, b string) int { return cmp.Compare(mean(a), mean(b)) })
	return site, mean(site)
}
