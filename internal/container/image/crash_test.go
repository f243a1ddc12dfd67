package image

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/devcluster/loopdisk"
)

// tripwire is an empty reader that acts when it is reached.
type tripwire func()

func (t tripwire) Read([]byte) (int, error) {
	t()
	return 0, io.EOF
}

func TestAnImageIsWholeOrAbsentAfterAPowerLoss(t *testing.T) {
	want := map[string]string{}
	var entries []entry
	for i := range 300 {
		content := make([]byte, 4096)
		_, _ = rand.Read(content)
		name := fmt.Sprintf("dir%d/file%d", i%7, i)
		want[name], entries = string(content), append(entries, file(name, string(content)))
	}
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, entries...)))
	disk := loopdisk.Disk(t.TempDir())
	t.Cleanup(func() { check(t, disk.Unmount()) })
	check(t, disk.Format(64<<20))
	dir := filepath.Join(disk.Root(), "images")
	reboot := func() *Store {
		check(t, disk.Remount())
		return openStore(t, dir, Limits{})
	}

	for _, at := range []int{0, len(pack) / 2, len(pack)} {
		cut := tripwire(func() {
			root, err := os.Open(disk.Root())
			check(t, err)
			check(t, unix.Syncfs(int(root.Fd()))) // the worst case: all the unfinished work is on disk
			check(t, root.Close())
			check(t, disk.CutPower())
		})
		if reboot().Put(digest, io.MultiReader(bytes.NewReader(pack[:at]), cut, bytes.NewReader(pack[at:]))) == nil {
			t.Errorf("Put succeeded though the power failed at byte %d", at)
		}
		if store := reboot(); store.Has(digest) || len(files(t, dir)) > 0 {
			t.Errorf("something is left after the power failed at byte %d", at)
		}
	}

	check(t, reboot().Put(digest, bytes.NewReader(pack)))
	check(t, disk.CutPower())
	img, err := reboot().Get(digest)
	check(t, err)
	wantFiles(t, img.Root, want)
}
