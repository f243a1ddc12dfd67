package image

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestNoFileIsRemovedWhileAContainerHoldsItsImage(t *testing.T) {
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "hello"), file("unused", "sound"))))
	for name, damaged := range map[string][]string{
		"repaired": {"root/unused"}, "fetched again": {"root/unused", packName},
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, t.TempDir(), Limits{})
			check(t, store.Put(digest, bytes.NewReader(pack)))
			img := testkit.Must(store.Get(digest))
			current, release, err := img.Hold()
			check(t, err)
			mounted := testkit.Must(os.OpenRoot(img.Root)) // Like a mount, it follows the directory.
			defer mounted.Close()
			stillRuns := func(after string) {
				t.Helper()
				if _, err := mounted.Stat("app"); err != nil {
					t.Fatalf("after %s: %v", after, err)
				}
			}

			check(t, store.Prune(func(string) bool { return false }))
			stillRuns("a prune")
			for _, path := range damaged {
				check(t, os.WriteFile(filepath.Join(filepath.Dir(img.Root), path), []byte("wrong"), 0o644))
			}
			if !store.Doubt(digest) || store.Has(digest) != (current.Err() != nil) {
				t.Fatal("the holder must be told to start again just when there are sound files")
			}
			stillRuns("a check")
			check(t, store.Put(digest, bytes.NewReader(pack)))
			stillRuns("a fetch")
			if current.Err() == nil {
				t.Error("the holder was not told to start again")
			}

			release()
			testkit.Polling{Every: time.Millisecond, For: time.Minute}.Await(t, "the old files are removed", func() bool {
				return len(testkit.Must(os.ReadDir(filepath.Join(store.dir, stagingName)))) == 0
			})
			wantFiles(t, img.Root, map[string]string{"app": "hello", "unused": "sound"})
		})
	}
}
