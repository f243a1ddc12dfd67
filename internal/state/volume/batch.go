package volume

// batch is at most batchBlocks whole blocks on their way into the store. Filling
// it is most of the work of a write, and needs no lock.
type batch struct {
	// private is set for a write that is never committed.
	private bool

	data   []byte
	space  [batchBlocks]ref
	copies [batchBlocks]*[BlockSize]byte // for the cache; nil once that has taken them
}

// fill gives each block a checksum, and no slot yet. The batch must be empty.
func (b *batch) fill(data []byte) {
	b.data = data
	for i := range b.refs() {
		b.space[i] = (ref{checksum: checksumOf(blockAt(data, i))})
		if !b.space[i].isHole() {
			b.copies[i] = blockPool.Get().(*[BlockSize]byte)
			copy(b.copies[i][:], blockAt(data, i))
		}
	}
}

func (b *batch) refs() []ref { return b.space[:len(b.data)/BlockSize] }

func (b *batch) empty() {
	for i, block := range b.copies[:len(b.refs())] {
		if block != nil {
			blockPool.Put(block)
			b.copies[i] = nil
		}
	}
	b.data = nil
}
