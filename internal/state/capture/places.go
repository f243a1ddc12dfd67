package capture

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// A directory is listed in the order of a hash of its names, which is also the offset at which a listing goes on. So an
// offset needs no handle, stays good while other names come and go, and is the same at every copy.

const (
	// The offsets of "." and ".." come first.
	dotOffset, dotDotOffset = 1, 2
	// offsetBits keeps the offsets of names clear of [offerOffset].
	offsetBits = 61
	// maxPlaces bounds the places that are kept, beyond those of the last directory to be sorted. A volume with more
	// files than that may have one for each, or listings of two huge directories would keep displacing each other.
	maxPlaces = 1 << 20
	// A directory of up to fewNames is sorted again for each request.
	fewNames = 64
)

// place is a name, with the offset that follows it.
type place struct {
	offset uint64
	name   string
}

// placeOf uses a hash for which nobody can find a name that takes the offset of a given other.
func placeOf(name string) place {
	sum := sha256.Sum256([]byte(name))
	return place{dotDotOffset + 1 + binary.BigEndian.Uint64(sum[:])>>(64-offsetBits), name}
}

func (p place) compare(o place) int {
	return cmp.Or(cmp.Compare(p.offset, o.offset), cmp.Compare(p.name, o.name))
}

// sorted is some names in the order of a listing. It never changes. The zero value has none.
type sorted struct {
	names  volume.Names
	places []place
}

// movedTo hashes and sorts only the names that differ.
func (s sorted) movedTo(names volume.Names) sorted {
	if names == s.names {
		return s
	}
	placesOf := func(names []string) []place {
		places := make([]place, len(names))
		for i, name := range names {
			places[i] = placeOf(name)
		}
		slices.SortFunc(places, place.compare)
		return places
	}
	addedNames, removedNames := names.Since(s.names)
	added, removed := placesOf(addedNames), placesOf(removedNames)
	places := make([]place, 0, len(s.places)+len(added)-len(removed))
	for _, p := range s.places {
		for len(added) > 0 && added[0].compare(p) < 0 {
			places, added = append(places, added[0]), added[1:]
		}
		if len(removed) > 0 && removed[0] == p {
			removed = removed[1:]
		} else {
			places = append(places, p)
		}
	}
	return sorted{names, append(places, added...)}
}

// after yields the places that follow an offset. Of two names with one hash, the second takes the next offset.
func (s sorted) after(offset uint64) func(yield func(place) bool) {
	return func(yield func(place) bool) {
		const maxCollisions = 16
		from, last := offset-min(offset, maxCollisions), uint64(0)
		first, _ := slices.BinarySearchFunc(s.places, place{offset: from}, place.compare)
		for _, p := range s.places[first:] {
			p.offset = max(p.offset, last+1)
			last = p.offset
			if p.offset > offset && !yield(p) {
				return
			}
		}
	}
}

// sortedDirs keeps large directories sorted. It is safe for concurrent use, and the zero value is empty.
type sortedDirs struct {
	// sorting is held while one is sorted, so that none is replaced by an older one.
	sorting sync.Mutex

	mu     sync.Mutex
	byDir  map[volume.Inode]sorted
	places int
}

func (d *sortedDirs) get(dir volume.Inode) (s sorted, kept bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s, kept = d.byDir[dir]
	return s, kept
}

// sort brings a directory up to date, and makes room for it at the cost of any others.
func (d *sortedDirs) sort(view *volume.View, dir volume.Inode) (sorted, error) {
	d.sorting.Lock()
	defer d.sorting.Unlock()
	names, err := view.Names(dir)
	if err != nil {
		return sorted{}, err
	}
	s, _ := d.get(dir)
	s = s.movedTo(names)
	_, _, files := view.Usage()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.remove(dir)
	for other := range d.byDir {
		if d.places <= max(maxPlaces, int(files)) {
			break
		}
		d.remove(other)
	}
	if d.byDir == nil {
		d.byDir = map[volume.Inode]sorted{}
	}
	d.byDir[dir], d.places = s, d.places+len(s.places)
	return s, nil
}

func (d *sortedDirs) forget(dir volume.Inode) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.remove(dir)
}

// The caller of remove holds mu.
func (d *sortedDirs) remove(dir volume.Inode) {
	d.places -= len(d.byDir[dir].places)
	delete(d.byDir, dir)
}
