package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// logModel is the whole visible state of a log.
type logModel struct {
	base     id.Index
	baseTerm id.Term
	state    string
	entries  []wal.Entry
}

type model map[string]logModel

func observeLog(t testkit.T, l *wal.Log) logModel {
	m := logModel{base: l.First() - 1, state: string(l.State())}
	entries, err := l.Entries(l.First(), l.Last()+1, math.MaxInt)
	check(t, err)
	m.entries = append(m.entries, entries...)
	m.baseTerm, err = l.Term(m.base)
	check(t, err)
	for _, e := range entries {
		if term, err := l.Term(e.Index); term != e.Term {
			t.Fatalf("entry %d has term %d, but Term says %d (%v)", e.Index, e.Term, term, err)
		}
	}
	return m
}

func observe(t testkit.T, w *wal.WAL) model {
	m := model{}
	for _, name := range w.Names() {
		check(t, w.Log(name).Damaged())
		m[name] = observeLog(t, w.Log(name))
	}
	return m
}

// workload makes random changes to a WAL and to a model of it.
type workload struct {
	random  *rand.Rand
	history []model // every state so far
	synced  int     // the oldest of them that a crash may return to
}

func newWorkload(seed uint64) *workload {
	return &workload{random: rand.New(rand.NewPCG(seed, 1)), history: []model{{}}}
}

func (k *workload) now() model { return k.history[len(k.history)-1] }

func (k *workload) step(w *wal.WAL) (err error) {
	name := fmt.Sprint("log", k.random.IntN(1+k.random.IntN(4))) // some logs are nearly idle
	next, l := maps.Clone(k.now()), w.Log(name)
	m := next[name]
	switch n := k.random.IntN(100); {
	case n < 45:
		err = l.Append(k.append(&m, n < 5))
	case n < 52:
		m.state = fmt.Sprint(k.random.Uint64())
		err = l.SetState([]byte(m.state))
	case n < 62 && len(m.entries) > 0:
		i := k.random.IntN(len(m.entries))
		m.base, m.baseTerm = m.entries[i].Index, m.entries[i].Term
		m.entries = append([]wal.Entry(nil), m.entries[i+1:]...)
		err = l.Compact(m.base)
	case n == 62:
		m.base, m.baseTerm, m.entries = id.Index(k.random.IntN(50)), id.Term(k.random.IntN(9)), nil
		err = l.Reset(m.base, m.baseTerm)
	case n == 63:
		delete(next, name)
		k.history = append(k.history, next)
		return w.Remove(name)
	case n < 75:
		w.PurgeEmptied(func(emptied string) bool { return emptied == name })
		return w.Reclaim()
	default:
		if err = w.Sync(); err == nil {
			k.synced = len(k.history) - 1
		}
		return err
	}
	next[name] = m
	k.history = append(k.history, next)
	return err
}

func (k *workload) append(m *logModel, overwrite bool) []wal.Entry {
	keep := len(m.entries)
	if overwrite {
		keep = k.random.IntN(keep + 1)
	}
	m.entries = slices.Clone(m.entries[:keep])
	for range 1 + k.random.IntN(3) {
		m.entries = append(m.entries, wal.Entry{
			Index: m.base + id.Index(len(m.entries)+1),
			Term:  id.Term(len(k.history) / 10),
			Type:  byte(k.random.IntN(3)),
			Data:  bytes.Repeat([]byte{byte(k.random.Uint32())}, 1+k.random.IntN(1+k.random.IntN(900))),
		})
	}
	return m.entries[keep:]
}

// recovered checks that w is in a state that a crash may leave, and goes on from it.
func (k *workload) recovered(t testkit.T, w *wal.WAL) {
	got := observe(t, w)
	if !slices.ContainsFunc(k.history[k.synced:], func(m model) bool { return reflect.DeepEqual(m, got) }) {
		t.Fatalf("recovered a state that is none of the last %d", len(k.history)-k.synced)
	}
	k.history, k.synced = []model{got}, 0
}

// failOnce fails the nth operation that is not a read, and no other.
func failOnce(n int, err error) crashdisk.Fault {
	return func(op crashdisk.Op, _ string) error {
		if op != crashdisk.Read {
			n--
			if n == -1 {
				return err
			}
		}
		return nil
	}
}

func TestCrashesAndFailuresKeepAPrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		d, k := crashdisk.New(seed), newWorkload(seed)
		for range 20 {
			fault := []func(int, error) crashdisk.Fault{crashdisk.FailAfter, failOnce}[k.random.IntN(2)]
			d.SetFault(fault(k.random.IntN(120), syscall.EIO))
			w, err := wal.Open(d, dir, wal.Options{SegmentBytes: segmentBytes, Salt: 1})
			if err == nil {
				k.recovered(t, w)
			}
			for steps := k.random.IntN(200); steps > 0 && err == nil; steps-- {
				if err = k.step(w); err == nil && steps%20 == 0 && !reflect.DeepEqual(observe(t, w), k.now()) {
					t.Fatalf("the WAL differs from its model")
				}
			}
			if err != nil {
				wantError(t, err, syscall.EIO)
			}
			if k.random.IntN(2) == 0 { // otherwise only the process dies, and the cache lives on
				d.Crash()
			}
		}
		d.Crash()
		k.recovered(t, open(t, d))
	})
}

func TestDamageIsReportedOrHarmless(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		d, k := crashdisk.New(seed), newWorkload(seed)
		w := open(t, d)
		for range 300 {
			check(t, k.step(w))
		}
		check(t, w.Close())
		for range 10 {
			broken := d.Clone()
			k.damage(t, broken)
			for range 2 { // the verdict must outlast a restart
				w = open(t, broken)
				for _, name := range w.Names() {
					k.checkSurvivor(t, name, w.Log(name))
				}
				check(t, w.Reclaim(), w.Close())
			}
		}
	})
}

// damage flips a bit or, outside the last segment, loses a sector or a file.
func (k *workload) damage(t testkit.T, d *crashdisk.Disk) {
	check(t, d.RemoveAll(dir+"/spare"), d.RemoveAll(dir+"/ballast"))
	files := d.Files()
	i := k.random.IntN(len(files))
	offset := k.random.Int64N(int64(len(fileBytes(t, d, files[i]))))
	switch n := k.random.IntN(4); {
	case n < 2 || i == len(files)-1:
		check(t, d.FlipBit(files[i], offset, k.random.UintN(8)))
	case n == 2:
		f, err := d.Open(files[i])
		check(t, err)
		check(t, f.Punch(offset&^511, 512), f.Close())
	default:
		check(t, d.Remove(files[i]))
	}
}

func (k *workload) checkSurvivor(t testkit.T, name string, l *wal.Log) {
	got := observeLog(t, l)
	if !errors.Is(l.Damaged(), wal.ErrDamaged) {
		if !reflect.DeepEqual(got, k.now()[name]) {
			t.Fatalf("%s changed, and is not reported as damaged", name)
		}
		return
	}
	onceHeld := func(m model) bool {
		all, n := m[name].entries, len(got.entries)
		i := int(got.base) - int(m[name].base)
		return n == 0 || i >= 0 && i+n <= len(all) && reflect.DeepEqual(all[i:i+n], got.entries)
	}
	if !slices.ContainsFunc(k.history, onceHeld) {
		t.Fatalf("%s holds entries that were never in it together", name)
	}
}

func FuzzOpen(f *testing.F) {
	d, k := crashdisk.New(0), newWorkload(0)
	w := open(f, d)
	for _, all := w.Bytes(); all < segmentBytes/2; _, all = w.Bytes() {
		check(f, k.step(w))
	}
	check(f, w.Close())
	path := d.Files()[0]
	f.Add(fileBytes(f, d, path))
	f.Fuzz(func(t *testing.T, content []byte) {
		d := crashdisk.New(0)
		check(t, d.MkdirAll(dir))
		file, err := d.Create(path)
		check(t, err)
		_, err = file.WriteAt(content, 0)
		check(t, err)
		w := open(t, d)
		for _, name := range w.Names() {
			observeLog(t, w.Log(name))
		}
		check(t, add(w.Log("new"), []byte("x")), w.Reclaim(), w.Close())
		if open(t, d).Log("new").Last() != 1 {
			t.Fatal("an entry written after recovery is gone")
		}
	})
}
