package member

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/testkit"
)

// Each of a log's files in turn cannot be read as the node starts, and is back by the time of the recovery.
func TestARecoveryGetsAllOfALogWhicheverFileWasUnreadable(t *testing.T) {
	const count = 20
	written := crashdisk.New(1)
	w := testkit.Must(wal.Open(written, "log", wal.Options{SegmentBytes: 16 << 10}))
	for index := range id.Index(count) {
		testkit.Check(t, w.Log("one").Append([]wal.Entry{{Index: index + 1, Term: 1, Data: make([]byte, 2<<10)}}))
		testkit.Check(t, w.Sync())
	}
	testkit.Check(t, w.Close())
	segments := slices.DeleteFunc(written.Files(), func(path string) bool { return !strings.HasSuffix(path, ".wal") })
	slices.Sort(segments)
	for i, bad := range segments {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			d := written.Clone()
			d.SetFault(func(op crashdisk.Op, path string) error {
				if op == crashdisk.Read && path == bad {
					return syscall.EIO
				}
				return nil
			})
			testkit.Check(t, testkit.Must(wal.Open(d, "log", wal.Options{})).Close())
			d.SetFault(nil)
			logs := &Logs{disk: d, dir: "log", clock: func() time.Duration { return 0 }}
			log, _, done, err := logs.furthest("one")
			testkit.Check(t, err)
			if entries, err := log.Entries(1, count+1, 1<<20); len(entries) != count {
				t.Errorf("%d of %d entries can be read, from %d to %d: %v, %v", len(entries), count, log.First(), log.Last(), err, log.Damaged())
			}
			testkit.Check(t, done())
		})
	}
}

// The node's log looks for bad sectors too, so only here does it show that a member's own scrub does.
func TestTheScrubOfALogReportsAReadThatFails(t *testing.T) {
	d := crashdisk.New(1)
	w := testkit.Must(wal.Open(d, "log", wal.Options{}))
	testkit.Check(t, w.Log("one").Append([]wal.Entry{{Index: 1, Term: 1, Data: make([]byte, 2<<10)}}))
	testkit.Check(t, w.Close())
	w = testkit.Must(wal.Open(d, "log", wal.Options{}))
	defer func() { _ = w.Close() }() // its disk has failed
	d.SetFault(func(op crashdisk.Op, _ string) error {
		if op == crashdisk.Read {
			return syscall.EIO
		}
		return nil
	})
	if scrubLog(t.Context(), w.Log("one")) == nil {
		t.Error("the scrub finds nothing wrong")
	}
}
