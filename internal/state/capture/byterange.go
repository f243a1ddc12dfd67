package capture

import "os"

// byteRange is part of a file, up to but not including to.
type byteRange struct{ from, to int64 }

func (r byteRange) isEmpty() bool { return r.from >= r.to }

// spanning returns the smallest range that holds both.
func (r byteRange) spanning(other byteRange) byteRange {
	switch {
	case r.isEmpty():
		return other
	case other.isEmpty():
		return r
	}
	return byteRange{min(r.from, other.from), max(r.to, other.to)}
}

var pageBytes = int64(os.Getpagesize())

// pageStart rounds an offset down to the edge of a page, and pageEnd rounds it up.
func pageStart(offset int64) int64 { return offset / pageBytes * pageBytes }
func pageEnd(offset int64) int64   { return pageStart(offset + pageBytes - 1) }

func (r byteRange) covers(o byteRange) bool { return o.isEmpty() || r.from <= o.from && o.to <= r.to }
