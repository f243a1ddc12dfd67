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

// countUnanswered adds the requests that went without an answer to the figures, and lists the first of them.
func (d *day) countUnanswered(figures map[string]float64) {
	const shown = 60
	lost := slices.SortedFunc(maps.Values(unansweredIn(d.record)), func(a, b load.Attempt) int { return cmp.Compare(a.Due, b.Due) })
	for i, last := range slices.DeleteFunc(lost, func(a load.Attempt) bool { return a.Due >= d.length }) {
		why := whyUnanswered(last, d.faults)
		if figures[why]++; i < shown || why == otherwiseLost && figures[why] <= shown {
			fmt.Printf("unanswered: a %v due at %.3f s, last tried at %s until %.3f s: %s (%s)\n", last.Kind, last.Due.Seconds(),
				d.record.Header.Gateways[last.Gateway].Site, last.Done.Seconds(), cmp.Or(last.Code, last.Detail), why)
		}
	}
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
