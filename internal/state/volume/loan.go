package volume

import "fmt"

// maxLimboBlocks bounds the memory that waits for loans to end. The collector takes any more.
const maxLimboBlocks = 2048

// Loan reads the blocks of one version, without copying those that are in memory.
// It must be closed soon, because until then the volume cannot use memory again.
type Loan struct{ frozen }

func (f frozen) lend() Loan {
	s := f.volume.store
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loans++
	return Loan{f}
}

// Close ends the loan, and with it the life of every block that it returned.
func (l Loan) Close() { l.volume.store.endLoan() }

func (s *store) endLoan() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loans--; s.loans == 0 {
		for _, block := range s.limbo {
			blockPool.Put(block)
		}
		s.limbo = nil
	}
}

// Block returns what [View.ReadBlock] would read, either in p or in memory that the
// caller must not change.
func (l Loan) Block(ino Inode, n int64, p []byte) ([]byte, error) {
	r, s := l.snapshot.block(ino, n), l.volume.store
	if r.isHole() {
		return zeroBlock[:], nil
	}
	s.mu.Lock()
	cached := s.cache[r.slot]
	s.mu.Unlock()

	var err error
	if cached != nil {
		p = cached[:]
	} else if err = readFull(s.file.ReadAt, p, r.slot.offset()); err != nil {
		err = fmt.Errorf("read slot %d: %w", r.slot, err)
	}
	if err == nil {
		err = r.verify(p)
	}
	return p, l.judge(ino, n, err)
}

// recycle takes back a block that has left the cache. The caller holds mu.
func (s *store) recycle(block *[BlockSize]byte) {
	if s.loans == 0 {
		blockPool.Put(block)
	} else if len(s.limbo) < maxLimboBlocks {
		s.limbo = append(s.limbo, block)
	}
}
