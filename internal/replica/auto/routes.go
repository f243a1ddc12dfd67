package auto

import (
	"cmp"
	"maps"
	"slices"

	"github.com/driftwell/driftwell/internal/replica/auto/agreement"
)

// The reasons for which a read is left to the primary, beside the learner's.
const (
	incomparable agreement.Reason = "incomparable"
	readerFailed agreement.Reason = "failed"
)

// maxRoutes bounds the routes that are counted, and maxListed those that are reported.
const maxRoutes, maxListed = 256, 32

// Route says where a copy has served the reads of one route.
type Route struct {
	Name string
	// Near counts those that the reader answered, and Far the others.
	Near, Far uint64
	// Mismatches counts the near answers that then differed from the primary's. It may have had later writes.
	Mismatches uint64
	// Why is the reason for the last far one, and File what it changed, if that is the reason.
	Why, File string
}

type routes map[string]*Route

// get makes room by forgetting the route with the fewest reads.
func (r *routes) get(name string) *Route {
	if route := (*r)[name]; route != nil {
		return route
	}
	if *r == nil {
		*r = routes{}
	} else if len(*r) >= maxRoutes {
		delete(*r, slices.MaxFunc(slices.Collect(maps.Values(*r)), busiestFirst).Name)
	}
	(*r)[name] = &Route{Name: name}
	return (*r)[name]
}

func busiestFirst(a, b *Route) int {
	return cmp.Or(cmp.Compare(b.Near+b.Far, a.Near+a.Far), cmp.Compare(a.Name, b.Name))
}

func (j *job) count(reason agreement.Reason, file string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	route := j.of.routes.get(j.route)
	if reason == agreement.Near {
		route.Near++
		return
	}
	if string(reason) != route.Why || file != "" {
		route.Why, route.File = string(reason), file
	}
	route.Far++
}

func (j *job) countFar(t *trial, lesson agreement.Lesson) {
	if lesson.Trouble == agreement.ChangesFiles {
		j.count(lesson.Trouble, t.Changed)
	} else {
		j.count(cmp.Or(lesson.Trouble, agreement.Unproven), "")
	}
}

func (j *job) countMismatch() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.of.routes.get(j.route).Mismatches++
}

// Routes returns the busiest under the latest release, and how many reads the reader has answered on all of them.
func (s *Server) Routes() (busiest []Route, near uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.release == nil {
		return nil, 0
	}
	for i, route := range slices.SortedFunc(maps.Values(s.release.routes), busiestFirst) {
		if near += route.Near; i < maxListed {
			busiest = append(busiest, *route)
		}
	}
	return busiest, near
}
