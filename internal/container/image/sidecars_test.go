package image

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

func packWithSidecar(t *testing.T, content string) (digest string, pack []byte) {
	var out bytes.Buffer
	digest, err := writePack(t.Context(), map[string]v1.Image{
		appName: imageOf(t, v1.Config{}, tarOf(t, file("app", "shop"))),
		"db":    imageOf(t, v1.Config{User: "70"}, tarOf(t, file("db", content), symlink("up", "../../../root"), file("up/planted", ""))),
	}, &out)
	check(t, err)
	return digest, out.Bytes()
}

func TestSidecarsImagesTravelAndAreRepairedWithTheApps(t *testing.T) {
	digest, pack := packWithSidecar(t, "one")
	first, second := openStore(t, t.TempDir(), Limits{}), openStore(t, t.TempDir(), Limits{})
	check(t, first.Put(digest, bytes.NewReader(pack)))
	sent, err := first.Open(digest)
	check(t, err)
	check(t, errors.Join(second.Put(digest, sent), sent.Close()))
	img, err := second.Get(digest)
	check(t, err)
	check(t, os.WriteFile(filepath.Join(img.Sidecars["db"].Root, "db"), []byte("bad"), 0o644))
	second.Doubt(digest)
	img, err = second.Get(digest)
	check(t, err)
	wantFiles(t, img.Root, map[string]string{"app": "shop"})
	if db := img.Sidecars["db"]; files(t, db.Root)["db"] != "one" || db.User.UID != 70 {
		t.Errorf("the sidecar's image is %+v, with %v", db, files(t, db.Root))
	}
}

func TestOneDigestAndOneLimitCoverSidecars(t *testing.T) {
	digest, pack := packWithSidecar(t, "one")
	_, other := packWithSidecar(t, "two")
	if err := openStore(t, t.TempDir(), Limits{}).Put(digest, bytes.NewReader(other)); !errors.Is(err, ErrInvalid) {
		t.Errorf("another sidecar under the same digest: %v", err)
	}
	for files, fits := range map[int64]bool{4: false, 5: true} {
		if err := openStore(t, t.TempDir(), Limits{MaxFiles: files}).Put(digest, bytes.NewReader(pack)); (err == nil) != fits {
			t.Errorf("with room for %d files: %v", files, err)
		}
	}
}

func TestASidecarsNameCannotBeAPath(t *testing.T) {
	config := []byte("{}")
	list := fmt.Appendf(nil, `{"driftwell.images": {"": "sha256:%x", "../../x": "sha256:%[1]x"}}`, sha256.Sum256(config))
	err := openStore(t, t.TempDir(), Limits{}).Put(fmt.Sprintf("sha256:%x", sha256.Sum256(list)), bytes.NewReader(sections(t, list, config, config)))
	if err == nil || !strings.Contains(err.Error(), "not a sidecar's name") {
		t.Errorf("got %v", err)
	}
}
