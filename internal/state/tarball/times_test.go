package tarball

import (
	"archive/tar"
	"bytes"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

func TestATimeThatAVolumeCannotHoldIsClampedAndDoesNotWrap(t *testing.T) {
	t.Parallel()
	inYear := func(year int) time.Time { return time.Date(year, time.June, 1, 0, 0, 0, 0, time.UTC) }
	yearOfRoot := func(stream *bytes.Buffer) int { return must(tar.NewReader(stream).Next()).ModTime.UTC().Year() }
	for year, want := range map[int]int{1601: 1677, 1950: 1950, 2300: 2262} {
		var packed, exported bytes.Buffer
		w, view := tar.NewWriter(&packed), newView(volume.Options{})
		check(w.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: "./", Mode: 0o755, ModTime: inYear(year), Format: tar.FormatPAX}), w.Close())
		check(Import(t.Context(), view, &packed, Options{Now: 1}))
		check(Export(t.Context(), view, volume.RootInode, &exported))
		if got := yearOfRoot(&exported); got != want {
			t.Errorf("a time in %d is imported as one in %d", year, got)
		}
	}

	dir, late := t.TempDir(), must(unix.TimeToTimespec(inYear(2300)))
	check(unix.UtimesNano(dir, []unix.Timespec{late, late}))
	var packed bytes.Buffer
	check(PackDir(t.Context(), dir, &packed))
	if got := yearOfRoot(&packed); got < 2038 { // where some filesystems stop
		t.Errorf("a time in 2300 is packed as one in %d", got)
	}
}
