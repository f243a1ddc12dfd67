package applog

import (
	"slices"
	"sort"
)

// maxRanges bounds those of one series. Beyond it, the oldest gap is given up.
const maxRanges = 64

// Range is the lines of a series from First to Last, both included.
type Range struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// Seen is the lines that somebody has, by series. The ranges of each are in order, and apart.
type Seen map[string][]Range

// Has reports whether all of a range has been seen.
func (s Seen) Has(series string, r Range) bool {
	ranges := s[series]
	i := sort.Search(len(ranges), func(i int) bool { return ranges[i].Last >= r.Last })
	return i < len(ranges) && ranges[i].First <= r.First
}

// Covers reports whether all that another has seen has been seen.
func (s Seen) Covers(other Seen) bool {
	for series, ranges := range other {
		if slices.ContainsFunc(ranges, func(r Range) bool { return !s.Has(series, r) }) {
			return false
		}
	}
	return true
}

// Add counts a range as seen. If that comes after all the others of its series, it returns how many lines lie between.
func (s Seen) Add(series string, r Range) (passedOver uint64) {
	ranges := s[series]
	from := sort.Search(len(ranges), func(i int) bool { return ranges[i].Last+1 >= r.First })
	if from == len(ranges) && from > 0 {
		passedOver = r.First - ranges[from-1].Last - 1
	}
	to := from
	for ; to < len(ranges) && ranges[to].First <= r.Last+1; to++ {
		r = Range{min(r.First, ranges[to].First), max(r.Last, ranges[to].Last)}
	}
	if ranges = slices.Replace(ranges, from, to, r); len(ranges) > maxRanges {
		ranges[1].First = ranges[0].First
		ranges = ranges[1:]
	}
	s[series] = ranges
	return passedOver
}

// AddNew counts batches as seen, and returns those that had a line which was not.
func (s Seen) AddNew(batches []Batch) (added []Batch) {
	for _, b := range batches {
		if !s.Has(b.Series, b.Range) {
			s.Add(b.Series, b.Range)
			added = append(added, b)
		}
	}
	return added
}
