package tarball

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const appLayer, oldLayer = layers.Dir + "/_app/0123abcd/upper", layers.Dir + "/db/4567-r3/upper"

// put makes a file of some type, and the directories above it.
func put(view *volume.View, name string, kind uint32) volume.Inode {
	if attr, err := layers.Find(view, name); err == nil {
		return attr.Inode
	}
	dir := put(view, path.Dir(name), syscall.S_IFDIR)
	file := volume.NewFile{Mode: kind | 0o750, UID: 7, GID: 8, Target: "elsewhere"}
	if kind == volume.WhiteoutMode {
		file.Mode = kind
	}
	inode := must(view.Create(dir, path.Base(name), file, 1)).Inode
	if kind == syscall.S_IFREG {
		must(view.WriteAt(inode, []byte(name), 0, 1))
	}
	return inode
}

func setXattr(view *volume.View, inode volume.Inode, name, value string) {
	check(view.EditXattrs(inode, 0, func(all map[string]string) error { all[name] = value; return nil }))
}

func viewWithLayers() *volume.View {
	view := newView(volume.Options{})
	put(view, "rows", syscall.S_IFREG)
	put(view, layers.Dir+"/_app/0123abcd/work/work/#1", syscall.S_IFREG)
	put(view, oldLayer+"/old", syscall.S_IFREG)
	edited := put(view, appLayer+"/etc/edited", syscall.S_IFREG)
	gone := put(view, appLayer+"/etc/gone", volume.WhiteoutMode)
	etc := put(view, appLayer+"/etc", syscall.S_IFDIR)
	must(view.Link(gone, etc, strings.Repeat("g", volume.MaxNameBytes), 1))
	must(view.Link(edited, etc, "linked", 1))
	must(view.Link(put(view, appLayer+"/.wh.mine", syscall.S_IFREG), etc, ".wh..wh..opq", 1))
	setXattr(view, edited, "user.overlay.origin", "")
	setXattr(view, edited, "user.own", "kept")
	put(view, appLayer+"/srv/link", syscall.S_IFLNK)
	setXattr(view, put(view, appLayer+"/srv", syscall.S_IFDIR), opaqueXattr, opaqueValue)
	check(view.Truncate(put(view, appLayer+"/sparse", syscall.S_IFREG), sparseBytes, 1))
	return view
}

// exportTo does what the command does.
func exportTo(t *testing.T, view *volume.View) (dir string) {
	dir = filepath.Join(t.TempDir(), "data")
	var stream bytes.Buffer
	check(ExportApart(t.Context(), view, &stream))
	rest := bufio.NewReader(&stream)
	check(UnpackDir(t.Context(), rest, dir), UnpackLayers(rest, must(LayersBeside(dir))))
	return dir
}

func importFrom(t *testing.T, dir, layersDir string) (*volume.View, error) {
	stream, stop := PackedExport(t.Context(), dir)
	defer stop()
	view := newView(volume.Options{})
	return view, Import(t.Context(), view, stream, Options{LayersDir: layersDir})
}

func TestAnExportHasTheStateAloneAndEachLayerAsAnImageHasOne(t *testing.T) {
	dir := exportTo(t, viewWithLayers())
	if entries := must(os.ReadDir(dir)); len(entries) != 1 || entries[0].Name() != "rows" {
		t.Errorf("the state has %v", entries)
	}
	var got []string
	layer := must(os.ReadFile(dir + ".driftwell-layers/_app/0123abcd.tar"))
	check(eachEntry(&countingReader{r: bytes.NewReader(layer)}, func(h *tar.Header, data io.Reader) error {
		maps.DeleteFunc(h.PAXRecords, func(key, _ string) bool { return !strings.HasPrefix(key, "SCHILY") })
		if strings.HasPrefix(h.Name, "etc/") && h.Name != "etc/.wh..wh..opq" || strings.HasPrefix(h.Name, "srv/") {
			got = append(got, fmt.Sprintf("%c %.13s %v", h.Typeflag, h.Name, slices.Collect(maps.Keys(h.PAXRecords))))
		}
		return discardEntry(data)
	}))
	want := []string{
		"5 etc/ []", "0 etc/edited [SCHILY.xattr.user.own]", "0 etc/.wh.ggggg []", "0 etc/.wh.gone []", "1 etc/linked []",
		"5 srv/ []", "0 srv/.wh..wh.. []", "2 srv/link []",
	}
	if !slices.Equal(got, want) {
		t.Errorf("the layer has\n%q, and should have\n%q", got, want)
	}
}

// describeLayer lists all that an overlay shows of its upper directory.
func describeLayer(view *volume.View, upper string) map[string]string {
	all := map[string]string{}
	check(layers.Walk(view, upper, func(name string, a volume.Attr) error {
		xattrs, start := must(view.Xattrs(a.Inode)), make([]byte, 100)
		delete(xattrs, "user.overlay.origin")
		if a.IsRegular() {
			must(view.ReadAt(a.Inode, start, 0))
		} else if a.IsWhiteout() {
			a.Nlink = 1
		}
		all[name] = fmt.Sprint(a.Mode, a.UID, a.GID, a.Nlink, a.Size, a.Mtime, xattrs, string(start))
		return nil
	}))
	return all
}

func TestAnImportHasTheLayersOfItsExport(t *testing.T) {
	original := viewWithLayers()
	dir := exportTo(t, original)
	for _, where := range []string{"beside", "within"} {
		view := must(importFrom(t, dir, layers.Dir))
		for _, upper := range []string{appLayer, oldLayer} {
			if got, want := describeLayer(view, upper), describeLayer(original, upper); !maps.Equal(got, want) {
				t.Errorf("from %s the state, %s is\n%v, and should be\n%v", where, upper, got, want)
			}
		}
		if _, err := importFrom(t, dir, ""); !errors.Is(err, errNoLayers) {
			t.Errorf("a cluster that has no layers gives %v", err)
		}
		var backup bytes.Buffer
		check(Export(t.Context(), view, volume.RootInode, &backup))
		if err := Import(t.Context(), newView(volume.Options{}), &backup, Options{}); !errors.Is(err, errNoLayers) {
			t.Errorf("for a backup, a cluster that has no layers gives %v", err)
		}
		if where == "beside" {
			check(os.Rename(must(LayersBeside(dir)), filepath.Join(dir, layers.Dir)))
		}
	}
}

func TestNoNameOrKindKeepsALayerOutOfAnExport(t *testing.T) {
	for name, kind := range map[string]uint32{
		"app.pid": syscall.S_IFREG, "var/log/audit": syscall.S_IFREG, "seats/12a.lock": syscall.S_IFREG,
		"tmp/upload": syscall.S_IFREG, "seats/12a": syscall.S_IFDIR, "var/run/gone": volume.WhiteoutMode,
	} {
		original := newView(volume.Options{})
		put(original, appLayer+"/"+name, kind)
		imported := must(importFrom(t, exportTo(t, original), layers.Dir))
		if !maps.Equal(describeLayer(imported, appLayer), describeLayer(original, appLayer)) {
			t.Errorf("an export loses a layer that has only %s", name)
		}
	}
}

func TestAReaderOfOneTarGetsTheLayersToo(t *testing.T) {
	original, dir := viewWithLayers(), filepath.Join(t.TempDir(), "data")
	var stream bytes.Buffer
	check(ExportWithin(t.Context(), original, &stream), UnpackDir(t.Context(), &stream, dir))
	imported := must(importFrom(t, dir, layers.Dir))
	must(layers.Find(imported, "rows"))
	for _, upper := range []string{appLayer, oldLayer} {
		if !maps.Equal(describeLayer(imported, upper), describeLayer(original, upper)) {
			t.Errorf("%s is not as it was", upper)
		}
	}
}

func TestAnImportOfPartOfAnExportHasItsLayers(t *testing.T) {
	original := viewWithLayers()
	put(original, "app/data/rows", syscall.S_IFREG)
	imported := must(importFrom(t, filepath.Join(exportTo(t, original), "app", "data"), layers.Dir))
	if !maps.Equal(describeLayer(imported, appLayer), describeLayer(original, appLayer)) {
		t.Error("the import has left the layers behind")
	}
}

func TestALayerThatIsCutShortOrMisnamedIsAnError(t *testing.T) {
	dir := exportTo(t, viewWithLayers())
	name := dir + ".driftwell-layers/db/4567-r3.tar"
	layer := must(os.ReadFile(name))
	endless := string(layer[:len(layer)-1024])
	for _, stream := range []string{"db/1", "db/1\n", "db/1\n" + endless, "../1\n" + string(layer)} {
		if UnpackLayers(bufio.NewReader(strings.NewReader(stream)), t.TempDir()) == nil {
			t.Errorf("%.20q, of %d bytes, is unpacked", stream, len(stream))
		}
	}
	check(os.Truncate(name, int64(len(layer)-1024)))
	if _, err := importFrom(t, dir, layers.Dir); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the import of part of a layer gives %v", err)
	}
	check(os.Rename(name, name+".gz"))
	if _, err := importFrom(t, dir, layers.Dir); err == nil {
		t.Error("the import passes over a file among the layers")
	}
}
