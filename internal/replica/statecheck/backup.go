package statecheck

// A restore numbers a backup's files anew, upwards in the order of their paths. So a backup has its marks as
// positions in that order.

import (
	"io/fs"
	"slices"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// maxRestoredMarks is even, and that many fit in their file.
const maxRestoredMarks = 2048

// InOrder returns the positions at which runs of leftovers begin and end among a view's files, in turn.
func (l Leftovers) InOrder(view *volume.View) (turns []int, _ error) {
	if len(l.Marks) == 0 {
		return nil, nil
	}
	err := eachFile(view, func(position int, inode volume.Inode) (goesOn bool) {
		if l.has(inode) != (len(turns)%2 == 1) {
			turns = append(turns, position)
		}
		return len(turns) < maxRestoredMarks
	})
	return turns, err
}

// RestoreLeftovers marks those of a volume that has just been filled from a backup.
func RestoreLeftovers(head *volume.View, turns []int) error {
	if len(turns) == 0 {
		return nil
	}
	var l Leftovers
	err := eachFile(head, func(position int, inode volume.Inode) (goesOn bool) {
		if turns[len(l.Marks)] == position {
			l.Marks = append(l.Marks, inode)
		}
		return len(l.Marks) < min(len(turns), maxRestoredMarks)
	})
	if err != nil {
		return err
	}
	slices.Sort(l.Marks) // An edited backup may have its files in any order.
	l.IsMark = l.isOpen()
	return systemfile.Leftovers.Store(head, l)
}

// eachFile visits each regular file at its first name.
func eachFile(view *volume.View, visit func(position int, inode volume.Inode) (goesOn bool)) error {
	linked, position := map[volume.Inode]bool{}, -1
	return layers.Walk(view, ".", func(_ string, attr volume.Attr) error {
		if !attr.IsRegular() || linked[attr.Inode] {
			return nil
		} else if attr.Nlink > 1 {
			linked[attr.Inode] = true
		}
		position++
		if !visit(position, attr.Inode) {
			return fs.SkipAll
		}
		return nil
	})
}
