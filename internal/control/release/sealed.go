package release

import (
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Sealed knows the current release of the last version that a head has sealed. That need not be the one whose app
// runs, since a promotion is a write like any other. It is not safe for concurrent use.
type Sealed struct {
	head     *volume.View
	revision volume.Inode
	number   id.Release
}

// WatchSeals takes a head whose history has not been edited.
func WatchSeals(head *volume.View) *Sealed {
	s := &Sealed{head: head}
	s.read(head)
	return s
}

func (s *Sealed) read(view *volume.View) {
	revision, _ := Revision(view) // If that fails, so does the next.
	if history, err := Load(view); err == nil {
		s.revision, s.number = revision, history.Current().Number
	}
}

// After takes the result of a seal, which is nil if nothing had changed. It returns zero if the history cannot be read.
func (s *Sealed) After(cut *volume.Cut) id.Release {
	if revision, _ := Revision(s.head); cut == nil || revision == s.revision {
		return s.number
	}
	s.revision, s.number = 0, 0
	if view, err := cut.View(); err == nil { // The head may have changed since the seal.
		defer view.Close()
		s.read(view)
	}
	return s.number
}
