package rules

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/record"
)

// latestStart is less than the ten seconds for which a new primary runs no job.
const latestStart = 7 * time.Second

// plantRun adds the beginning of a run to the saved marks. Both of its times count from the last mark's.
func (h *History) plantRun(due, at time.Duration) bool {
	if len(h.JobsSaved) == 0 {
		return false
	}
	last := h.JobsSaved[len(h.JobsSaved)-1]
	h.JobsSaved = append(h.JobsSaved, chain.JobMark{Due: last.Due.Add(due), At: last.At.Add(at)})
	return true
}

// jobRules are about the scheduled job. They take all nodes to have one clock, which nothing steps.
var jobRules = []Rule{{
	Name: "a job runs at most once for each time, even if a run is rolled back", Promise: 129,
	Check: func(h *History, v *Verdict) {
		begun := map[int64]time.Time{}
		for _, mark := range slices.Concat(h.JobsSaved, h.JobsPrinted) {
			if other, ok := begun[mark.Due.Unix()]; !mark.Ends {
				v.Judge(!ok || other.Equal(mark.At), "the run for %v began at %v and at %v", mark.Due, other, mark.At)
				begun[mark.Due.Unix()] = mark.At
			}
		}
	},
	Plant: func(h *History) bool { return h.plantRun(0, time.Second) },
}, {
	Name: "nothing that a run writes after the next has begun is saved", Promise: 129,
	Check: func(h *History, v *Verdict) {
		var running time.Time
		for _, mark := range h.JobsSaved {
			if mark.Ends {
				v.Judge(mark.Due.Equal(running), "the run for %v ended within that for %v", mark.Due, running)
			} else {
				running = mark.Due
			}
		}
	},
	Plant: func(h *History) bool {
		h.JobsSaved = append(h.JobsSaved, chain.JobMark{Due: time.Unix(1, 0), Ends: true})
		return true
	},
}, {
	Name: "a run is never early, and is for the latest of the times that the one before it made it miss", Promise: 131,
	Check: func(h *History, v *Verdict) {
		var last chain.JobMark
		for _, mark := range h.JobsSaved {
			if isLatest := mark.Due.After(last.Due) && mark.Due.Add(chain.JobPeriod).After(last.At); !mark.Ends {
				v.Judge(isLatest && !mark.At.Before(mark.Due), "%+v follows %+v", mark, last)
			}
			last = mark
		}
	},
	Plant: func(h *History) bool {
		return h.plantRun(chain.JobPeriod, time.Hour) && h.plantRun(chain.JobPeriod, time.Second)
	},
}, {
	Name: "the first run after an outage is for the latest time", Promise: 131,
	Check: func(h *History, v *Verdict) {
		for _, mark := range h.JobsSaved {
			due, at := mark.Due.Sub(h.Began), mark.At.Sub(h.Began)
			heldUp := slices.ContainsFunc(h.Faults, func(f *record.Fault) bool { // between its claim and its start
				return f.What == "pause" && f.Start < at && due < f.End
			})
			if !mark.Ends && !heldUp {
				v.Judge(mark.At.Sub(mark.Due) < latestStart, "the run for %v began at %v", mark.Due, mark.At)
			}
		}
	},
	Plant: func(h *History) bool {
		h.Faults = nil
		return h.plantRun(chain.JobPeriod, time.Minute)
	},
}, {
	Name: "all that a run wrote is saved, if it is said to have succeeded", Promise: 129,
	Check: func(h *History, v *Verdict) {
		for _, due := range h.JobsSucceeded {
			isItsEnd := func(mark chain.JobMark) bool { return mark.Ends && mark.Due.Equal(due) }
			v.Judge(slices.ContainsFunc(h.JobsSaved, isItsEnd), "the end of the run for %v is lost", due)
		}
	},
	Plant: func(h *History) bool {
		h.JobsSucceeded = append(h.JobsSucceeded, time.Unix(1, 0))
		return true
	},
}}
