package patch

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/state/delta"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

var check = testkit.Check

func noise(seed uint64, size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(b) // never fails
	return b
}

// member is one copy, which can act as primary or as backup.
type member struct {
	t       testkit.T
	volume  *volume.Volume
	head    *volume.View
	encoder *Encoder
	applier *Applier
}

func newMember(t testkit.T, options Options) *member {
	v, err := volume.Create(crashdisk.New(0), "volume", volume.Options{})
	check(t, err)
	return &member{t: t, volume: v, encoder: NewEncoder(v, options), applier: NewApplier(v)}
}

func (m *member) file(name string) volume.Inode {
	if m.head == nil {
		var err error
		m.head, err = m.volume.Head()
		check(m.t, err)
	}
	attr, err := m.head.Lookup(volume.RootInode, name)
	if err != nil {
		attr, err = m.head.Create(volume.RootInode, name, volume.NewFile{Mode: 0o644}, 1)
	}
	check(m.t, err)
	return attr.Inode
}

func (m *member) write(name string, offset int64, data []byte) {
	ino := m.file(name)
	_, err := m.head.WriteAt(ino, data, offset, 1)
	check(m.t, err)
}

// cut seals, encodes and commits what has been written.
func (m *member) cut() (parts [][]byte) {
	cut, err := m.head.Seal()
	check(m.t, err)
	if cut == nil {
		return nil
	}
	defer cut.Release()
	check(m.t, m.encoder.Encode(cut, func(part []byte, _ bool) error {
		parts = append(parts, part)
		return nil
	}), m.volume.Commit(cut.Version(), nil))
	if m.encoder.Stats().Fallbacks > 0 {
		m.t.Fatalf("a delta did not decode")
	}
	return parts
}

// apply applies and commits a cut, and returns its size.
func (m *member) apply(parts [][]byte) (size int) {
	for i, part := range parts {
		done, err := m.applier.Apply(part)
		check(m.t, err)
		if done != (i == len(parts)-1) || len(part) > 1<<20+2*metaPieceBytes {
			m.t.Fatalf("part %d of %d has %d bytes, and done is %v", i, len(parts), len(part), done)
		}
		if size += len(part); done {
			check(m.t, m.volume.Commit(m.applier.Version(), nil))
		}
	}
	return size
}

func (m *member) digest() [32]byte {
	view := m.volume.View()
	defer view.Close()
	digest, err := view.Digest(context.Background())
	check(m.t, err)
	return digest
}

func TestBackupEndsWithThePrimarysBytes(t *testing.T) {
	stock := noise(1, 600<<10)
	rapid.Check(t, func(t *rapid.T) {
		options := Options{Workers: rapid.IntRange(1, 4).Draw(t, "workers")}
		primary, backup := newMember(t, options), newMember(t, options)
		for range 15 {
			name, offset := fmt.Sprint(rapid.IntRange(0, 2).Draw(t, "file")), rapid.Int64Range(0, 1<<20).Draw(t, "offset")
			switch ino := primary.file(name); rapid.IntRange(0, 6).Draw(t, "op") {
			case 0:
				check(t, primary.head.Truncate(ino, offset, 2))
			case 1:
				check(t, primary.head.Unlink(volume.RootInode, name, 2))
			case 2, 3:
				backup.apply(primary.cut())
			default:
				data := stock[rapid.IntRange(0, len(stock)).Draw(t, "from"):]
				primary.write(name, offset, data[:rapid.IntRange(0, len(data)).Draw(t, "length")])
			}
		}
		backup.apply(primary.cut())
		if primary.digest() != backup.digest() {
			t.Fatalf("the copies differ")
		}
	})
}

func TestLargeCuts(t *testing.T) {
	primary, backup := newMember(t, Options{}), newMember(t, Options{})
	data := noise(1, 12<<20)
	primary.write("upload", 60<<30, data)
	if size := backup.apply(primary.cut()); size > len(data)*1001/1000 {
		t.Errorf("%d random bytes grew to %d", len(data), size)
	}
	primary.write("copy", 123, data)
	if size := backup.apply(primary.cut()); size > len(data)/1000 {
		t.Errorf("a copy of a file took %d bytes", size)
	}
	for i := range 10_000 {
		primary.file(fmt.Sprint("a file with a long name, number ", i))
	}
	parts := primary.cut()
	backup.apply(parts)
	if len(parts) < 2 || primary.digest() != backup.digest() {
		t.Errorf("after metadata in %d parts, the copies differ", len(parts))
	}
}

func TestOnlyRandomBytesAreSparedCompression(t *testing.T) {
	body := noise(1, 1<<20)
	if !looksRandom(body) {
		t.Error("random bytes would be compressed")
	}
	for _, at := range []int{0, 500_000, len(body) - 16<<10} {
		mixed := bytes.Clone(body)
		hex.Encode(mixed[at:], body[:8<<10])
		if looksRandom(mixed) {
			t.Errorf("bytes with text at %d would not be compressed", at)
		}
	}
}

func TestRandomKeysThatRecurAreCompressed(t *testing.T) {
	const keys, keyBytes, fileBytes = 1000, 32, 1 << 20
	stock, picks := noise(1, keys*keyBytes), rand.New(rand.NewPCG(1, 2))
	var index []byte
	for len(index) < fileBytes {
		index = append(index, stock[picks.IntN(keys)*keyBytes:][:keyBytes]...)
	}
	primary, backup := newMember(t, Options{}), newMember(t, Options{})
	primary.write("index", 0, index)
	if size := backup.apply(primary.cut()); size > fileBytes/3 {
		t.Errorf("%d bytes took %d", fileBytes, size)
	}
}

func TestANewPrimaryFindsOldSources(t *testing.T) {
	data := noise(1, 1<<20)
	for name, prepare := range map[string]func(*member, [][]byte){
		"warm": func(m *member, parts [][]byte) {
			m.applier.Warm(m.encoder)
			m.apply(parts)
		},
		"built again after missing cuts": func(m *member, parts [][]byte) {
			check(t, m.encoder.BuildIndex(t.Context()))
			m.apply(parts)
			check(t, m.encoder.BuildIndex(t.Context()))
		},
	} {
		old, next := newMember(t, Options{}), newMember(t, Options{})
		old.write("db", 0, data)
		prepare(next, old.cut())
		old.volume.Rollback()
		next.write("log", 24, data[40960:][:4096])
		if size := old.apply(next.cut()); size > 100 {
			t.Errorf("%s: a known page took %d bytes", name, size)
		}
	}
}

// A backup puts off the indexing of such blocks, of which there are more here than it may put off.
func TestANewPrimaryFindsSourcesInALogThatWentRound(t *testing.T) {
	const logBytes, rounds = 10 << 20, 3
	old, next := newMember(t, Options{}), newMember(t, Options{})
	next.applier.Warm(next.encoder)
	for round := range uint64(rounds) {
		old.write("log", 0, noise(round, logBytes))
		next.apply(old.cut())
	}
	old.volume.Rollback()
	log := noise(rounds-1, logBytes)
	for _, offset := range []int{0, logBytes - volume.BlockSize} {
		next.write("db", 0, log[offset:][:volume.BlockSize])
		if size := old.apply(next.cut()); size > 100 {
			t.Errorf("the page at %d of the log took %d bytes", offset, size)
		}
	}
}

func TestEncodingGoesOnWhileTheIndexIsBuiltAndWatched(t *testing.T) {
	primary, backup := newMember(t, Options{}), newMember(t, Options{})
	data := noise(1, 8<<20)
	primary.write("db", 0, data)
	backup.apply(primary.cut())
	primary.encoder = NewEncoder(primary.volume, Options{})
	var group errgroup.Group
	group.Go(func() error { return primary.encoder.BuildIndex(t.Context()) })
	group.Go(func() error {
		for !primary.encoder.Stats().IndexReady && t.Context().Err() == nil {
			runtime.Gosched()
		}
		return nil
	})
	for i := range 100 {
		primary.write("log", int64(i)*5000, data[i*70_000:][:5000])
		backup.apply(primary.cut())
	}
	check(t, group.Wait())
	if primary.digest() != backup.digest() {
		t.Error("the copies differ")
	}
}

func TestACopysIndexFindsWhatItWasGivenLast(t *testing.T) {
	primary, backup := newMember(t, Options{}), newMember(t, Options{})
	data := noise(1, 64*volume.BlockSize)
	primary.write("db", 0, data)
	backup.apply(primary.cut())

	index, whole := NewCopyIndex(), volume.Extent{Inode: primary.file("db"), Range: volume.Range{Count: 64}}
	index.Add(whole, noise(2, len(data)))
	index.Add(whole, data)
	index.Finish(int64(len(data)))
	primary.encoder = NewEncoder(primary.volume, Options{Index: index})
	if !primary.encoder.Stats().IndexReady {
		t.Error("the index is not ready")
	}
	primary.write("log", 100, data)
	if size := backup.apply(primary.cut()); size > len(data)/20 || primary.digest() != backup.digest() {
		t.Errorf("%d bytes that the copy has took %d to send, or came out wrong", len(data), size)
	}
}

func TestIndexOfRolledBackCutsDoesNoHarm(t *testing.T) {
	primary, backup := newMember(t, Options{}), newMember(t, Options{})
	data := noise(1, 64<<10)
	primary.write("a", 0, data)
	cut, err := primary.head.Seal()
	check(t, err, primary.encoder.Encode(cut, func([]byte, bool) error { return nil }))
	cut.Release()
	primary.volume.Rollback()
	primary.head = nil
	primary.write("a", 100, data)
	backup.apply(primary.cut())
	if primary.digest() != backup.digest() {
		t.Error("the copies differ")
	}
}

func TestIncompleteCutsNeverBecomeVersions(t *testing.T) {
	primary, backup := newMember(t, Options{Workers: 1}), newMember(t, Options{})
	primary.write("a", 0, noise(1, 3<<20))
	parts := primary.cut()
	if _, err := backup.applier.Apply(parts[1]); !errors.Is(err, ErrMalformed) {
		t.Errorf("with no first part: %v", err)
	}
	_, err := backup.applier.Apply(parts[0])
	check(t, err)
	if _, err := backup.applier.Apply(parts[2]); !errors.Is(err, volume.ErrDiverged) {
		t.Errorf("with no middle part: %v", err)
	}
	_, err = backup.applier.Apply(parts[0])
	check(t, err)
	backup.apply(parts)
	if _, err := backup.applier.Apply(parts[0]); !errors.Is(err, volume.ErrVersion) {
		t.Errorf("a second time: %v", err)
	}
}

func TestEncodeStopsWhenEmitFails(t *testing.T) {
	m := newMember(t, Options{Workers: 2})
	m.write("a", 0, noise(1, 5<<20))
	cut, err := m.head.Seal()
	check(t, err)
	calls, refused := 0, errors.New("refused")
	err = m.encoder.Encode(cut, func([]byte, bool) error {
		calls++
		return refused
	})
	if !errors.Is(err, refused) || calls != 1 {
		t.Errorf("%d calls, then %v", calls, err)
	}
}

func TestAWrongDeltaIsReplacedByPlainBytes(t *testing.T) {
	data := noise(1, volume.BlockSize)
	for name, firstRead := range map[string]func([]byte){
		"wrong source": func(p []byte) { copy(p, data) },
		"panic":        func([]byte) { panic("out of range") },
	} {
		reads := 0
		base := func(_ delta.Block, p []byte) error {
			clear(p)
			reads++
			if reads == 1 {
				firstRead(p)
			}
			return nil
		}
		e, ws := NewEncoder(nil, Options{}), &workspace{window: delta.Window{Blocks: []delta.Block{{File: 3}}, Data: data}}
		result, err := e.encodeWindow(ws, job{}, parent{read: base, confirm: base}, nil)
		check(t, err)
		var got delta.Window
		ws.source.Reset(base)
		if _, err := unpack(&got, result.part, &ws.source); err != nil || !bytes.Equal(got.Data, data) || e.Stats().Fallbacks != 1 {
			t.Errorf("%s: %d fallbacks, and decoding gave %v", name, e.Stats().Fallbacks, err)
		}
	}
}

// The check does not read a source again, so it must notice by itself that the search was given wrong bytes.
func TestTheCheckConfirmsEachSourceWithTheVolume(t *testing.T) {
	primary, backup := newMember(t, Options{}), newMember(t, Options{})
	primary.write("a", 0, noise(1, volume.BlockSize))
	backup.apply(primary.cut())
	data := noise(2, volume.BlockSize)
	primary.write("a", 0, data)
	cut := testkit.Must(primary.head.Seal())
	wrong := func(_ delta.Block, p []byte) error {
		copy(p, data)
		return nil
	}
	ws, j := new(workspace), plan(cut, 1)[0]
	check(t, ws.load(cut, j))
	result, err := primary.encoder.encodeWindow(ws, j, parent{read: wrong, confirm: baseOf(cut.ConfirmBase)}, nil)
	check(t, err)
	if primary.encoder.Stats().Fallbacks != 1 {
		t.Error("the wrong source went unnoticed")
	}
	backup.apply([][]byte{result.part})
}

func FuzzApply(f *testing.F) {
	primary := newMember(f, Options{})
	primary.write("db", 0, noise(1, 20_000))
	first := primary.cut()
	primary.write("log", 24, append(noise(1, 9000), bytes.Repeat([]byte("a booking, "), 50)...))
	f.Add(primary.cut()[0])
	f.Fuzz(func(t *testing.T, part []byte) {
		backup := newMember(t, Options{})
		backup.applier.Warm(backup.encoder)
		backup.apply(first)
		if done, _ := backup.applier.Apply(part); !done && backup.volume.Stats().Newest != 1 {
			t.Error("a part that was refused made a version")
		}
	})
}

// BenchmarkRandomCut encodes and checks 4 MiB of random bytes on one CPU.
func BenchmarkRandomCut(b *testing.B) {
	m := newMember(b, Options{Workers: 1})
	data := noise(1, 4<<20)
	m.write("a", 0, data)
	cut, err := m.head.Seal()
	check(b, err)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		check(b, NewEncoder(m.volume, Options{Workers: 1}).Encode(cut, func([]byte, bool) error { return nil }))
	}
}
