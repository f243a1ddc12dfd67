package backup

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/testkit"
)

// Every commit on that disk would wait for what has gathered.
func TestALargeObjectDoesNotGatherInTheKernelsCache(t *testing.T) {
	const objectMiB, mostDirtyMiB = 24, 8
	dir, piece := t.TempDir(), make([]byte, 1<<20)
	testkit.Check(t, Directory(dir).Save(t.Context(), "base", func(w io.Writer) error {
		partial := testkit.Must(os.Open(testkit.Must(filepath.Glob(dir + "/.base*"))[0]))
		defer partial.Close()
		for range objectMiB {
			testkit.Must(w.Write(piece))
			var cached unix.Cachestat_t
			if err := unix.Cachestat(uint(partial.Fd()), new(unix.CachestatRange), &cached, 0); err != nil {
				t.Skip("this kernel does not count a file's dirty pages: ", err)
			}
			if dirtyMiB := int(cached.Dirty) * os.Getpagesize() >> 20; dirtyMiB > mostDirtyMiB {
				t.Fatalf("%d MiB wait for the disk", dirtyMiB)
			}
		}
		return nil
	}))
}
