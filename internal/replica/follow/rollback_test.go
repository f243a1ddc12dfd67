package follow

import (
	"bytes"
	"testing"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/patch"
	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAPrimaryRemovedInTheMiddleOfACutNeedsNoLog(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		v, err := volume.Create(crashdisk.New(1), "v", volume.Options{})
		testkit.Check(t, err)
		testkit.Check(t, Found(v, driver.FoundingMark()))
		follower, err := New(v)
		testkit.Check(t, err)
		follower.Lead()
		head, err := v.Head()
		testkit.Check(t, err)
		file, err := head.Create(volume.RootInode, "large", volume.NewFile{}, 1)
		testkit.Check(t, err)
		_, err = head.WriteAt(file.Inode, bytes.Repeat([]byte{1}, 2<<20), 0, 1)
		testkit.Check(t, err)
		cut, err := head.Seal()
		testkit.Check(t, err)
		testkit.Check(t, patch.NewEncoder(v, patch.Options{}).Encode(cut, func(part []byte, last bool) (err error) {
			if !last {
				_, err = follower.Apply(1, entry.Entry{Kind: entry.Part, Payload: part}.Encode(), nil)
			}
			return err
		}))

		logs, err := wal.Open(crashdisk.New(1), "log", wal.Options{})
		testkit.Check(t, err)
		if err := follower.RollBack(logs.Log("empty"), 2, func() bool { return hasCopy }); (err != nil) != hasCopy {
			t.Errorf("with the group believing in a copy (%t), RollBack returned %v", hasCopy, err)
		}
	}
}
