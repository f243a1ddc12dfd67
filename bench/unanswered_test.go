package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/test/load"
)

// The ways in which a request can go without the app's answer. Only the first two are writes in doubt at a fault.
const (
	toldInDoubt   = "writes that a fault left in doubt"
	lostUnkeyed   = "writes with no key whose connection a fault broke"
	otherwiseLost = "other requests with no answer"
)

// A write may have been waiting for inFlightFor when its fault came. Clients go on
// choosing a dead gateway for unnoticedFor, until its health check has timed out.
const inFlightFor, unnoticedFor = time.Second, 1500 * time.Millisecond

// whyUnanswered sorts a request by its last attempt.
func whyUnanswered(last load.Attempt, faults []mark) string {
	atFault := last.Kind == load.Write && slices.ContainsFunc(faults, func(f mark) bool {
		return span{f.At - inFlightFor, f.At + unnoticedFor}.holds(last.Due)
	})
	switch {
	case atFault && last.Code == string(exchange.InDoubt):
		return toldInDoubt
	case atFault && last.Fate == load.Lost && !last.Traits.Has(load.Keyed):
		return lostUnkeyed
	}
	return otherwiseLost
}

// unansweredIn returns the last attempt of each ordinary request that never succeeded.
func unansweredIn(record *load.Record) map[uint32]load.Attempt {
	last := map[uint32]load.Attempt{}
	for _, a := range record.Attempts {
		if known := last[a.Request]; a.Traits.Has(load.Timed) && !known.Succeeded() && (a.Succeeded() || a.Done >= known.Done) {
			last[a.Request] = a
		}
	}
	maps.DeleteFunc(last, func(_ uint32, a load.Attempt) bool { return a.Succeeded() })
	return last
}

// countUnanswered sorts the requests of a span that went without an answer, and prints how they ended.
func countUnanswered(record *load.Record, due span, faults []mark) map[string]float64 {
	counts, latest := map[string]float64{}, map[string]int{}
	var groups [][]load.Attempt
	for _, last := range slices.SortedFunc(maps.Values(unansweredIn(record)), func(a, b load.Attempt) int { return cmp.Compare(a.Due, b.Due) }) {
		if !due.holds(last.Due) {
			continue
		}
		why := whyUnanswered(last, faults)
		counts[why]++
		alike := why + describeEnding(record, last)
		i, seen := latest[alike]
		if !seen || last.Due-groups[i][len(groups[i])-1].Due > faultGrace {
			i, latest[alike], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], last)
	}
	for _, group := range groups {
		first, last := group[0], group[len(group)-1]
		fmt.Printf("%d %s, due from %.3f to %.3f s: %s, the first after %v (%s)\n", len(group), whyUnanswered(first, faults),
			first.Due.Seconds(), last.Due.Seconds(), describeEnding(record, first), (first.Done - first.Due).Round(time.Millisecond), first.Detail)
	}
	return counts
}

func reportUnanswered(table *Table, counts map[string]float64) {
	table.Notef(toldInDoubt, "%.0f, and %.0f %s", counts[toldInDoubt], counts[lostUnkeyed], lostUnkeyed)
	table.AtMost(otherwiseLost, "%.0f", counts[otherwiseLost], 0)
}

func describeEnding(record *load.Record, a load.Attempt) string {
	kind, ending := a.Kind.String(), fmt.Sprintf("status %d %s", a.Status, a.Code)
	if a.Kind == load.Write && !a.Traits.Has(load.Keyed) {
		kind = "write without a key"
	}
	switch a.Fate {
	case load.NotSent:
		ending = "not sent"
	case load.Lost:
		ending = "no whole answer"
	case load.Answered:
	}
	return fmt.Sprintf("%s at %s, %s", kind, record.Header.Gateways[a.Gateway].URL, ending)
}

func TestOnlyAWriteAtAFaultIsExcused(t *testing.T) {
	const fault = time.Minute
	inDoubt := string(exchange.InDoubt)
	for name, c := range map[string]struct {
		last load.Attempt
		want string
	}{
		"in doubt at the fault":      {load.Attempt{Kind: load.Write, Due: fault, Code: inDoubt}, toldInDoubt},
		"in doubt long after it":     {load.Attempt{Kind: load.Write, Due: fault + faultGrace, Code: inDoubt}, otherwiseLost},
		"lost, and not to be resent": {load.Attempt{Kind: load.Write, Due: fault, Fate: load.Lost}, lostUnkeyed},
		"lost, though it had a key":  {load.Attempt{Kind: load.Write, Due: fault, Fate: load.Lost, Traits: load.Keyed}, otherwiseLost},
		"refused at the fault":       {load.Attempt{Kind: load.Write, Due: fault, Code: "overloaded"}, otherwiseLost},
		"a read at the fault":        {load.Attempt{Kind: load.Read, Due: fault, Fate: load.Lost}, otherwiseLost},
	} {
		if got := whyUnanswered(c.last, []mark{{At: fault}}); got != c.want {
			t.Errorf("a request %s counts among %s", name, got)
		}
	}
}
