package capture

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The kernel may use only a part of each answer. Meanwhile names come and go, others list, and the order is forgotten.
func TestAListingMissesNothingWhileEntriesGo(t *testing.T) {
	for _, files := range []int{fewNames / 2, fewNames + 5, 3000} {
		r, head := newRand(t), testkit.Must(newVolume(t, volume.Options{}).Head())
		fs, made, lasting := newFileSystem(head, Options{Follow: true}), 0, map[string]bool{".": true, "..": true}
		add := func() string {
			made++
			testkit.Must(head.Create(volume.RootInode, fmt.Sprint(made), volume.NewFile{}, 1))
			return fmt.Sprint(made)
		}
		for range files {
			lasting[add()] = true
		}
		read := func(offset uint64) (entries []fuse.DirEntry) {
			in, most := fuse.ReadIn{InHeader: fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, Offset: offset}, 1+r.IntN(20)
			if status := fs.readDir(&in, true, func(e fuse.DirEntry) bool {
				entries = append(entries, e)
				return len(entries) < most
			}); !status.Ok() {
				t.Fatal(status)
			}
			return entries
		}
		seen, gone := map[string]bool{}, map[string]bool{}
		for entries := read(0); len(entries) > 0; entries = read(entries[len(entries)-1].Off) {
			for _, e := range entries {
				if seen[e.Name] || gone[e.Name] {
					t.Fatalf("%s is listed twice, or after it has gone", e.Name)
				}
				seen[e.Name] = true
			}
			for _, name := range []string{entries[len(entries)-1].Name, fmt.Sprint(1 + r.IntN(made))} {
				if head.Unlink(volume.RootInode, name, 2) == nil {
					gone[name] = true
				}
			}
			add()
			switch r.IntN(8) {
			case 0:
				fs.sortedDirs.forget(volume.RootInode)
			case 1, 2:
				read(0)
			}
		}
		for name := range lasting {
			if !seen[name] && !gone[name] {
				t.Errorf("of %d names, %s was missed", files, name)
			}
		}
	}
}

func TestNamesWithOneHashGetOffsetsOfTheirOwn(t *testing.T) {
	s, got := sorted{places: []place{{50, "a"}, {50, "b"}, {51, "c"}, {90, "d"}}}, ""
	for offset, more := uint64(0), true; more; {
		more = false
		for p := range s.after(offset) {
			offset, got, more = p.offset, got+p.name, true
			break
		}
	}
	if got != "abcd" {
		t.Errorf("one at a time, the names are %q", got)
	}
}

func TestListedDirectoriesCannotUseUpTheNodesMemory(t *testing.T) {
	head := testkit.Must(newVolume(t, volume.Options{}).Head())
	dirs, large := sortedDirs{byDir: map[volume.Inode]sorted{}}, sorted{places: make([]place, maxPlaces/4)}
	for dir := range volume.Inode(9) {
		dirs.byDir[100+dir], dirs.places = large, dirs.places+len(large.places)
	}
	testkit.Must(dirs.sort(head, volume.RootInode))
	if _, kept := dirs.get(volume.RootInode); !kept || dirs.places != maxPlaces || len(dirs.byDir) != 5 {
		t.Errorf("%d directories have %d places", len(dirs.byDir), dirs.places)
	}
}

// listRest returns what is left of the listing in a slot, which is read a few names at a time.
func (a *app) listRest(slot int) (names []string) {
	for {
		more := strings.Fields(a.must(call{Op: "getdents", Slot: slot, Len: 1024}).Text)
		if len(more) == 0 {
			return names
		}
		names = append(names, more...)
	}
}

func (a *app) list(dir string) []string {
	a.must(call{Op: "open", Slot: 99, Path: dir})
	return a.listRest(99)
}

func TestAnUnchangedDirectoryIsListedWithNoRequest(t *testing.T) {
	p := startPrimary(t, volumeOfSmallFiles(t, 300), Options{})
	p.must(call{Op: "catMany", Path: "f", Len: 100}) // The prefetcher's listings must not be taken for the directory's.
	for _, change := range []call{{Op: "statfs"}, {Op: "put", Path: "new"}, {Op: "unlink", Path: "f7"}} {
		p.must(change)
		want := slices.Sorted(maps.Keys(p.must(call{Op: "stats"}).Stats))[1:]
		if entries := testkit.Must(p.head.ReadDir(volume.RootInode, "", 0)); len(entries) != len(want) {
			t.Fatalf("after %s, %d names of %d are listed", change.Op, len(want), len(entries))
		}
		eventually(t, "a listing needs no request", func() bool {
			var got []string
			requests := requestsDuring(p.Mount, func() { got = p.list(".") })
			slices.Sort(got)
			if !slices.Equal(got, want) {
				t.Fatalf("after %s, the listing is %v", change.Op, got)
			}
			return requests["opendir"]+requests["readdir"]+requests["readdirplus"] == 0
		})
	}
}

// One listing stops at a name, that name is removed, and another listing leaves the kernel a copy that lacks it.
func TestAListingGoesOnWhateverTheKernelKeepsOfAnother(t *testing.T) {
	perPage := int(pageBytes / 32)
	for files := perPage - 3; files <= perPage; files++ {
		p := startPrimary(t, volumeOfSmallFiles(t, files), Options{})
		p.must(call{Op: "open", Path: "."})
		first := strings.Fields(p.must(call{Op: "getdents", Len: 256}).Text)
		p.listRest(0)
		p.must(call{Op: "open", Path: "."}, call{Op: "getdents", Len: 256}, call{Op: "unlink", Path: first[len(first)-1]})
		for range 3 {
			p.list(".")
		}
		if listed := len(first) + len(p.listRest(0)); listed != files {
			t.Errorf("%d names of %d were listed", listed, files)
		}
	}
}

func TestAMovedDirectoryListsItsNewParent(t *testing.T) {
	p := startPrimary(t, newVolume(t, volume.Options{}), Options{})
	p.must(call{Op: "mkdir", Path: "a", Mode: 0o755}, call{Op: "mkdir", Path: "b", Mode: 0o755})
	p.list("a")
	p.must(call{Op: "rename", Path: "a", To: "b/a"}, call{Op: "open", Path: "b/a"})
	got := p.must(call{Op: "getdents", Len: 256}).Stats[".."].Ino
	if want := testkit.Must(p.head.Lookup(volume.RootInode, "b")).Inode; got != uint64(want) {
		t.Errorf("its parent is listed as inode %d, and is %d", got, want)
	}
}
