package tarball

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// streamWithWhiteouts has two names of one whiteout, as an overlay makes them.
func streamWithWhiteouts(t *testing.T) []byte {
	view := newView(volume.Options{})
	layers := must(view.Create(volume.RootInode, "layers", volume.NewFile{Mode: syscall.S_IFDIR | 0o755}, 1)).Inode
	upper := must(view.Create(layers, "upper", volume.NewFile{Mode: syscall.S_IFDIR | 0o755}, 1)).Inode
	whiteout := must(view.Create(upper, "gone", volume.NewFile{Mode: volume.WhiteoutMode}, 1)).Inode
	must(view.Link(whiteout, upper, "gone too", 1))
	var stream bytes.Buffer
	check(Export(t.Context(), view, volume.RootInode, &stream))
	return stream.Bytes()
}

func TestWhiteoutsTravelOnlyInLayers(t *testing.T) {
	stream, view := streamWithWhiteouts(t), newView(volume.Options{})
	check(Import(t.Context(), view, bytes.NewReader(stream), Options{LayersDir: "layers"}))
	var again bytes.Buffer
	check(Export(t.Context(), view, volume.RootInode, &again))
	upper := must(view.Lookup(must(view.Lookup(volume.RootInode, "layers")).Inode, "upper")).Inode
	if !bytes.Equal(again.Bytes(), stream) || !must(view.Lookup(upper, "gone too")).IsWhiteout() {
		t.Error("the whiteouts did not arrive as they left")
	}
	for _, dir := range []string{"", "other"} {
		err := Import(t.Context(), newView(volume.Options{}), bytes.NewReader(stream), Options{LayersDir: dir})
		if !errors.Is(err, errDevice) {
			t.Errorf("with layers in %q, the import gives %v", dir, err)
		}
	}
}

// Earlier releases refuse every entry of that type, where they would take any other for a file.
func TestAWhiteoutIsTheCharacterDeviceZero(t *testing.T) {
	in := tar.NewReader(bytes.NewReader(streamWithWhiteouts(t)))
	h := must(in.Next())
	for h.Name != "layers/upper/gone" {
		h = must(in.Next())
	}
	if h.Typeflag != tar.TypeChar || h.Devmajor != 0 || h.Devminor != 0 {
		t.Errorf("it travels as %+v", h)
	}
}

func TestNoOtherDeviceEntersALayerAndNoWhiteoutLeavesOne(t *testing.T) {
	for _, headers := range [][]tar.Header{
		{{Typeflag: tar.TypeChar, Name: "layers/null", Devmajor: 1, Devminor: 3}},
		{{Typeflag: tar.TypeBlock, Name: "layers/disk"}},
		{{Typeflag: tar.TypeChar, Name: "layers/gone"}, {Typeflag: tar.TypeLink, Name: "out", Linkname: "layers/gone"}},
	} {
		var stream bytes.Buffer
		out := tar.NewWriter(&stream)
		for _, h := range headers {
			check(out.WriteHeader(&h))
		}
		check(out.Close())
		err := Import(t.Context(), newView(volume.Options{}), &stream, Options{LayersDir: "layers"})
		if !errors.Is(err, errDevice) {
			t.Errorf("%+v gives %v", headers, err)
		}
	}
	dir := t.TempDir()
	check(unix.Mknod(filepath.Join(dir, "gone"), syscall.S_IFCHR, 0))
	if err := PackDir(t.Context(), dir, io.Discard); !errors.Is(err, errDevice) {
		t.Errorf("a device on a disk gives %v", err)
	}
}
