package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/driftwell/driftwell/test/load"
)

// Forever is the wait of a request that never got the app's answer.
const Forever = time.Duration(math.MaxInt64)

// AllSites stands for a site in the rows that cover every one.
const AllSites = "all"

const gapsKept = 3

// A Wait is what one ordinary request cost its client.
type Wait struct {
	Site              string // where it arose
	Client            uint32
	Kind              load.Kind
	Due               time.Duration
	Late              time.Duration // from Due to the first attempt: the generator's fault
	Wait              time.Duration // from Due to the app's answer, retries included; or Forever
	Retrying          time.Duration // from the first attempt to the one that was answered
	ServedBy, Primary string
	Timing            load.Timing // of the attempt that was answered
}

// Waits lists the waits in a record, whose attempts it reorders.
func Waits(record *load.Record) []Wait {
	return waits(record.Header, groupByRequest(record.Attempts))
}

func waits(header load.Header, requests []request) []Wait {
	timed := func(a *load.Attempt) bool { return a.Traits.Has(load.Timed) }
	list := make([]Wait, 0, len(requests))
	for _, q := range requests {
		first := q.earliest(timed)
		if first == nil {
			continue
		}
		w := Wait{Site: header.Gateways[first.Home].Site, Client: first.Client, Kind: first.Kind, Due: first.Due, Late: first.Sent - first.Due, Wait: Forever}
		if a := q.earliest(func(a *load.Attempt) bool { return timed(a) && a.Succeeded() }); a != nil {
			w.Wait, w.ServedBy, w.Primary, w.Timing = a.Done-a.Due, a.ServedBy, a.Primary, a.Timing
			w.Retrying = a.Sent - first.Sent
		}
		list = append(list, w)
	}
	return list
}

// A Summary describes a run without judging it. In JSON, times are nanoseconds.
type Summary struct {
	Seed     uint64         `json:"seed"`
	Length   time.Duration  `json:"length"` // from the first request due to the last
	Attempts int            `json:"attempts"`
	Writes   int            `json:"writes"` // ordinary requests that succeeded
	Reads    int            `json:"reads"`
	Outcomes map[string]int `json:"outcomes"` // of attempts
	// Lateness is how late the generator sent. If its p99 is over 2 ms, the waits mean little.
	Lateness Spread      `json:"lateness"`
	Waits    []SiteWaits `json:"waits"`
	// Gaps are each site's longest spells with no successful write, the longest first.
	Gaps  map[string][]Gap `json:"gaps"`
	Notes []load.Note      `json:"notes"`

	Streams StreamSummary `json:"streams"`
	Queue   QueueSummary  `json:"queue"`
}

// A Spread describes some durations. Only the mean leaves out those that are Forever.
type Spread struct {
	Count      int           `json:"count"`
	Unanswered int           `json:"unanswered"`
	Mean       time.Duration `json:"mean"`
	P50        time.Duration `json:"p50"`
	P90        time.Duration `json:"p90"`
	P99        time.Duration `json:"p99"`
	Max        time.Duration `json:"max"`
}

// NewSpread sorts the durations and describes them.
func NewSpread(durations []time.Duration) Spread {
	if len(durations) == 0 {
		return Spread{}
	}
	slices.Sort(durations)
	at := func(percent int) time.Duration { return durations[(len(durations)*percent+99)/100-1] }
	finite, _ := slices.BinarySearch(durations, Forever)
	var total time.Duration
	for _, d := range durations[:finite] {
		total += d
	}
	return Spread{
		Count: len(durations), Unanswered: len(durations) - finite, Mean: total / time.Duration(max(finite, 1)),
		P50: at(50), P90: at(90), P99: at(99), Max: at(100),
	}
}

// SiteWaits describes one kind of request from one site.
type SiteWaits struct {
	Site string `json:"site"`
	Kind string `json:"kind"`
	Spread
	ServedBy map[string]int `json:"served_by"`
}

// A Gap is a spell in which no write succeeded for a site's clients.
type Gap struct {
	Start  time.Duration `json:"start"`
	Length time.Duration `json:"length"`
}

func (c *checker) summarize() {
	s := &c.report.Summary
	s.Seed, s.Notes, s.Attempts, s.Outcomes = c.record.Header.Seed, c.record.Notes, len(c.record.Attempts), map[string]int{}
	for i := range c.record.Attempts {
		s.Outcomes[outcomeName(&c.record.Attempts[i])]++
	}
	list := waits(c.record.Header, c.requests)
	if len(list) == 0 {
		return
	}
	start, end := Forever, time.Duration(0)
	late := make([]time.Duration, len(list))
	for i, w := range list {
		start, end, late[i] = min(start, w.Due), max(end, w.Due), w.Late
		if w.Wait != Forever && w.Kind == load.Write {
			s.Writes++
		} else if w.Wait != Forever {
			s.Reads++
		}
	}
	s.Length, s.Lateness, s.Waits, s.Gaps = end-start, NewSpread(late), siteWaits(list), longestGaps(list, start, end)
}

func siteWaits(list []Wait) []SiteWaits {
	type key struct {
		site string
		kind load.Kind
	}
	type group struct {
		waits    []time.Duration
		servedBy map[string]int
	}
	groups := map[key]*group{}
	for _, w := range list {
		for _, k := range []key{{w.Site, w.Kind}, {AllSites, w.Kind}} {
			g := groups[k]
			if g == nil {
				g = &group{servedBy: map[string]int{}}
				groups[k] = g
			}
			g.waits = append(g.waits, w.Wait)
			if w.ServedBy != "" {
				g.servedBy[w.ServedBy]++
			}
		}
	}
	var rows []SiteWaits
	for k, g := range groups {
		rows = append(rows, SiteWaits{k.site, k.kind.String(), NewSpread(g.waits), g.servedBy})
	}
	slices.SortFunc(rows, func(a, b SiteWaits) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Site, b.Site)) })
	return rows
}

func longestGaps(list []Wait, start, end time.Duration) map[string][]Gap {
	successes := map[string][]time.Duration{}
	for _, w := range list {
		if successes[w.Site] == nil {
			successes[w.Site] = []time.Duration{start, end}
		}
		if w.Kind == load.Write && w.Wait != Forever {
			successes[w.Site] = append(successes[w.Site], w.Due+w.Wait)
		}
	}
	longest := map[string][]Gap{}
	for site, times := range successes {
		slices.Sort(times)
		gaps := make([]Gap, len(times)-1)
		for i := range gaps {
			gaps[i] = Gap{times[i], times[i+1] - times[i]}
		}
		slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Compare(b.Length, a.Length) })
		longest[site] = slices.Clone(gaps[:min(len(gaps), gapsKept)])
	}
	return longest
}

// String lays the summary out for a terminal.
func (s Summary) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	line := func(format string, args ...any) { _, _ = fmt.Fprintf(table, format+"\n", args...) }

	line("%d writes and %d reads succeeded in %.1f s, of %d attempts (seed %d)", s.Writes, s.Reads, s.Length.Seconds(), s.Attempts, s.Seed)
	line("outcomes: %s", listCounts(s.Outcomes, func(n int) string { return fmt.Sprint("×", n) }))
	line("sent late by %s ms at p50 and %s ms at p99\n", millis(s.Lateness.P50), millis(s.Lateness.P99))
	line("wait, ms\tsite\trequests\tunanswered\tmean\tp50\tp90\tp99\tmax\tserved by")
	for _, w := range s.Waits {
		shares := listCounts(w.ServedBy, func(n int) string { return fmt.Sprintf("%.1f%%", 100*float64(n)/float64(w.Count)) })
		line("%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s", w.Kind, w.Site, w.Count, w.Unanswered,
			millis(w.Mean), millis(w.P50), millis(w.P90), millis(w.P99), millis(w.Max), shares)
	}
	line("\nlongest gaps between successful writes")
	for _, site := range slices.Sorted(maps.Keys(s.Gaps)) {
		cells := site
		for _, gap := range s.Gaps[site] {
			cells += fmt.Sprintf("\t%.3f s from %.3f s", gap.Length.Seconds(), gap.Start.Seconds())
		}
		line("%s", cells)
	}
	for _, note := range s.Notes {
		line("at %.3f s: %s", note.At.Seconds(), note.Text)
	}
	_ = table.Flush() // a strings.Builder never fails
	return text.String()
}

func millis(d time.Duration) string {
	if d == Forever {
		return "∞"
	}
	return fmt.Sprintf("%.1f", d.Seconds()*1000)
}

// listCounts puts the commonest first.
func listCounts(counts map[string]int, format func(int) string) string {
	names := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(names, func(a, b string) int { return counts[b] - counts[a] })
	for i, name := range names {
		names[i] = name + " " + format(counts[name])
	}
	return strings.Join(names, ", ")
}
