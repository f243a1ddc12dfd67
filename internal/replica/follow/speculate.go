package follow

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/driftwell/driftwell/internal/replica/entry"
)

// speculation is the entries that have been decoded ahead of their commit. They are all of
// the term of the last one applied, so if the log replaces one it does so with a new term,
// and that discards an unfinished cut in any case.
type speculation struct {
	// decoding guards the applier, and frontier: the mark of the last entry that was
	// applied or decoded ahead, or nil if none may be decoded ahead before another is applied.
	decoding sync.Mutex
	frontier []byte

	mu    sync.Mutex
	marks [][]byte // oldest first
}

// take reports whether that entry is the first of those decoded ahead, and forgets it.
func (s *speculation) take(mark []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.marks) == 0 || !bytes.Equal(s.marks[0], mark) {
		return false
	}
	s.marks = s.marks[1:]
	return true
}

// drop forgets all that was decoded ahead, and reports whether there was any. The caller holds decoding.
func (s *speculation) drop() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	had := len(s.marks) > 0
	s.marks, s.frontier = nil, nil
	return had
}

// Speculate decodes an entry that is not yet committed into a tentative version, which
// nobody can see. When the commit comes, reads that wait for it then wait for no decoding.
// previous is the mark of the entry before, if that has the same term. It returns false
// if the entry cannot be decoded ahead, or not yet.
func (f *Follower) Speculate(previous, data, logMark []byte) (bool, error) {
	s := &f.speculated
	s.decoding.Lock()
	defer s.decoding.Unlock()
	if s.frontier == nil || !bytes.Equal(s.frontier, previous) {
		return false, nil
	}
	if data != nil {
		switch e, err := entry.Decode(data); {
		case err != nil:
			return false, fmt.Errorf("%w: %w", ErrDiverged, err)
		case e.Kind == entry.Barrier, e.Kind == entry.Date, e.Kind == entry.Tombstone:
			return false, nil
		case e.Kind == entry.Part:
			if _, err := f.applier.Apply(e.Payload); err != nil {
				return false, fmt.Errorf("decode a cut ahead of its commit: %w", err)
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.marks, s.frontier = append(s.marks, logMark), logMark
	return true, nil
}
