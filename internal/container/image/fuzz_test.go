package image

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/klauspost/compress/zstd"

	"github.com/driftwell/driftwell/internal/testkit"
)

// sections makes a pack of arbitrary content.
func sections(t testing.TB, contents ...[]byte) []byte {
	var out bytes.Buffer
	compressed, err := zstd.NewWriter(&out)
	check(t, err)
	for _, content := range contents {
		_, err := writeSection(t.Context(), compressed, bytes.NewReader(content))
		check(t, err)
	}
	check(t, compressed.Close())
	return out.Bytes()
}

var fuzzLimits = Limits{MaxBytes: 1 << 20, MaxFiles: 100, strict: true}

// fuzzCost holds for any image within fuzzLimits. Most of the memory is for parsing a configuration.
var fuzzCost = testkit.Cost{CPU: 5 * time.Second, AllocatedBytes: 256 << 20}

func unpackInto(root string) layerTaker {
	tree := &unpacker{root: root, left: fuzzLimits}
	return func(_ string, layer io.Reader, want v1.Hash) error { return tree.addLayer(layer, want) }
}

func FuzzPack(f *testing.F) {
	digest, pack := packOf(f, imageOf(f, v1.Config{}, tarOf(f, file("app", "hello"))))
	f.Add(pack)
	f.Add(sections(f, make([]byte, 64<<20)))
	f.Fuzz(func(t *testing.T, pack []byte) {
		root := t.TempDir()
		fuzzCost.Bound(t, func() {
			if _, err := readPack(bytes.NewReader(pack), digest, fuzzLimits, unpackInto(root)); err == nil {
				wantFiles(t, root, map[string]string{"app": "hello"})
			}
		})
	})
}

// FuzzLayer mutates names rather than bytes, which would rarely get past a tar header's checksum.
func FuzzLayer(f *testing.F) {
	f.Add("out", "..", "out/secret", "out/secret")
	f.Add("l", strings.Repeat("a/", 1000)+strings.Repeat("../", 690)+"/l", strings.Repeat("l/", 200)+"f", "l/f")
	f.Add("a/b", "../../secret", "a/b", "a/b")
	f.Add("out", "..", "out/.wh.secret", "out")
	f.Fuzz(func(t *testing.T, link, target, name, linked string) {
		outside := t.TempDir()
		root := filepath.Join(outside, "root")
		check(t, os.Mkdir(root, 0o755))
		check(t, os.WriteFile(filepath.Join(outside, "secret"), []byte("secret"), 0o600))
		tree := &unpacker{root: root, left: fuzzLimits}
		tree.beginLayer()
		testkit.Cost{CPU: time.Second, AllocatedBytes: 8<<20 + 4*len(link+target+name+linked)}.Bound(t, func() {
			for _, e := range []entry{symlink(link, target), file(name, "owned"), hardlink("twin", linked)} {
				_ = tree.add(&e.Header, bytes.NewReader([]byte(e.content))) // refusing is fine
			}
		})
		if files(t, root)["twin"] == "secret" {
			t.Error("a hard link reached the outside")
		}
		check(t, os.RemoveAll(root))
		wantFiles(t, outside, map[string]string{"secret": "secret"})
	})
}

// FuzzImage sends each image under its true digest, as a tenant would.
func FuzzImage(f *testing.F) {
	const layers = `"rootfs": {"diff_ids": ["sha256:0000000000000000000000000000000000000000000000000000000000000000"]}`
	f.Add([]byte("{"+layers+"}"), tarOf(f, dir("a"), symlink("l", "a"), file("l/b", "hello"), file("a/"+opaqueWhiteout, "")))
	f.Add([]byte(`{"driftwell.images": {"": "sha256:0", "db": "sha256:1"}}`), []byte("{}"))
	f.Add([]byte(`{"history": [`+strings.Repeat("{},", 300_000)+"{}]}"), []byte{})
	f.Fuzz(func(t *testing.T, config, layer []byte) {
		pack, takeLayer := sections(t, config, layer), unpackInto(t.TempDir())
		fuzzCost.Bound(t, func() {
			// A layer is unpacked before its hash is known, and refusing it is fine.
			_, _ = readPack(bytes.NewReader(pack), fmt.Sprintf("sha256:%x", sha256.Sum256(config)), fuzzLimits, takeLayer)
		})
	})
}
