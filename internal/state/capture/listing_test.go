package capture

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// The kernel may use only a part of each answer, and the app removes what it has read.
func TestAListingMissesNothingWhileEntriesGo(t *testing.T) {
	const files = 2*longStep + 100
	for name, others := range map[string]int{"with room": 0, "crowded": roomyListed} {
		t.Run(name, func(t *testing.T) {
			r, head := newRand(t), testkit.Must(newVolume(t, volume.Options{}).Head())
			want := []string{".", ".."}
			for i := range files {
				want = append(want, fmt.Sprintf("%06d", i))
				testkit.Must(head.Create(volume.RootInode, want[i+2], volume.NewFile{}, 1))
			}
			fs := newFileSystem(head, Options{})
			fs.nodes.listed = others
			in := fuse.ReadIn{InHeader: fuse.InHeader{NodeId: uint64(volume.RootInode)}, Fh: fs.nodes.open(volume.RootInode, false)}
			read := func(offset, most int) (names []string) {
				in.Offset = uint64(offset)
				if status := fs.readDir(&in, func(e fuse.DirEntry) bool {
					names = append(names, e.Name)
					return len(names) < most
				}); !status.Ok() {
					t.Fatal(status)
				}
				return names
			}
			for _, offset := range []int{files, 7, longStep + 1, 0} {
				if got := read(offset, 2); !slices.Equal(got, want[offset:offset+2]) {
					t.Fatalf("a seek to %d finds %v", offset, got)
				}
			}
			var got []string
			for names := read(0, 10); len(names) > 0; names = read(len(got), 1+r.IntN(200)) {
				for _, name := range names[:1+r.IntN(len(names))] {
					if got = append(got, name); len(got) > 2 {
						check(t, head.Unlink(volume.RootInode, name, 2))
					}
				}
				if others > 0 && fs.nodes.listed-others > 2*shortStep {
					t.Fatalf("the handle holds %d entries", fs.nodes.listed-others)
				}
			}
			fs.nodes.release(in.Fh)
			if !slices.Equal(got, want) || fs.nodes.listed != others {
				t.Errorf("%d names of %d were listed, and %d are still counted", len(got), len(want), fs.nodes.listed-others)
			}
		})
	}
}
