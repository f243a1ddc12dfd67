package image

import (
	"bytes"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

func TestAnImageThatADeployFindsDuringAPruneIsKept(t *testing.T) {
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "hello"))))
	store := openStore(t, t.TempDir(), Limits{})
	check(t, store.Put(digest, bytes.NewReader(pack)))
	held := false
	check(t, store.Prune(func(string) bool {
		if held {
			return true
		}
		held = store.Has(digest) // just after the answer was worked out
		return false
	}))
	if !store.Has(digest) {
		t.Errorf("the image is gone; the deploy had found it: %t", held)
	}
}
