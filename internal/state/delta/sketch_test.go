package delta

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomBlock(seed byte) []byte {
	block := make([]byte, BlockSize)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(block) // never fails
	return block
}

// FuzzMarks holds each way of finding marks to their definition.
func FuzzMarks(f *testing.F) {
	f.Add(randomBlock(1))
	f.Add(bytes.Repeat([]byte{0, 0, 0, marks[0]}, BlockSize/4))
	f.Fuzz(func(t *testing.T, data []byte) {
		var block [BlockSize]byte
		copy(block[max(0, BlockSize-len(data)):], data)
		var want, fast, portable marked
		for i := range markedBytes {
			if slices.Contains(marks[:], (block[i]>>5|block[i+1]<<3)^block[i+3]) {
				want[i/64] |= 1 << (i % 64)
			}
		}
		fast.find(&block)
		portable.findPortably(&block)
		if fast != want || portable != want {
			t.Errorf("marks are\n%x, and portably\n%x, not\n%x", fast, portable, want)
		}
		sketchOf(block[:])
	})
}

func TestAPageWithFewRecordsIsIndexedBesideAFullOne(t *testing.T) {
	for seed := range byte(100) {
		block := randomBlock(seed)
		clear(block[:BlockSize/8])
		s := sketchOf(block)
		if !slices.ContainsFunc(s[:indexedAnchors], func(a anchor) bool { return a.key != 0 && a.offset < BlockSize/4 }) {
			t.Errorf("seed %d: the first page has no anchor in %v", seed, s)
		}
	}
}

func BenchmarkSketch(b *testing.B) {
	var blocks [][]byte
	for seed := range 256 {
		blocks = append(blocks, randomBlock(byte(seed)))
	}
	for i := 0; b.Loop(); i++ {
		sketchOf(blocks[i%len(blocks)])
	}
}
