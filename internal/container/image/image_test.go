package image

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"io/fs"
	"log"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/driftwell/driftwell/internal/testkit"
)

var check = testkit.Check

type entry struct {
	tar.Header
	content string
}

func file(name, content string) entry {
	return entry{tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o644, Size: int64(len(content))}, content}
}

func dir(name string) entry {
	return entry{Header: tar.Header{Typeflag: tar.TypeDir, Name: name, Mode: 0o755}}
}

func symlink(name, target string) entry {
	return entry{Header: tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: target}}
}

func hardlink(name, target string) entry {
	return entry{Header: tar.Header{Typeflag: tar.TypeLink, Name: name, Linkname: target}}
}

func tarOf(t testing.TB, entries ...entry) []byte {
	var out bytes.Buffer
	archive := tar.NewWriter(&out)
	for _, e := range entries {
		check(t, archive.WriteHeader(&e.Header))
		_, err := io.WriteString(archive, e.content)
		check(t, err)
	}
	check(t, archive.Close())
	return out.Bytes()
}

func imageOf(t testing.TB, config v1.Config, layers ...[]byte) v1.Image {
	img, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "linux", Architecture: runtime.GOARCH, Config: config})
	check(t, err)
	for _, content := range layers {
		layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil })
		check(t, err)
		img, err = mutate.AppendLayers(img, layer)
		check(t, err)
	}
	return img
}

func packOf(t testing.TB, img v1.Image) (digest string, pack []byte) {
	var out bytes.Buffer
	digest, err := writePack(t.Context(), map[string]v1.Image{appName: img}, &out)
	check(t, err)
	return digest, out.Bytes()
}

func openStore(t testing.TB, dir string, limits Limits) *Store {
	store, err := OpenStore(dir, limits)
	check(t, err)
	return store
}

func unpacked(t testing.TB, limits Limits, img v1.Image) (*Image, error) {
	store := openStore(t, t.TempDir(), limits)
	digest, pack := packOf(t, img)
	if err := store.Put(digest, bytes.NewReader(pack)); err != nil {
		if store.Has(digest) {
			t.Error("a refused image is in the store")
		}
		return nil, err
	}
	return store.Get(digest)
}

// files maps each regular file under root to its content.
func files(t testing.TB, root string) map[string]string {
	found := map[string]string{}
	check(t, filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		found[path[len(root)+1:]] = string(content)
		return err
	}))
	return found
}

func wantFiles(t testing.TB, root string, want map[string]string) {
	t.Helper()
	if got := files(t, root); !reflect.DeepEqual(got, want) {
		t.Errorf("%s holds %v, want %v", root, got, want)
	}
}

func writeTemp(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "image")
	check(t, os.WriteFile(path, content, 0o600))
	return path
}

func TestEverySourceGivesTheSameImage(t *testing.T) {
	layer := tarOf(t, file("app", "hello"))
	img := imageOf(t, v1.Config{Cmd: []string{"/app"}}, layer)
	id, err := img.ConfigName()
	check(t, err)
	config, err := img.RawConfigFile()
	check(t, err)

	oldSave := tarOf(t, file("aa/layer.tar", string(layer)), symlink("bb/layer.tar", "../aa/layer.tar"), file("c.json", string(config)),
		file("manifest.json", `[{"Config":"c.json","RepoTags":["app:1"],"Layers":["bb/layer.tar"]}]`))
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, err = zipper.Write(oldSave)
	check(t, errors.Join(err, zipper.Close()))

	platforms := mutate.AppendManifests(empty.Index,
		mutate.IndexAddendum{Add: imageOf(t, v1.Config{}), Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "unknown", Architecture: "unknown"}}},
		mutate.IndexAddendum{Add: img, Descriptor: v1.Descriptor{Platform: &here}})
	layoutDir := t.TempDir()
	_, err = layout.Write(layoutDir, mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: platforms}))
	check(t, err)
	var oci []entry
	for path, content := range files(t, layoutDir) {
		oci = append(oci, file(path, content))
	}
	manifest, err := img.Manifest()
	check(t, err)
	newSave := append(oci, file("manifest.json",
		`[{"Config":"blobs/sha256/`+id.Hex+`","Layers":["blobs/sha256/`+manifest.Layers[0].Digest.Hex+`"]}]`))
	entryFor := `{"Config":"blobs/sha256/` + id.Hex + `","Layers":["blobs/sha256/` + manifest.Layers[0].Digest.Hex + `"]}`
	twoCPUs := append(slices.Clone(oci), file("manifest.json", `[{"Config":"other.json"},`+entryFor+`]`))

	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	tag, err := name.NewTag(server.Listener.Addr().String() + "/app:1")
	check(t, err)
	check(t, remote.WriteIndex(tag, platforms))

	for source, ref := range map[string]string{
		"old docker save": writeTemp(t, oldSave),
		"new docker save": writeTemp(t, tarOf(t, newSave...)),
		"two CPUs":        writeTemp(t, tarOf(t, twoCPUs...)),
		"gzipped":         writeTemp(t, zipped.Bytes()),
		"OCI archive":     writeTemp(t, tarOf(t, oci...)),
		"OCI layout":      layoutDir,
		"registry":        tag.String(),
	} {
		t.Run(source, func(t *testing.T) {
			var pack bytes.Buffer
			digest, err := Pack(t.Context(), ref, nil, &pack)
			check(t, err)
			if digest != id.String() {
				t.Errorf("the digest is %s, want %s", digest, id)
			}
			store := openStore(t, t.TempDir(), Limits{})
			check(t, store.Put(digest, &pack))
			got, err := store.Get(digest)
			check(t, err)
			wantFiles(t, got.Root, map[string]string{"app": "hello"})
		})
	}
}

func TestAnArchiveMayMixPlainAndCompressedLayers(t *testing.T) {
	layers := [][]byte{tarOf(t, file("a", "1")), tarOf(t, file("b", "2"))}
	img := imageOf(t, v1.Config{Cmd: []string{"/a"}}, layers...)
	_, want := packOf(t, img)
	for compressed := range layers {
		stored := slices.Clone(layers)
		stored[compressed] = testkit.Must(io.ReadAll(testkit.Must(testkit.Must(img.Layers())[compressed].Compressed())))
		saved := tarOf(t, file("0.tar", string(stored[0])), file("1.tar", string(stored[1])),
			file("c.json", string(testkit.Must(img.RawConfigFile()))),
			file("manifest.json", `[{"Config":"c.json","Layers":["0.tar","1.tar"]}]`))
		var pack bytes.Buffer
		if _, err := Pack(t.Context(), writeTemp(t, saved), nil, &pack); err != nil || !bytes.Equal(pack.Bytes(), want) {
			t.Errorf("with layer %d compressed, the pack is not the image's: %v", compressed, err)
		}
	}
}

func TestBadSourcesAreRefused(t *testing.T) {
	if _, err := Pack(t.Context(), "missing.tar", nil, io.Discard); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing archive gave %v", err)
	}
	for _, ref := range []string{writeTemp(t, []byte("not an archive")), t.TempDir()} {
		if _, err := Pack(t.Context(), ref, nil, io.Discard); err == nil {
			t.Errorf("%s was packed", ref)
		}
	}
}

func TestLayersAndWhiteouts(t *testing.T) {
	owned := file("bin/tool", "tool")
	owned.Uid, owned.Gid, owned.Mode = 7, 8, 0o4750
	img, err := unpacked(t, Limits{}, imageOf(t, v1.Config{User: "app"},
		tarOf(t, file("gone", "1"), file("gonedir/a", "1"), file("opaque/old", "1"), file("opaque/sub/old", "1"), file("wasdir/a", "1"),
			file("replaced", "1"), hardlink("twin", "replaced"), dir("run"), symlink("var/run", "/run"), owned,
			file("etc/passwd", "app:x:7:8::/home/app:\n"), file("etc/group", "extra:x:9:app\n")),
		tarOf(t, file(".wh.gone", ""), file(".wh.gonedir", ""), file("opaque/sub/new", "2"), file("opaque/.wh..wh..opq", ""),
			file("wasdir", "2"), file("replaced", "2"), file("var/run/pid", "2"), file(".wh.etc", ""),
			file("etc/passwd", "app:x:7:8::/srv:\n"))))
	check(t, err)
	wantFiles(t, img.Root, map[string]string{
		"opaque/sub/new": "2", "wasdir": "2", "replaced": "2", "twin": "1", "run/pid": "2", "bin/tool": "tool",
		"etc/passwd": "app:x:7:8::/srv:\n",
	})
	info, err := os.Stat(filepath.Join(img.Root, "bin/tool"))
	check(t, err)
	if stat := info.Sys().(*syscall.Stat_t); stat.Uid != 7 || stat.Gid != 8 || stat.Mode&0o7777 != 0o4750 {
		t.Errorf("owner %d:%d, mode %o", stat.Uid, stat.Gid, stat.Mode)
	}
	if user := img.User; user.UID != 7 || user.GID != 8 || user.Home != "/srv" {
		t.Errorf("the user is %+v", user)
	}
}

func TestNothingEscapesTheRoot(t *testing.T) {
	outside := t.TempDir()
	secret := filepath.Join(outside, "secret")
	check(t, os.WriteFile(secret, []byte("secret"), 0o600))
	up := strings.Repeat("../", 20)
	for attack, entries := range map[string][]entry{
		"dots":                    {file(up+secret, "owned")},
		"absolute name":           {file(secret, "owned")},
		"through a link":          {symlink("out", outside), file("out/secret", "owned")},
		"through a relative link": {symlink("out", up+outside), file("out/secret", "owned")},
		"onto a link":             {symlink("out", secret), file("out", "owned")},
		"directory onto a link":   {symlink("out", secret), dir("out")},
		"hard link":               {hardlink("in", secret)},
		"hard link with dots":     {hardlink("in", up+secret)},
		"hard link through link":  {symlink("out", outside), hardlink("in", "out/secret")},
		"hard link to a link":     {symlink("out", secret), hardlink("in", "out")},
		"whiteout through a link": {symlink("out", outside), file("out/.wh.secret", ""), file("out/.wh..wh..opq", "")},
		"whiteout of the parent":  {file(".wh...", "")},
		"root as a link":          {symlink(".", outside), file("secret", "owned")},
		"link loop":               {symlink("a", "b"), symlink("b", "a"), file("a/x", "")},
		"passwd as a pipe":        {{Header: tar.Header{Typeflag: tar.TypeFifo, Name: "etc/passwd"}}},
	} {
		t.Run(attack, func(t *testing.T) {
			if img, err := unpacked(t, Limits{}, imageOf(t, v1.Config{}, tarOf(t, entries...))); err == nil {
				for path, content := range files(t, img.Root) {
					if content == "secret" {
						t.Errorf("%s shows the outside", path)
					}
				}
			}
			wantFiles(t, outside, map[string]string{"secret": "secret"})
			if info, err := os.Stat(secret); err != nil || info.Mode() != 0o600 {
				t.Errorf("the outside file is now %v, %v", info, err)
			}
		})
	}
}

func TestUnpackingIsBounded(t *testing.T) {
	for kind, layer := range map[string][]byte{
		"bytes":   tarOf(t, file("zeros", string(make([]byte, 2<<20)))),
		"padding": append(tarOf(t), make([]byte, 2<<20)...),
		"parents": tarOf(t, file(strings.Repeat("d/", 20)+"f", "")),
	} {
		_, err := unpacked(t, Limits{MaxBytes: 1 << 20, MaxFiles: 10}, imageOf(t, v1.Config{}, layer))
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("too many %s gave %v", kind, err)
		}
	}
}

func TestPutChecksWhatItIsGiven(t *testing.T) {
	img := imageOf(t, v1.Config{}, tarOf(t, file("app", "honest")))
	digest, pack := packOf(t, img)
	_, other := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "forged"))))
	config, err := img.RawConfigFile()
	check(t, err)
	store, stocked := openStore(t, t.TempDir(), Limits{}), openStore(t, t.TempDir(), Limits{})
	check(t, errors.Join(stocked.Put(digest, bytes.NewReader(pack)), stocked.Put(digest, bytes.NewReader(pack))))
	for kind, bad := range map[string][]byte{
		"nothing":         nil,
		"another image":   other,
		"a swapped layer": sections(t, config, tarOf(t, file("app", "forged"))),
		"a missing layer": sections(t, config),
		"a short pack":    pack[:len(pack)-1],
		"a long pack":     append(bytes.Clone(pack), pack...),
	} {
		if err := store.Put(digest, bytes.NewReader(bad)); err == nil || store.Has(digest) {
			t.Errorf("%s was accepted", kind)
		}
		if stocked.Put(digest, bytes.NewReader(bad)) == nil {
			t.Errorf("%s passed for an image that another had sent", kind)
		}
	}
	if _, err := store.Get("sha256:../.."); !errors.Is(err, ErrInvalid) {
		t.Errorf("a path as digest gave %v", err)
	}
}

func TestDamageIsRepairedOrDropped(t *testing.T) {
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "hello"))))
	for damaged, survives := range map[string]bool{"root/app": true, "root/extra": true, configName: true, sumName: true, packName: false} {
		t.Run(damaged, func(t *testing.T) {
			dir := t.TempDir()
			check(t, openStore(t, dir, Limits{}).Put(digest, bytes.NewReader(pack)))
			check(t, os.WriteFile(filepath.Join(dir, strings.TrimPrefix(digest, "sha256:"), damaged), []byte("jello"), 0o644))
			store := openStore(t, dir, Limits{})
			if _, err := store.Get(digest); survives != (err == nil) || survives == errors.Is(err, ErrNotFound) {
				t.Fatalf("Get gave %v", err)
			}
			check(t, store.Put(digest, bytes.NewReader(pack)))
			img, err := store.Get(digest)
			check(t, err)
			wantFiles(t, img.Root, map[string]string{"app": "hello"})
		})
	}
}

func TestImagesPassBetweenStoresAndArePruned(t *testing.T) {
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "hello"))))
	from, to := openStore(t, t.TempDir(), Limits{}), openStore(t, t.TempDir(), Limits{})
	check(t, from.Put(digest, bytes.NewReader(pack)))
	var senders sync.WaitGroup
	for range 3 {
		sent, err := from.Open(digest)
		check(t, err)
		senders.Go(func() {
			if err := errors.Join(to.Put(digest, sent), sent.Close()); err != nil {
				t.Error(err)
			}
		})
	}
	senders.Wait()
	check(t, to.Prune(func(d string) bool { return d == digest }))
	check(t, from.Prune(func(string) bool { return false }))
	if !to.Has(digest) || from.Has(digest) {
		t.Errorf("kept: %t; pruned: %t", to.Has(digest), !from.Has(digest))
	}
}

func TestATenantsImageLeavesItsHeadroomWhetherItIsSentOrFetched(t *testing.T) {
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "honest"))))
	store, terms := openStore(t, t.TempDir(), Limits{}), within(1<<30)
	terms.HeadroomBytes = 1 << 60
	for _, err := range []error{store.PutWithin(digest, bytes.NewReader(pack), terms), store.PutLeaving(digest, bytes.NewReader(pack), 1<<60)} {
		if err == nil || !strings.Contains(err.Error(), "no room") || store.TakesSpace(digest) {
			t.Errorf("it gave %v", err)
		}
	}
	check(t, store.PutLeaving(digest, bytes.NewReader(pack), 0))
	if !store.TakesSpace(digest) {
		t.Error("a stored image takes no space")
	}
}

func TestAnImageLeavesTheDisksReserveAlone(t *testing.T) {
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "honest"))))
	store := openStore(t, t.TempDir(), Limits{ReserveBytes: 1 << 60})
	if err := store.Put(digest, bytes.NewReader(pack)); err == nil || !strings.Contains(err.Error(), "no room") || store.Has(digest) {
		t.Errorf("it gave %v", err)
	}
}

func TestAnImageWhosePackIsDamagedRunsAndIsMendedInPlace(t *testing.T) {
	digest, pack := packOf(t, imageOf(t, v1.Config{}, tarOf(t, file("app", "hello"))))
	store := openStore(t, t.TempDir(), Limits{})
	check(t, store.Put(digest, bytes.NewReader(pack)))
	running, err := store.Get(digest)
	check(t, err)
	before, err := os.Stat(running.Root)
	check(t, err)
	check(t, os.WriteFile(filepath.Join(filepath.Dir(running.Root), packName), []byte("rot"), 0o644))
	store.Doubt(digest)
	if _, err := store.Open(digest); !errors.Is(err, ErrNotFound) || store.Unpacked(digest) == nil {
		t.Fatalf("opening the pack gave %v, and what is unpacked is %v", err, store.Unpacked(digest))
	}
	check(t, store.Put(digest, bytes.NewReader(pack)))
	if after, err := os.Stat(running.Root); err != nil || !os.SameFile(before, after) || !store.Has(digest) || store.Doubt(digest) {
		t.Errorf("the image was not mended beneath its containers (%v)", err)
	}
}

func TestOnlyAMachineThatWouldRunAnImageMindsItsPlatform(t *testing.T) {
	foreign := &v1.ConfigFile{OS: "linux", Architecture: "mips"}
	digest, pack := packOf(t, testkit.Must(mutate.ConfigFile(empty.Image, foreign)))
	check(t, CheckForeignPack(bytes.NewReader(pack), digest))
	if CheckPack(bytes.NewReader(pack), digest) == nil {
		t.Error("a node passed an image that it cannot run")
	}
	if CheckForeignPack(bytes.NewReader(pack[:len(pack)/2]), digest) == nil {
		t.Error("half of a pack passed")
	}
}

func TestAnImageKeepsItsExtendedAttributes(t *testing.T) {
	photo := file("photo", "abc")
	photo.PAXRecords = map[string]string{"SCHILY.xattr.user.owner": "ada"}
	img, err := unpacked(t, Limits{}, imageOf(t, v1.Config{Cmd: []string{"/app"}}, tarOf(t, photo)))
	check(t, err)
	if _, err := syscall.Getxattr(filepath.Join(img.Root, "photo"), "user.owner", nil); err != nil {
		t.Errorf("the attribute is lost: %v", err)
	}
}
