package delta

import "math/rand/v2"

const (
	anchorBytes    = 32 // the stretch that one hash covers
	sketchAnchors  = 8  // looked up for each new block
	indexedAnchors = 4  // remembered for each block of the state

	goldenRatio = 0x9e3779b97f4a7c15 // spreads a value's bits upwards
)

// An anchor is a stretch of a block that was picked by its content alone, so that
// it is picked again wherever it moves to.
type anchor struct {
	key    uint32 // a hash of the stretch; never zero
	offset uint16 // of its last byte
}

// A sketch is the anchors with the smallest rolling hashes in a block, smallest
// first. Blocks that share most of their bytes share most of their sketches. A
// block with little variety has fewer anchors, and zeros in place of the rest.
type sketch [sketchAnchors]anchor

var gear = func() (table [256]uint64) {
	random := rand.New(rand.NewPCG(1, 1))
	for i := range table {
		table[i] = random.Uint64()
	}
	table[0] = 1 << 63 // zeros say nothing about a block, so they hash high
	return table
}()

func sketchOf(block []byte) (s sketch) {
	var hashes [sketchAnchors]uint64
	// Most hashes are too large to matter, and a low bar keeps the loop tight.
	count, bar := 0, uint64(1)<<58
	var hash uint64
	for _, b := range block[:anchorBytes] {
		hash = hash<<2 + gear[b]
	}
	for at := anchorBytes; ; at++ {
		if at, hash = rollUntil(block, at, hash, bar); at == len(block) {
			return s
		}
		rank := count
		for rank > 0 && hashes[rank-1] > hash {
			rank--
		}
		if rank > 0 && hashes[rank-1] == hash {
			continue
		}
		copy(hashes[rank+1:], hashes[rank:])
		copy(s[rank+1:], s[rank:])
		hashes[rank], s[rank] = hash, anchor{uint32(hash*goldenRatio>>(64-keyBits)) | 1<<keyBits, uint16(at)}
		if count = min(count+1, sketchAnchors); count == sketchAnchors {
			bar = hashes[count-1]
		}
	}
}

// rollUntil rolls a hash over a block from a position, to the first byte that
// takes it below the bar. Each byte is shifted out again after anchorBytes more.
//
//go:noinline
func rollUntil(block []byte, at int, hash, bar uint64) (int, uint64) {
	table := &gear
	for ; at+4 <= len(block); at += 4 {
		b := block[at : at+4 : at+4]
		if hash = hash<<2 + table[b[0]]; hash < bar {
			return at, hash
		}
		if hash = hash<<2 + table[b[1]]; hash < bar {
			return at + 1, hash
		}
		if hash = hash<<2 + table[b[2]]; hash < bar {
			return at + 2, hash
		}
		if hash = hash<<2 + table[b[3]]; hash < bar {
			return at + 3, hash
		}
	}
	return len(block), hash
}
