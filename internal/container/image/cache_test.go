package image

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/tarball"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestTheNodeNeverCachesAnImageAgainOnceItHasDroppedIt(t *testing.T) {
	store := openStore(t, t.TempDir(), Limits{})
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("big", strings.Repeat("uneven!", 100_001)), file("empty", ""), file("small", "x"))))
	check(t, store.Put(digest, bytes.NewReader(pack)))
	img := testkit.Must(store.Get(digest))
	big := testkit.Must(os.Open(filepath.Join(img.Root, "big")))
	defer func() { _ = big.Close() }()
	exported := func() []byte {
		direct, done := img.Reading()
		defer done()
		stream, stop := tarball.Packed(t.Context(), img.Root, direct)
		defer stop()
		return testkit.Must(io.ReadAll(stream))
	}
	before := exported()
	check(t, img.Uncache())
	if store.Doubt(digest) || !bytes.Equal(exported(), before) {
		t.Error("it reads differently past the cache")
	}
	var stat unix.Cachestat_t
	check(t, unix.Cachestat(uint(big.Fd()), &unix.CachestatRange{}, &stat, 0))
	if stat.Cache > 0 {
		t.Errorf("%d pages are cached", stat.Cache)
	}
	check(t, os.WriteFile(filepath.Join(img.Root, "small"), []byte("y"), 0o644))
	if !store.Doubt(digest) {
		t.Error("damage went unnoticed")
	}
}
