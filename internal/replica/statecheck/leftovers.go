package statecheck

// A trial start that calls another service commits its files, even if it then fails. A later start that finds only
// those has not found the data. A volume numbers its files upwards, so they lie between two marks.

import (
	"maps"
	"slices"

	"github.com/driftwell/driftwell/internal/state/capture"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const maxMarks = 256

// Leftovers tells which files were made by trial starts that have not taken over.
type Leftovers struct {
	// Marks are the beginnings and ends of those starts, in turn.
	Marks []volume.Inode `json:"marks,omitempty"`
	// IsMark says that the stored file's own number is one more.
	IsMark bool `json:"is_mark,omitempty"`
}

// LoadLeftovers returns those of a view, if any.
func LoadLeftovers(view *volume.View) (l Leftovers) {
	own, err := systemfile.Leftovers.Stat(view)
	if err != nil || systemfile.Leftovers.Load(view, &l) != nil {
		return Leftovers{}
	}
	if l.IsMark {
		l.Marks, l.IsMark = append(l.Marks, own.Inode), false
	}
	return l
}

func (l Leftovers) isOpen() bool { return len(l.Marks)%2 == 1 }

func (l Leftovers) has(inode volume.Inode) bool {
	marksBelow, isMark := slices.BinarySearch(l.Marks, inode)
	if isMark { // A restored mark is the number of the first file of its run.
		marksBelow++
	}
	return marksBelow%2 == 1
}

// Mark records whether the files that are made in head from now on are leftovers.
func (l Leftovers) Mark(head *volume.View, areLeftovers bool) error {
	if l.isOpen() == areLeftovers {
		return nil
	}
	l.IsMark = true
	if len(l.Marks) >= maxMarks {
		l.Marks = l.Marks[2:]
	}
	return systemfile.Leftovers.Store(head, l)
}

// TakeOver records that a trial start has succeeded. New code may have adopted the files of earlier ones too.
func (l Leftovers) TakeOver(head *volume.View, isNewCode bool) error {
	switch {
	case isNewCode && len(l.Marks) > 0:
		return systemfile.Leftovers.Remove(head)
	case l.isOpen():
		l.Marks = l.Marks[:len(l.Marks)-1]
		return systemfile.Leftovers.Store(head, l)
	}
	return nil
}

// Discount returns a start's figures, with nothing found if the oldest and the newest that it found are leftovers.
func (l Leftovers) Discount(mount capture.Stats) capture.Stats {
	if l.has(mount.OldestFound) && l.has(mount.NewestFound) {
		mount.Found = 0
	}
	mount.FoundIn = maps.Clone(mount.FoundIn)
	maps.DeleteFunc(mount.FoundIn, func(_ string, finds capture.Finds) bool {
		return l.has(finds.Oldest) && l.has(finds.Newest)
	})
	return mount
}
