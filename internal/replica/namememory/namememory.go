// Package namememory shares out the memory in which a node's open copies keep their files' names and attributes.
//
// All copies together get a quarter of the node's memory, since garbage can double what they hold. Each must leave
// a quarter of its own size free, so a large one is stopped while small ones still have room. Only an app's growth
// is refused: an open copy always takes what has been committed. So a primary also heeds its replicas' limits.
// What is stored already may pass that budget, and is refused only where it would end the node: see [Load].
//
// The package starts no goroutines.
package namememory

import (
	"math"
	"sync"
)

const (
	// graceBytes is what a copy may add beyond its limit, so that a neighbour's growth refuses it no journal or pid file.
	graceBytes = 1 << 20
	// maxReliefBytes bounds what [Share.Relieve] gives, until the copy is within its limit again.
	maxReliefBytes = 16 << 20
	// smallBytes of names are too few to keep a copy from any node.
	smallBytes = 32 << 20
)

// Account is one node's. The zero Account refuses nothing. It and its shares are safe for concurrent use.
type Account struct {
	mu                     sync.Mutex
	budgetBytes, heldBytes int64
	// loadingBytes is what the running Loads have taken.
	loadingBytes int64
}

// SetMemory says how much memory the node has.
func (a *Account) SetMemory(bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.budgetBytes = bytes / 4
}

// Recount takes the size of each open copy's names, and zero for a closed one. Shares that it omits have ended.
func (a *Account) Recount(held map[*Share]int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.heldBytes = 0
	for s, bytes := range held {
		s.heldBytes = bytes
		a.heldBytes += bytes
	}
}

// Share is one copy's part of an [Account].
type Share struct {
	account *Account // Its mu guards the rest.
	// replicasBytes is the least limit of the other copies, or zero if none is known.
	heldBytes, replicasBytes int64
	// levelBytes is what the copy may have whatever its limit, and reliefBytes how much of that was relief.
	levelBytes, reliefBytes int64
	// refusedBytes is where the last opening was refused, if it was.
	refusedBytes int64
}

// NewShare returns an empty share.
func (a *Account) NewShare() *Share { return &Share{account: a} }

// LimitBytes returns how large the copy's names may grow on this node, or zero if there is no limit.
func (s *Share) LimitBytes() int64 {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	return s.limitBytes()
}

func (s *Share) limitBytes() int64 {
	a := s.account
	if a.budgetBytes == 0 {
		return 0
	}
	othersBytes := a.heldBytes - s.heldBytes
	return max(graceBytes, (a.budgetBytes-othersBytes)/5*4)
}

// HeardOfReplicas takes what the other copies gave as their [Share.LimitBytes].
func (s *Share) HeardOfReplicas(limits []int64) {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	s.replicasBytes = least(limits...)
}

// least passes over zeros.
func least(limits ...int64) int64 {
	leastBytes := int64(math.MaxInt64)
	for _, bytes := range limits {
		if bytes > 0 {
			leastBytes = min(leastBytes, bytes)
		}
	}
	return leastBytes
}

// Grow reports whether names of heldBytes may take moreBytes. If so, those count against the other shares at once.
func (s *Share) Grow(heldBytes, moreBytes int64) bool {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	wantedBytes := heldBytes + moreBytes
	if wantedBytes <= least(s.limitBytes(), s.replicasBytes) {
		s.levelBytes, s.reliefBytes = wantedBytes+graceBytes, 0
	} else if s.levelBytes == 0 {
		s.levelBytes = heldBytes + graceBytes
	}
	if wantedBytes > s.levelBytes {
		return false
	}
	addedBytes := max(0, wantedBytes-s.heldBytes)
	s.heldBytes += addedBytes
	s.account.heldBytes += addedBytes
	return true
}

// BeginTerm has the grace counted from the names as a new primary finds them.
func (s *Share) BeginTerm() {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	s.levelBytes, s.reliefBytes, s.replicasBytes = 0, 0, 0
}

// Relieve renews the grace, for an app that wakes or for a request that may delete files.
func (s *Share) Relieve() {
	s.account.mu.Lock()
	defer s.account.mu.Unlock()
	if s.levelBytes > 0 {
		moreBytes := min(max(0, s.heldBytes+graceBytes-s.levelBytes), maxReliefBytes-s.reliefBytes)
		s.levelBytes += moreBytes
		s.reliefBytes += moreBytes
	}
}

// FitsCopy reports whether a node with such a [Share.LimitBytes] may be given a copy. It is lenient, since a service
// that is past its limit must still be repaired.
func FitsCopy(nameBytes, limitBytes int64) bool {
	return limitBytes == 0 || nameBytes <= max(2*limitBytes, smallBytes)
}
