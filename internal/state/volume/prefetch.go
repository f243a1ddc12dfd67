package volume

// Places is a list of blocks that need not be one of this package's types.
type Places interface {
	Len() int
	At(i int) (ino Inode, n int64)
}

// prefetch brings the refs of some blocks into the processor's cache. In a large state, finding one
// block's ref by itself takes longer than copying the block.
func (s *state) prefetch(places Places) {
	var space [32]descent[ref]
	for done := 0; done < places.Len(); done += len(space) {
		descents := space[:min(len(space), places.Len()-done)]
		for i := range descents {
			ino, n := places.At(done + i)
			descents[i] = descent[ref]{trie: s.file(ino).blocks, key: uint64(n)}
		}
		descend(descents)
	}
}

// Expect is a hint that some blocks of the parent version are about to be read.
func (c *Cut) Expect(places Places) { c.parent.snapshot.prefetch(places) }

// Expect is a hint that some blocks of the parent version are about to be read or replaced.
func (b *Builder) Expect(places Places) { b.base.snapshot.prefetch(places) }
