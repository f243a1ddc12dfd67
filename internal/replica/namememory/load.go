package namememory

import (
	"errors"
	"fmt"
)

// ErrNoMemory refuses a [Load].
var ErrNoMemory = errors.New("the node has too little memory for the state's files")

const (
	// With garbage, names of twice the budget take all of the node's memory. A new state must leave some of that,
	// so that it and its neighbours still open once they have grown.
	openingPercent, importPercent = 200, 160
	// tinyBytes of names are never refused, so that large services cannot keep small ones shut.
	tinyBytes = 4 << 20
)

// Load is the reading of stored names into memory. It counts against other loads until [Load.End].
type Load struct {
	share     *Share // Its account's mu guards the rest.
	percent   int64
	heldBytes int64
	ended     bool
}

// BeginOpening is for the share's own copy, which must be closed.
func (s *Share) BeginOpening() *Load { return &Load{share: s, percent: openingPercent} }

// BeginImport is for a state that is new to the cluster, or restored.
func (a *Account) BeginImport() *Load { return &Load{share: a.NewShare(), percent: importPercent} }

// Admit returns [ErrNoMemory] unless the names that have been read so far fit. Once the load has ended, all do.
func (l *Load) Admit(bytes int64) error {
	s, a := l.share, l.share.account
	a.mu.Lock()
	defer a.mu.Unlock()
	if l.ended || a.budgetBytes == 0 {
		return nil
	}
	bytes = max(bytes, s.refusedBytes) // so a copy that still cannot fit is not read again and again
	a.loadingBytes, l.heldBytes = a.loadingBytes-l.heldBytes, 0
	othersBytes, limitBytes := a.heldBytes-s.heldBytes+a.loadingBytes, a.budgetBytes/100*l.percent
	if bytes > tinyBytes && othersBytes+bytes > limitBytes {
		s.refusedBytes = bytes
		return fmt.Errorf("%w: the names and attributes of all its open copies may take %d MiB; "+
			"give it more memory, or move other services away", ErrNoMemory, limitBytes>>20)
	}
	a.loadingBytes, l.heldBytes = a.loadingBytes+bytes, bytes
	return nil
}

// End takes the size of the names that stay in memory, which is zero unless a copy is now open.
// Only its first call counts.
func (l *Load) End(openBytes int64) {
	s, a := l.share, l.share.account
	a.mu.Lock()
	defer a.mu.Unlock()
	if l.ended {
		return
	}
	l.ended = true
	if l.heldBytes > 0 {
		s.refusedBytes = 0
	}
	a.loadingBytes -= l.heldBytes
	a.heldBytes, s.heldBytes = a.heldBytes-s.heldBytes+openBytes, openBytes
}
