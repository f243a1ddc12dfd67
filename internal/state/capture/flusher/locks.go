package flusher

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/capture/locks"
)

// maxFileLocks bounds a listing. A file with more, or with a write lease, is said to be write-locked all over.
const maxFileLocks = 256

// KeepLocks has the next pass list only the locks of some files, and of any that had a write lock or are new to it.
// For the others it repeats what it found before.
func (l *Link) KeepLocks(butThoseOf []uint64) {
	l.keepsLocks, l.relisted = true, nil
	for _, node := range butThoseOf {
		l.relisted = append(l.relisted, File{Node: node})
	}
}

// listLocks gives up once it has found more than a report can hold.
func (m *mount) listLocks(r request, openRest opener) (all []locks.Lock, err error) {
	if r.mode == IgnoreLocks {
		return nil, nil
	}
	for _, relisted := range r.relisted {
		if f := m.files[relisted.Node]; f != nil {
			f.isListed = false
		}
	}
	wanted := func(f *file) bool {
		f.isListed = f.isListed && r.keepsLocks && !(locks.Report{Held: f.others}).WriteHeld()
		if f.isListed {
			all = append(all, f.others...)
		}
		return !f.isListed && len(all) <= locks.MaxHeld
	}
	err = m.files.visit(openRest, wanted, func(node uint64, fd int) error {
		held, err := othersLocks(fd, node)
		all, m.files[node].others, m.files[node].isListed = append(all, held...), held, err == nil
		return err
	})
	return locks.Bound(all), err
}

// othersLocks finds locks one at a time, looking on either side of each, because
// reading /proc/locks would stall every lock on the machine. It sorts them.
func othersLocks(fd int, node uint64) (found []locks.Lock, err error) {
	for unsearched := gaps(nil); len(unsearched) > 0; unsearched = unsearched[1:] {
		r := unsearched[0]
		probe := flockOf(unix.F_WRLCK, r)
		switch err := unix.FcntlFlock(uintptr(fd), unix.F_OFD_GETLK, &probe); {
		case err != nil && !errors.Is(err, errOnlyPath):
			return nil, err
		case err == nil && probe.Type == unix.F_UNLCK:
			continue
		case err != nil || len(found) == maxFileLocks:
			return []locks.Lock{{Inode: node, End: locks.EndOfFile, Write: true}}, nil
		}
		l := locks.Lock{Inode: node, Start: max(uint64(probe.Start), r.Start), End: r.End, Write: probe.Type == unix.F_WRLCK}
		if probe.Len > 0 {
			l.End = min(uint64(probe.Start+probe.Len-1), r.End)
		}
		found = append(found, l)
		if r.Start < l.Start {
			unsearched = append(unsearched, locks.Lock{Start: r.Start, End: l.Start - 1})
		}
		if l.End < r.End {
			unsearched = append(unsearched, locks.Lock{Start: l.End + 1, End: r.End})
		}
	}
	slices.SortFunc(found, func(a, b locks.Lock) int { return cmp.Compare(a.Start, b.Start) })
	return found, nil
}

// gaps returns the ranges of a file that sorted, disjoint locks leave free.
func gaps(held []locks.Lock) (free []locks.Lock) {
	var next uint64
	for _, l := range held {
		if next < l.Start {
			free = append(free, locks.Lock{Start: next, End: l.Start - 1})
		}
		next = l.End + 1
	}
	if next <= locks.EndOfFile {
		free = append(free, locks.Lock{Start: next, End: locks.EndOfFile})
	}
	return free
}

func setLocks(fd int, kind int16, ranges []locks.Lock) error {
	for _, r := range ranges {
		lock := flockOf(kind, r)
		if err := unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLK, &lock); err != nil {
			return err
		}
	}
	return nil
}

func flockOf(kind int16, r locks.Lock) unix.Flock_t {
	lock := unix.Flock_t{Type: kind, Start: int64(r.Start)}
	if r.End != locks.EndOfFile {
		lock.Len = int64(r.End - r.Start + 1)
	}
	return lock
}
