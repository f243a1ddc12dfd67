package appcheck

// Two answers agree if noise covers all that differs, or if neither shows the write. That proves nothing. So a trial
// keeps account of what its comparisons could have seen, and a question passes only if they reached every sample.

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// coverage is what the comparisons have seen of one read.
type coverage struct {
	// served is set once the app has not turned it down, and missing once it has looked and found nothing.
	served, missing bool
	// changes counts the writes that have changed its answer, other than in the noise.
	changes int
	// hasGaps is set if more than single words were left out of some comparison.
	hasGaps bool
	// dataCompared and dataHidden are set once its data is known to lie outside the noise, or inside.
	dataCompared, dataHidden bool
	// noise is the latest of the coarsest grain that hid no data.
	noise noise
}

func (c coverage) shown() bool { return c.changes > 0 }

func (c *coverage) noteStatus(a *answer) {
	c.served, c.missing = c.served || !a.turnedDown(), c.missing || a.status == http.StatusNotFound
}

// add takes a sighting after a write that sent those marks, and reports whether it shows the write.
func (c *coverage) add(s sighting, marks []string) (changed bool) {
	if changed = s.noise.differ(s.fresh, s.others[0]) != nil; changed {
		c.changes++
	}
	if s.isVerbatim() {
		c.dataCompared = c.dataCompared || c.shown()
		return changed
	}
	steady := strings.Join(s.drift.steadyParts(s.fresh), "")
	isSteady := func(mark string) bool { return strings.Contains(steady, mark) }
	isHidden := func(mark string) bool { return strings.Contains(s.fresh.body, mark) && !isSteady(mark) }
	c.hasGaps = c.hasGaps || s.drift.grain > byWord
	// A first change may be only that from "not found" to a page.
	c.dataCompared = c.dataCompared || c.changes > 1 || slices.ContainsFunc(marks, isSteady)
	if s.drift.drowns(s.fresh) || slices.ContainsFunc(marks, isHidden) || slices.Contains(s.drift.headers, "Location") {
		c.dataHidden = true
	} else if s.noise.grain >= c.noise.grain {
		c.noise = s.noise
	}
	return changed
}

func (c coverage) mayHideData() bool {
	return c.dataHidden || !c.dataCompared && (c.shown() || c.hasGaps)
}

// isVerbatim reports whether the processes that were compared agree with no allowance for noise.
func (s sighting) isVerbatim() bool {
	same := func(a, b *answer) bool {
		return a.body == b.body && a.header.Get("Location") == b.header.Get("Location")
	}
	live := s.others[1]
	isLiveJudged := same(live, s.primary) || same(live, s.later) || s.contradicts(live) != nil
	return same(s.primary, s.fresh) && isLiveJudged
}

var numberedText = regexp.MustCompile(`\pL+[ +_-]?\{` + counterName + `\}`)

// marks returns the texts, such as "note 2", that a write sends only in that round.
func (s Sample) marks(round int) []string {
	marks := numberedText.FindAllString(s.Request+"\n"+s.Body, -1)
	for i := range marks {
		marks[i] = strings.NewReplacer("+", " ", "{"+counterName+"}", strconv.Itoa(round)).Replace(marks[i])
	}
	return marks
}

// readsRelyOn reports whether some read needs a cookie or a value that the client has got since it was as in old.
// That is how a read shows a login which stores nothing.
func (t *trial) readsRelyOn(old client, seen []sighting) bool {
	forger := t.client.clone()
	forge := func(now, before map[string]string) {
		for name := range maps.Keys(now) {
			if now[name] != before[name] {
				now[name] = forgedValue
			}
		}
	}
	forge(forger.cookies, old.cookies)
	forge(forger.values, old.values)
	for i, read := range t.reads {
		if !t.client.asksAlike(forger, read) && seen[i].contradicts(forger.send(t.primary, read, 1)) != nil {
			return true
		}
	}
	return false
}

func (t *trial) anyShown() bool { return slices.ContainsFunc(t.covered, coverage.shown) }

// gap names a sample that the comparisons did not reach, if there is one, and tells what to do about it.
func (t *trial) gap() string {
	for i, read := range t.reads {
		if !t.excused[i] && t.covered[i].mayHideData() {
			return fmt.Sprintf("Part of the answer to %s changes by itself, and its data may lie in that part, "+
				"which was not compared. List a steadier read in its place, or a write that changes the rest "+
				"each time, by using {n}.", read.Request)
		}
	}
	if !t.anyShown() {
		return t.needSamples
	}
	// A read that is excused may be the one to show a write, and has been reported.
	if w := slices.Index(t.writeShown, false); w >= 0 && !slices.Contains(t.excused, true) && !t.MayLoseData() {
		return fmt.Sprintf("No sample read found a change in the files as they were at the answer to %s. "+
			"List a read that shows it. If there is one, the app does that work only after it has answered. "+
			"If it only prepares for other samples, give it `once: true`.", t.writes[w].Request)
	}
	return ""
}

// pass answers a question that rests on the comparisons.
func (t *trial) pass(q Question, detail string) {
	if gap := t.gap(); gap != "" {
		t.find(q, Untested, gap)
	}
	t.find(q, Passed, detail)
}

func (a *answer) turnedDown() bool { return a.status == 0 || a.status >= http.StatusBadRequest }
