package volume

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func leapFrames(v *Volume) (frames [][]byte) {
	leap := must(v.Leap(false))
	defer leap.Close()
	check(leap.Encode(func(frame []byte) error { frames = append(frames, bytes.Clone(frame)); return nil }))
	return frames
}

func applyFrames(v *Volume, frames [][]byte) error {
	return v.ApplyLeap(func() (frame []byte, _ error) {
		if len(frames) == 0 {
			return nil, io.ErrUnexpectedEOF
		}
		frame, frames = frames[0], frames[1:]
		return frame, nil
	})
}

func expectLeapToMatch(t *testing.T, from, to *Volume) {
	t.Helper()
	check(applyFrames(to, leapFrames(from)))
	a, b := from.View(), to.View()
	defer a.Close()
	defer b.Close()
	sameBytes := must(a.Digest(t.Context())) == must(b.Digest(t.Context()))
	if a.Version() != b.Version() || !sameBytes || !bytes.Equal(a.mark, b.mark) {
		t.Fatalf("a leap to version %d has made another state, of version %d", a.Version(), b.Version())
	}
}

func TestLeapsFollowAVolume(t *testing.T) {
	rng := testkit.NewRand(t)
	v, head := newMemoryHead(t)
	other := must(Create(crashdisk.New(1), testDir, Options{}))
	for range 60 {
		for range rng.IntN(12) {
			name := fmt.Sprint(rng.IntN(4))
			switch attr, err := head.Lookup(RootInode, name); {
			case err != nil:
				writeFile(head, RootInode, name, randomBytes(rng, rng.IntN(100*BlockSize)))
			case rng.IntN(6) == 0:
				check(head.Unlink(RootInode, name, 1))
			case rng.IntN(4) == 0:
				check(head.Truncate(attr.Inode, rng.Int64N(100*BlockSize), 1))
			default:
				must(head.WriteAt(attr.Inode, filled(byte(rng.IntN(3)), 2), rng.Int64N(10*BlockSize), 1))
			}
			commit(v, head)
			if rng.IntN(3) == 0 {
				must(v.Checkpoint())
			}
		}
		expectLeapToMatch(t, v, other)
		must(other.Checkpoint())
	}
}

// The new block has the old one's checksum, and in time its slot too (I5).
func TestALeapCarriesABlockThatWasSteeredToLookUnchanged(t *testing.T) {
	plain, steered := testkit.TwinBlocks()
	for _, checkpoint := range []bool{false, true} {
		v, head := newMemoryHead(t)
		other := must(Create(crashdisk.New(1), testDir, Options{}))
		ino := writeFile(head, RootInode, "f", plain)
		locate := func() (r [1]ref) { v.committed.locate(ino, 0, r[:]); return r }
		commit(v, head)
		expectLeapToMatch(t, v, other)
		for first, try := locate(), 0; try == 0 || locate() != first; try++ {
			if try > 100 {
				t.Fatal("the slot was never used again")
			}
			for _, block := range [][]byte{filled(1, 1), filled(2, 1), steered}[try%2:] {
				must(v.Checkpoint())
				must(head.WriteAt(ino, block, 0, 0))
				commit(v, head)
			}
		}
		if checkpoint {
			must(v.Checkpoint())
		}
		expectLeapToMatch(t, v, other)
	}
}

func TestALeapHoldsOnlyWhatChangedAndAppliesOnlyWhole(t *testing.T) {
	v, head := newMemoryHead(t)
	other := must(Create(crashdisk.New(1), testDir, Options{}))
	ino := writeFile(head, RootInode, "f", filled(1, 200))
	commit(v, head)
	must(v.Checkpoint())
	expectLeapToMatch(t, v, other)
	must(head.WriteAt(ino, filled(2, 1), 0, 2))
	commit(v, head)
	frames := leapFrames(v)
	if size := len(slices.Concat(frames...)); size > 2*BlockSize {
		t.Errorf("one block takes %d bytes", size)
	}
	for i := range frames {
		if err := applyFrames(other, slices.Delete(slices.Clone(frames), i, i+1)); err == nil || other.Stats().Newest != 1 {
			t.Fatalf("without frame %d: %v", i, err)
		}
	}
	check(applyFrames(other, frames))
	if !errors.Is(applyFrames(other, frames), ErrVersion) {
		t.Error("a leap was applied twice")
	}
}
