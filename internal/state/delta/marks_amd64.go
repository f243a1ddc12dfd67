package delta

import "golang.org/x/sys/cpu"

// find sets the bits of m, which must be zero.
func (m *marked) find(block *[BlockSize]byte) {
	if cpu.X86.HasAVX2 {
		findWithAVX2(m, block, &marks)
	} else {
		m.findPortably(block)
	}
}

// findWithAVX2 gives the result of [marked.findPortably], in a fifth of the time.
//
//go:noescape
func findWithAVX2(m *marked, block *[BlockSize]byte, values *[4]byte)
