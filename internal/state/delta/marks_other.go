//go:build !amd64

package delta

// find sets the bits of m, which must be zero.
func (m *marked) find(block *[BlockSize]byte) { m.findPortably(block) }
