package capture

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/state/blockset"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const ampleBytes = 1 << 30

func newStandby(t testing.TB, v *volume.Volume, opts Options) *Standby {
	t.Helper()
	s, err := NewStandby(filepath.Join(t.TempDir(), "standby"), v, asFlagged(t, opts))
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

func (s *Standby) mustWarm(t testing.TB, extents []volume.Extent, maxBytes int64) {
	t.Helper()
	check(t, s.Want(extents, maxBytes))
	_, err := s.Fill(time.Hour)
	check(t, err)
}

func promote(t testing.TB, s *Standby, v *volume.Volume) *primary {
	t.Helper()
	m, head, err := s.Promote()
	check(t, err)
	return &primary{Mount: m, app: startApp(t, "puppet", m.Dir()), volume: v, head: head}
}

// stop ends a primary as a handover does, but leaves uncommitted changes behind.
func (p *primary) stop() {
	p.t.Helper()
	p.kill()
	check(p.t, p.Close())
	p.volume.Rollback()
}

// describeFresh returns the contents and attributes of the committed files, as a new mount shows them.
func describeFresh(t *testing.T, v *volume.Volume) outcome {
	view := v.View()
	defer view.Close()
	m := mountView(t, view, Options{})
	defer m.Close()
	app := startApp(t, "puppet", m.Dir())
	defer app.kill()
	return describe(app)
}

func describe(a *app) outcome {
	return outcome{Stats: a.must(call{Op: "stats"}).Stats, Tree: a.must(call{Op: "tree"}).Tree}
}

// standByAtRandom does one of the things that a standby may be asked to.
func standByAtRandom(t *testing.T, r *rand.Rand, s *Standby, v *volume.Volume) {
	switch r.IntN(6) {
	case 0:
		wanted := slices.DeleteFunc(v.Blocks(ampleBytes), func(volume.Extent) bool { return r.IntN(4) == 0 })
		s.mustWarm(t, wanted, pick[int64](r, 100<<10, 500<<10, ampleBytes, ampleBytes))
	case 1:
		_, err := s.Fill(pick(r, 50*time.Microsecond, time.Hour))
		check(t, err)
	default:
		check(t, s.CatchUp())
	}
	if s.cached.Len() > s.maxBlocks {
		t.Fatalf("%d blocks are cached, and the limit is %d", s.cached.Len(), s.maxBlocks)
	}
}

// Each primary is the last one's standby, so each also goes on from a promoted mount.
func TestAPromotedMountIsIdenticalToAFreshOne(t *testing.T) {
	t.Parallel()
	r, v := newRand(t), newVolume(t, volume.Options{})
	p, cachedBytes := startPrimary(t, v, Options{}), int64(0)
	for range 40 {
		s := newStandby(t, v, Options{Locks: r.IntN(2) == 0})
		s.mustWarm(t, v.Blocks(ampleBytes), ampleBytes)
		for range r.IntN(300) {
			p.try(randomCall(r))
			if r.IntN(8) == 0 {
				p.commit()
			}
			if r.IntN(10) == 0 {
				standByAtRandom(t, r, s, v)
			}
		}
		p.stop()
		before := describeFresh(t, v)
		cachedBytes += s.CachedBytes()
		p = promote(t, s, v)
		promoted := describe(p.app)
		p.commit()
		after := describeFresh(t, v)

		sameTree(t, "the promoted mount", promoted.Tree, before.Tree)
		for name, got := range promoted.Stats {
			if got != after.Stats[name] {
				t.Fatalf("%q has\n%+v on the promoted mount, and after its first cut\n%+v on a fresh one", name, got, after.Stats[name])
			}
			// Only the ctime of a cached file may have moved, and only forward.
			want := before.Stats[name]
			if _, pinned := s.pinned[volume.Inode(got.Ino)]; pinned && got.Ctim.Nano() > want.Ctim.Nano() {
				want.Ctim = got.Ctim
			}
			if got != want {
				t.Fatalf("%q has\n%+v on the promoted mount, and had\n%+v on a fresh one", name, got, want)
			}
		}
	}
	if cachedBytes < 1<<20 {
		t.Errorf("the standbys cached only %d bytes in all", cachedBytes)
	}
}

// startWithLargeFiles commits files of mappingBytes each, and leaves them open in the slots from 0 on.
func startWithLargeFiles(t *testing.T, names ...string) *primary {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	for slot, name := range names {
		p.must(create(slot, name), call{Op: "write", Slot: slot, Len: mappingBytes, Seed: uint64(slot)})
	}
	p.commit()
	return p
}

func TestAPromotedMountNeedsNoReads(t *testing.T) {
	p := startWithLargeFiles(t, "written", "grown", "shrunk", "renamed", "removed")
	s := newStandby(t, p.volume, Options{})
	s.mustWarm(t, p.volume.Blocks(ampleBytes), ampleBytes)
	p.must(
		call{Op: "write", Slot: 0, Offset: 5000, Len: 50_000, Seed: 9}, call{Op: "write", Slot: 1, Offset: mappingBytes, Len: 50_000},
		call{Op: "ftruncate", Slot: 2, Len: 100_000}, call{Op: "rename", Path: "renamed", To: "moved"}, call{Op: "unlink", Path: "removed"},
		call{Op: "put", Path: "new", Len: 100_000},
	)
	p.commit()
	check(t, s.CatchUp())
	_, err := s.Fill(time.Hour)
	check(t, err)
	p.must(call{Op: "write", Slot: 0, Text: "the last cut"})
	p.commit()
	p.stop()

	p = promote(t, s, p.volume)
	if got := p.must(create(0, "written"), call{Op: "mmap"}, call{Op: "load", Len: 12}).Text; got != "the last cut" {
		t.Errorf("the mapping holds %q", got)
	}
	sameTree(t, "the promoted mount", p.must(call{Op: "tree"}).Tree, committedTree(t, p.volume))
	if reads := p.server.Requests()["read"]; reads > 0 {
		t.Errorf("the kernel asked for %d reads", reads)
	}
}

func TestAStandbyCachesNoMoreThanItMay(t *testing.T) {
	const limitBlocks = 64
	p := startWithLargeFiles(t, "f")
	s, all := newStandby(t, p.volume, Options{}), p.volume.Blocks(ampleBytes)
	s.mustWarm(t, all, ampleBytes)
	s.mustWarm(t, all, limitBlocks*volume.BlockSize)
	p.must(call{Op: "write", Len: mappingBytes, Seed: 9})
	p.commit()
	p.stop()
	p = promote(t, s, p.volume)
	if got := p.must(create(0, "f"), call{Op: "cached"}).Text; got != fmt.Sprint(limitBlocks) {
		t.Errorf("the kernel has %s pages, want %d", got, limitBlocks)
	}
}

func TestNobodyElseCanUseAStandby(t *testing.T) {
	p := startWithLargeFiles(t, "f")
	s := newStandby(t, p.volume, Options{})
	stranger := startApp(t, "puppet", s.Dir())
	stranger.mustFail(syscall.EACCES, call{Op: "cat", Path: "f"})
	stranger.mustFail(syscall.EACCES, call{Op: "put", Path: "g", Text: "x"})
	stranger.mustFail(syscall.EACCES, call{Op: "chmod", Path: ".", Mode: 0o700})
	p.stop()
	promote(t, s, p.volume)
	stranger.must(call{Op: "cat", Path: "f"})
}

// Another copy says what to cache, and must not be able to show the app the ledger.
func TestAStandbyCachesOnlyTheAppsFiles(t *testing.T) {
	p := startWithLargeFiles(t)
	file, err := p.head.Create(volume.SystemInode, "ledger", volume.NewFile{Mode: syscall.S_IFREG}, 1)
	check(t, err)
	_, err = p.head.WriteAt(file.Inode, call{Len: mappingBytes}.data(), 0, 1)
	check(t, err)
	p.commit()
	s := newStandby(t, p.volume, Options{})
	everything := volume.Range{Count: 1000}
	s.mustWarm(t, []volume.Extent{
		{Inode: file.Inode, Range: everything}, {Inode: 1, Range: everything}, {Inode: 99, Range: everything},
	}, ampleBytes)
	if len(s.pinned) > 0 {
		t.Errorf("it has pinned %v", s.pinned)
	}
}

func TestRemovingAPinnedFileFreesItsSpace(t *testing.T) {
	p := startWithLargeFiles(t, "f")
	s := newStandby(t, p.volume, Options{})
	s.mustWarm(t, p.volume.Blocks(ampleBytes), ampleBytes)
	p.stop()
	p = promote(t, s, p.volume)
	p.must(call{Op: "unlink", Path: "f"})
	eventually(t, "its space is free", func() bool {
		used, _, _ := p.head.Usage()
		return used < mappingBytes
	})
}

func TestAMountRecordsReadsButNotScans(t *testing.T) {
	const fileBytes = 8 << 20
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "put", Path: "scanned", Len: fileBytes}, call{Op: "put", Path: "mapped", Len: mappingBytes})
	p.commit()
	p.stop()
	var reads blockset.Recent
	p = startPrimary(t, p.volume, Options{Reads: &reads})
	p.must(call{Op: "cat", Path: "scanned"}, create(0, "mapped"), call{Op: "mmap"}, call{Op: "load", Offset: 100 * volume.BlockSize, Len: 1})
	mapped, err := p.head.Lookup(volume.RootInode, "mapped")
	check(t, err)
	var recorded blockset.Set
	recorded.AddUpTo(ampleBytes, reads.Extents()...)
	if !recorded.Has(mapped.Inode, 100) || recorded.Len() > fileBytes/2/volume.BlockSize {
		t.Errorf("it recorded %v", recorded.Extents())
	}
}
