// Package rules judges the record of a run against the promises, which test/promises/promises.md numbers.
package rules

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/driftwell/driftwell/test/promises/record"
)

// Rule is one thing that must be true of every record.
type Rule struct {
	Name string
	// Promise is the most general one that a breach breaks.
	Promise int
	// NeedsLog is set if it compares answers with the final log.
	NeedsLog bool
	// Check calls [Verdict.Judge] for each case to which the rule applies.
	Check func(*History, *Verdict)
	// Plant puts a breach into a sound record, and reports whether the record had a place for one.
	Plant func(*History) bool
}

// Verdict is how one rule, or one kind of claim, fared.
type Verdict struct {
	Name             string
	Promise          int
	Judged, Breaches int
	Examples         []string
}

const mostExamples = 3

// Judge counts a case, and describes it if it is one of the first breaches.
func (v *Verdict) Judge(holds bool, format string, args ...any) {
	v.Judged++
	if holds {
		return
	}
	v.Breaches++
	if len(v.Examples) < mostExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

// add counts the same rule's verdict on one instance.
func (v *Verdict) add(key string, instance Verdict) {
	v.Judged += instance.Judged
	v.Breaches += instance.Breaches
	if instance.Breaches > 0 && len(v.Examples) < mostExamples {
		v.Examples = append(v.Examples, fmt.Sprintf("in the instance %s: %s", key, instance.Examples[0]))
	}
}

// History is a record with indexes.
type History struct {
	*record.Record
	place map[string]int  // of each write in the log, counted from 1
	ran   map[string]bool // the attempts in the log
}

func newHistory(r *record.Record) *History {
	h := &History{Record: r, place: map[string]int{}, ran: map[string]bool{}}
	for i, entry := range slices.Backward(r.Log) {
		h.place[entry.Write], h.ran[entry.Attempt] = i+1, true
	}
	return h
}

// where lists the attempts of some sort, in the order in which they ended.
func (h *History) where(is func(*record.Attempt) bool) (found []*record.Attempt) {
	for _, a := range h.Attempts {
		if is(a) {
			found = append(found, a)
		}
	}
	sort.SliceStable(found, func(i, j int) bool { return found[i].End < found[j].End })
	return found
}

// longestBy returns a function that finds, among attempts in the order of their ends, the one with
// the longest view that had ended by some time, or nil.
func longestBy(attempts []*record.Attempt) func(time.Duration) *record.Attempt {
	longest := slices.Clone(attempts)
	for i := 1; i < len(longest); i++ {
		if longest[i-1].View.Length > longest[i].View.Length {
			longest[i] = longest[i-1]
		}
	}
	return func(at time.Duration) *record.Attempt {
		if n := sort.Search(len(attempts), func(i int) bool { return attempts[i].End >= at }); n > 0 {
			return longest[n-1]
		}
		return nil
	}
}

func (r Rule) judge(h *History) Verdict {
	v := Verdict{Name: r.Name, Promise: r.Promise}
	if h.HasLog || !r.NeedsLog {
		r.Check(h, &v)
	}
	return v
}

// Judge applies all rules, and sums up the scenario's claims by what they are about.
func Judge(r *record.Record) (verdicts []Verdict) {
	h := newHistory(r)
	for _, rule := range All {
		verdicts = append(verdicts, rule.judge(h))
	}
	for key, instance := range r.Instances {
		struck := *instance
		struck.Faults = r.Faults
		for i, v := range Judge(&struck) {
			verdicts[i].add(key, v)
		}
	}
	for _, claim := range r.Claims {
		i := slices.IndexFunc(verdicts, func(v Verdict) bool { return v.Name == claim.What })
		if i < 0 {
			i, verdicts = len(verdicts), append(verdicts, Verdict{Name: claim.What, Promise: claim.Promise})
		}
		verdicts[i].Judge(claim.Held, "at %.1fs, for %.1fs: %s", claim.At.Seconds(), claim.Took.Seconds(), claim.Detail)
	}
	return verdicts
}

// Doubt plants a breach of each rule in a copy of the record. It returns how many it could plant,
// and the rules that then found no more than they had before.
func Doubt(r *record.Record) (planted int, blind []string) {
	for _, rule := range All {
		spoilt := clone(r)
		if rule.judge(newHistory(r)).Breaches > 0 || !r.HasLog || !rule.Plant(newHistory(spoilt)) {
			continue
		}
		planted++
		if rule.judge(newHistory(spoilt)).Breaches == 0 {
			blind = append(blind, rule.Name)
		}
	}
	return planted, blind
}

// clone shares nothing with the record. Only the attempts are too many to copy by way of JSON.
func clone(r *record.Record) *record.Record {
	rest, copied := *r, new(record.Record)
	rest.Attempts = nil
	saved, err := json.Marshal(rest)
	if err = errors.Join(err, json.Unmarshal(saved, copied)); err != nil {
		panic(err)
	}
	for _, original := range r.Attempts {
		a := *original
		if a.View != nil {
			view := *a.View
			a.View = &view
		}
		copied.Attempts = append(copied.Attempts, &a)
	}
	return copied
}

// spoil changes the last attempt of some sort, and reports whether there is one.
func (h *History) spoil(is func(*record.Attempt) bool, change func(*record.Attempt)) bool {
	found := h.where(is)
	if len(found) > 0 {
		change(found[len(found)-1])
	}
	return len(found) > 0
}
