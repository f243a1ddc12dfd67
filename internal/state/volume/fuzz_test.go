package volume

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"path"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
)

// sampleVolume returns a volume at a checkpoint, and a cut that extends it.
func sampleVolume(f *testing.F) (*crashdisk.Disk, *Volume, *Cut) {
	rng, d := rand.New(rand.NewPCG(1, 1)), crashdisk.New(1)
	v, head := newHead(f, d, Options{})
	check(scribble(rng, head, 100))
	commit(v, head)
	must(v.Checkpoint())
	check(scribble(rng, head, 100))
	return d, v, must(head.Seal())
}

// exercise uses a state that may make no sense. Nothing may panic or hang.
func exercise(t *testing.T, v *Volume) {
	head, err := v.Head()
	if err != nil {
		return
	}
	_ = scribble(rand.New(rand.NewPCG(2, 2)), head, 30)
	_, _ = head.Digest(t.Context())
	head.Close()
	expectSlots(t, v)
}

func FuzzMeta(f *testing.F) {
	d, _, cut := sampleVolume(f)
	f.Add(cut.Meta())
	f.Fuzz(func(t *testing.T, meta []byte) {
		v := must(Open(d.Clone(), testDir, Options{}))
		// A fuzzer cannot guess the Sum, so it is given the one that passes.
		trial := newDraft(v.committed.state, nil)
		_, _ = trial.apply(meta, holesOnly)
		if must(v.Begin(1)).Finish(meta, trial.sum()) == nil {
			check(v.Commit(2, nil))
		}
		exercise(t, v)
	})
}

func FuzzManifest(f *testing.F) {
	d, source, _ := sampleVolume(f)
	check(source.View().Describe(func(frame []byte) error { f.Add(append([]byte{}, frame...)); return nil }))
	f.Fuzz(func(t *testing.T, frame []byte) {
		r := must(NewRestorer(t.Context(), d.Clone(), testDir, Options{}))
		_, _ = r.Apply(frame)
		if v, err := r.Finish(); err == nil {
			exercise(t, v)
		}
	})
}

func FuzzIndex(f *testing.F) {
	d, v, _ := sampleVolume(f)
	name := path.Join(testDir, indexName)
	whole := make([]byte, fileSize(d, indexName))
	check(readFull(must(d.Open(name)).ReadAt, whole, 0))
	f.Add(whole, false)
	check(encodeState(&state{}, v.committed.state, 1, nil, withSlots, func(frame []byte) error {
		f.Add(append([]byte{}, frame...), true)
		return nil
	}))
	f.Fuzz(func(t *testing.T, data []byte, asFrame bool) {
		if asFrame { // A fuzzer cannot guess a frame's checksum either.
			frame := append(binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data...)
			data = append([]byte(indexMagic), make([]byte, headerBytes-len(indexMagic))...)
			data = append(binary.LittleEndian.AppendUint64(data, xxh3.HashSeed(frame, headerBytes)), frame...)
		}
		fuzzed := d.Clone()
		file := must(fuzzed.Open(name))
		check(file.Truncate(0))
		must(file.WriteAt(data, 0))
		v, err := Open(fuzzed, testDir, Options{})
		if err == nil {
			exercise(t, v)
		} else if !errors.Is(err, ErrDamaged) {
			t.Fatalf("got %v, want ErrDamaged", err)
		}
	})
}
