// Package locks says which file locks an app holds and has taken, so that a
// live reader can be kept from seeing a store in mid-change.
//
// Stores take fcntl locks several times in each transaction, too often to serve
// them through FUSE, so those stay in the kernel: the flusher lists the held
// ones, and a [Watch] records the write locks that come and go. The kernel
// cannot be asked about flock locks, so a [Table] serves those. It passes on none
// of a directory, so the Watch follows those too.
//
// The package starts no goroutines.
package locks

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/driftwell/driftwell/internal/wire"
)

// EndOfFile is the End of a lock that reaches past any size.
const EndOfFile = math.MaxInt64

// Lock is a lock on a range of a file, whoever holds it.
type Lock struct {
	Inode      uint64
	Start, End uint64 // both included
	Write      bool
	Flock      bool // taken by flock(2), so it never meets one taken by fcntl(2)
}

func (l Lock) overlaps(o Lock) bool {
	return l.Inode == o.Inode && l.Flock == o.Flock && l.Start <= o.End && o.Start <= l.End
}

const (
	flagWrite = 1 << iota
	flagFlock
	flagToEnd
)

func (l Lock) flags() (flags byte) {
	if l.Write {
		flags |= flagWrite
	}
	if l.Flock {
		flags |= flagFlock
	}
	return flags
}

// Merge sorts locks and joins those of one kind that overlap or touch.
func Merge(locks []Lock) []Lock {
	slices.SortFunc(locks, func(a, b Lock) int {
		if a.Inode != b.Inode {
			return cmp.Compare(a.Inode, b.Inode)
		}
		return cmp.Or(cmp.Compare(a.flags(), b.flags()), cmp.Compare(a.Start, b.Start))
	})
	out := locks[:0]
	for _, l := range locks {
		if n := len(out) - 1; n >= 0 && out[n].Inode == l.Inode && out[n].flags() == l.flags() && l.Start <= out[n].End+1 {
			out[n].End = max(out[n].End, l.End)
		} else {
			out = append(out, l)
		}
	}
	return out
}

// MaxHeld bounds the locks in a report, which every copy has to store with its volume.
const MaxHeld = 4096

// Bound returns held, or in place of too many a write lock, which keeps live readers from the version.
func Bound(held []Lock) []Lock {
	if len(held) <= MaxHeld {
		return held
	}
	return []Lock{{Inode: held[0].Inode, End: EndOfFile, Write: true}}
}

// maxHistory bounds a History, and so a report, for an app that locks ever new ranges.
const maxHistory = 256

// History is the set of ranges that were write-locked during some stretch of
// time. It may overstate the set, but never understates it. The zero value is empty.
type History struct {
	ranges []Lock
	all    bool
}

// Everything returns the History that has to be assumed when the true one is unknown.
func Everything() History { return History{all: true} }

func (h *History) add(l Lock) {
	if h.all || slices.Contains(h.ranges, l) {
		return
	}
	h.ranges = append(h.ranges, l)
	if len(h.ranges) > maxHistory {
		*h = Everything()
	}
}

// Merge adds another stretch of time.
func (h *History) Merge(other History) {
	if other.all {
		*h = Everything()
	}
	for _, l := range other.ranges {
		h.add(l)
	}
}

// Empty reports whether no write lock was taken.
func (h History) Empty() bool { return !h.all && len(h.ranges) == 0 }

// IsFilling reports whether the History could soon outgrow its bound, and become [Everything].
func (h History) IsFilling() bool { return len(h.ranges) > maxHistory/4 }

// Files returns the inodes of the ranges, unless the History is [Everything].
func (h History) Files() (inodes []uint64, known bool) {
	for _, l := range h.ranges {
		inodes = append(inodes, l.Inode)
	}
	return inodes, !h.all
}

// Overlaps reports whether any part of l was write-locked.
func (h History) Overlaps(l Lock) bool { return h.all || slices.ContainsFunc(h.ranges, l.overlaps) }

// Report is what a cut says about the locks of the primary's app.
type Report struct {
	Held  []Lock  // at the cut; sorted and merged
	Taken History // since the report before
	// Barred keeps the cut from live readers, although no lock may show half-done work.
	Barred bool
	// BarredForRelease, unless it is zero, asks the next primary to keep the bar while it runs that release.
	BarredForRelease uint64
	// Unanswered, unless it is zero, says that the app may still be working on a write that it did not answer.
	// The number tells one such write from the next.
	Unanswered uint64
}

// BarsLiveReaders reports whether the primary has asked for snapshots to stand in for live readers.
func (r Report) BarsLiveReaders() bool { return r.Barred || r.Unanswered != 0 }

// WriteHeld reports whether the app was changing a file under a lock.
func (r Report) WriteHeld() bool {
	return slices.ContainsFunc(r.Held, func(l Lock) bool { return l.Write })
}

// Covers reports whether the app held all of l's range, in l's mode.
func (r Report) Covers(l Lock) bool {
	return slices.ContainsFunc(onFile(r.Held, l.Inode), func(h Lock) bool {
		return h.flags() == l.flags() && h.Start <= l.Start && l.End <= h.End
	})
}

// onFile returns those of some sorted locks that are on one file.
func onFile(sorted []Lock, inode uint64) []Lock {
	from := sort.Search(len(sorted), func(i int) bool { return sorted[i].Inode >= inode })
	to := from
	for to < len(sorted) && sorted[to].Inode == inode {
		to++
	}
	return sorted[from:to]
}

// Unanswered returns [Report.Unanswered] of an encoded report.
func Unanswered(encoded []byte) (mark uint64) {
	if len(encoded) == 0 {
		return 0
	}
	r, _ := ParseReport(encoded) // one that is damaged says nothing
	return r.Unanswered
}

// Encode returns the report as it travels in the log. It is never empty.
func (r Report) Encode() []byte {
	var w wire.Writer
	WriteList(&w, r.Held)
	WriteList(&w, Merge(slices.Clone(r.Taken.ranges)))
	w.Bool(r.Taken.all)
	r.codeTagged(wire.Codec{W: &w})
	return w
}

// ParseReport reverses [Report.Encode].
func ParseReport(b []byte) (Report, error) {
	in := wire.NewReader(b)
	r := Report{Held: ReadList(in)}
	r.Taken.ranges = ReadList(in)
	r.Taken.all = in.Bool()
	r.codeTagged(wire.Codec{R: in})
	if err := in.Finish(); err != nil {
		return Report{}, fmt.Errorf("parse lock report: %w", err)
	}
	return r.withLocksAsFields(), nil
}

func (r *Report) codeTagged(c wire.Codec) {
	c.TaggedFlag(1, &r.Barred)
	wire.TaggedNumber(c, 2, &r.BarredForRelease)
	wire.TaggedNumber(c, 3, &r.Unanswered)
	c.EndTagged()
}

// withLocksAsFields reads a report of disk format 2, which has write locks on no file for its tagged fields.
func (r Report) withLocksAsFields() Report {
	if last := len(r.Held) - 1; last >= 0 && r.Held[last].Inode == 0 && r.Held[last].Flock {
		r.Unanswered, r.Held = r.Held[last].End, r.Held[:last]
	}
	if len(r.Held) > 0 && r.Held[0].Inode == 0 {
		r.Barred, r.BarredForRelease, r.Held = true, r.Held[0].Start, r.Held[1:]
	}
	return r
}

// WriteList appends locks to an encoding.
func WriteList(w *wire.Writer, locks []Lock) {
	w.Uint(uint64(len(locks)))
	for _, l := range locks {
		w.Uint(l.Inode)
		w.Uint(l.Start)
		if l.End == EndOfFile {
			w.Byte(l.flags() | flagToEnd)
		} else {
			w.Byte(l.flags())
			w.Uint(l.End - l.Start)
		}
	}
}

// ReadList reverses [WriteList].
func ReadList(in *wire.Reader) (locks []Lock) {
	for range in.Count() {
		l := Lock{Inode: in.Uint(), Start: in.Uint(), End: EndOfFile}
		flags := in.Byte()
		l.Write, l.Flock = flags&flagWrite != 0, flags&flagFlock != 0
		if flags&flagToEnd == 0 {
			l.End = l.Start + in.Uint()
		}
		if l.End < l.Start || l.End > EndOfFile || flags >= flagToEnd<<1 {
			in.Fail()
		}
		locks = append(locks, l)
	}
	return locks
}

// Common returns what two sorted lists of read locks both hold, sorted and merged.
func Common(a, b []Lock) (both []Lock) {
	for _, x := range a {
		for _, y := range onFile(b, x.Inode) {
			y.Start, y.End = max(x.Start, y.Start), min(x.End, y.End)
			if x.Flock == y.Flock && !y.Write && y.Start <= y.End {
				both = append(both, y)
			}
		}
	}
	return Merge(both)
}
