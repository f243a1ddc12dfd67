package image

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/driftwell/driftwell/internal/testkit"
)

var threeBlocks = strings.Repeat("0123456789", blockBytes/4)

// reopened returns a store that has read its image's sums from the disk, and not from the unpacking.
func reopened(t *testing.T) (store *Store, digest string, img *Image) {
	layer := tarOf(t, dir("srv"), file("srv/large", threeBlocks), file("srv/empty", ""), symlink("srv/link", "large"))
	digest, pack := packOf(t, imageOf(t, v1.Config{}, layer))
	at := t.TempDir()
	check(t, openStore(t, at, Limits{}).Put(digest, bytes.NewReader(pack)))
	store = openStore(t, at, Limits{})
	return store, digest, testkit.Must(store.Get(digest))
}

func flipLastByte(path string) error {
	data := testkit.Must(os.ReadFile(path))
	data[len(data)-1] ^= 1
	return os.WriteFile(path, data, 0)
}

func TestACheckedReadGivesOnlySoundBlocksAndLeadsToARepair(t *testing.T) {
	store, digest, img := reopened(t)
	read := func(img *Image) ([]byte, error) {
		content := bytes.NewReader(testkit.Must(os.ReadFile(img.Root + "/srv/large")))
		return io.ReadAll(io.NewSectionReader(img.Checked("/srv/large", content), 0, content.Size()))
	}
	check(t, flipLastByte(img.Root+"/srv/large"))
	if got, err := read(img); !errors.Is(err, ErrDamaged) || string(got) != threeBlocks[:2*blockBytes] {
		t.Errorf("got %d bytes and %v", len(got), err)
	}
	if got, err := read(testkit.Must(store.Get(digest))); err != nil || string(got) != threeBlocks {
		t.Errorf("after the repair, got %d bytes and %v", len(got), err)
	}
}

func TestACopyMustHaveAllOfItsFile(t *testing.T) {
	_, _, img := reopened(t)
	checkCopy := func(name, content string) error {
		return img.CheckCopy(name, io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))))
	}
	check(t, errors.Join(checkCopy("/srv/large", threeBlocks), checkCopy("/srv/link", "large")))
	check(t, checkCopy("/not/in/the/image", "x"))
	for _, wrong := range []string{threeBlocks[:blockBytes], threeBlocks + "0", "1" + threeBlocks[1:]} {
		if err := checkCopy("/srv/large", wrong); !errors.Is(err, ErrDamaged) {
			t.Errorf("a wrong copy of %d bytes got %v", len(wrong), err)
		}
	}
}

func TestTheScrubFindsAnyDamageAndTheFormsShowTheirs(t *testing.T) {
	for name, damage := range map[string]func(srv string) error{
		"content": func(srv string) error { return flipLastByte(srv + "/large") },
		"size":    func(srv string) error { return os.Truncate(srv+"/large", 0) },
		"mode":    func(srv string) error { return os.Chmod(srv+"/large", 0o4777) },
		"loss":    func(srv string) error { return os.Remove(srv + "/empty") },
		"target": func(srv string) error {
			return errors.Join(os.Remove(srv+"/link"), os.Symlink("larga", srv+"/link"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, digest, img := reopened(t)
			check(t, img.CheckForms("/"))
			if store.Scrub(t.Context(), digest, nil) {
				t.Fatal("a sound image counts as damaged")
			}
			check(t, damage(filepath.Join(img.Root, "srv")))
			if !store.Scrub(t.Context(), digest, nil) {
				t.Error("the scrub found nothing")
			}
			if err := img.CheckForms("/srv"); errors.Is(err, ErrDamaged) == (name == "content") {
				t.Errorf("its forms give %v", err)
			}
			if testkit.Must(store.Get(digest)) == img || store.Scrub(t.Context(), digest, nil) {
				t.Error("it was not repaired")
			}
		})
	}
}
