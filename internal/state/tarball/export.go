package tarball

// An export keeps the state and the containers' layers apart. Its stream is a tar of the state, at whose end any other
// reader stops. Then each layer has a line with its name, CONTAINER/IMAGE, and its tar. On a disk that is the file
// CONTAINER/IMAGE.tar in a directory of layers.
//
// A reader that has not asked for that form gets those files within the state's tar, so that it cannot miss them.
//
// An import sends each such file as one more entry of the state's tar, of a type that releases before 0.5.0 refuse.

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	typeLayer   = 'Y'
	layerSuffix = ".tar"
)

var (
	// layerName is compiled when it is needed, since every container's start initializes this package.
	layerName = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[\w-]{1,200}/[\w-]{1,200}$`) })

	errNoLayers = errors.New("it is a container's layer, which a cluster can take only after `driftwell upgrade finish`")
)

// withoutLayers hides their directory.
type withoutLayers struct{ source }

func (s withoutLayers) list(d *directory) ([]string, error) {
	names, err := s.source.list(d)
	return slices.DeleteFunc(names, func(name string) bool { return d.place == rootPlace && name == layers.Dir }), err
}

// ExportApart writes a view's state, and then its layers.
func ExportApart(ctx context.Context, view *volume.View, w io.Writer) error {
	t := &volumeTree{view: view, root: volume.RootInode}
	if err := export(ctx, t, withoutLayers{t}, w); err != nil {
		return err
	}
	return eachLayer(view, func(name string, upper volume.Inode) error {
		_, err := fmt.Fprintln(w, name)
		return cmp.Or(err, ExportLayer(ctx, view, upper, w))
	})
}

// ExportWithin writes one tar of a view's state, with its layers' files in [layers.Dir]. It reads each layer twice,
// since a header states its file's size.
func ExportWithin(ctx context.Context, view *volume.View, w io.Writer) error {
	p, t := newPacker(w), &volumeTree{view: view, root: volume.RootInode}
	if err := t.pack(ctx, withoutLayers{t}, p); err != nil {
		return err
	}
	err := eachLayer(view, func(name string, upper volume.Inode) error {
		var size byteCount
		if err := ExportLayer(ctx, view, upper, &size); err != nil {
			return err
		}
		h := &tar.Header{Name: path.Join(layers.Dir, name+layerSuffix), Mode: 0o600, Size: int64(size), ModTime: time.Now()}
		return cmp.Or(p.out.WriteHeader(h), ExportLayer(ctx, view, upper, p.out))
	})
	if err != nil {
		return err
	}
	return p.out.Close()
}

type byteCount int64

func (c *byteCount) Write(p []byte) (int, error) {
	*c += byteCount(len(p))
	return len(p), nil
}

// eachLayer gives write the upper directory of every layer, unless all are empty.
func eachLayer(view *volume.View, write func(name string, upper volume.Inode) error) error {
	uppers, err := findLayers(view)
	if err != nil {
		return fmt.Errorf("export: %w", err)
	}
	if !slices.ContainsFunc(uppers, func(upper volume.Entry) bool {
		first, err := view.ReadDir(upper.Inode, "", 1)
		return err != nil || len(first) > 0 // Its export will say what is wrong.
	}) {
		return nil
	}
	for _, upper := range uppers {
		if err := write(upper.Name, upper.Inode); err != nil {
			return fmt.Errorf("export the layer %s: %w", upper.Name, err)
		}
	}
	return nil
}

// findLayers returns the upper directory of each, under the layer's name.
func findLayers(view *volume.View) (uppers []volume.Entry, err error) {
	err = layers.Walk(view, layers.Dir, func(name string, attr volume.Attr) error {
		_, isWork := layers.InWork(name)
		file, isUpper := layers.Locate(name)
		if !attr.IsDir() || !isUpper && !isWork {
			return nil
		}
		if isUpper {
			uppers = append(uppers, volume.Entry{Name: strings.TrimPrefix(file.Layer, layers.Dir+"/"), Inode: attr.Inode})
		}
		return fs.SkipDir
	})
	return uppers, err
}

// UnpackLayers takes the rest of a stream from [ExportApart], once [UnpackDir] has had the state. It writes each
// layer's file into a directory, which it makes only if there are any.
func UnpackLayers(r *bufio.Reader, dir string) error {
	for {
		line, err := r.ReadSlice('\n')
		if len(line) == 0 && errors.Is(err, io.EOF) {
			return nil
		}
		name := strings.TrimSuffix(string(line), "\n")
		if err == nil && !layerName().MatchString(name) {
			err = errEscapes
		}
		if err == nil {
			err = saveLayer(r, filepath.Join(dir, name+layerSuffix))
		}
		if err != nil {
			return fmt.Errorf("unpack the layer %.100q: %w", name, err)
		}
	}
}

// saveLayer copies one tar, and nothing that follows it.
func saveLayer(r io.Reader, name string) error {
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) // It may hold anybody's secrets.
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(file, bufferBytes)
	err = eachEntry(&countingReader{r: io.TeeReader(r, out)}, func(_ *tar.Header, data io.Reader) error {
		return discardEntry(data)
	})
	return errors.Join(err, out.Flush(), file.Close())
}

// LayersBeside returns where an export in a directory has its layers. One that has no state has them in [layers.Dir]
// within that directory.
func LayersBeside(dir string) (string, error) {
	if resolved, err := filepath.EvalSymlinks(dir); err == nil { // It may not exist yet.
		dir = resolved
	}
	whole, err := filepath.Abs(dir)
	return whole + layers.Dir, err
}

// LayersFor returns the directories that have the layers of an import. A part of an export has those of the whole.
func LayersFor(dir string) (tops []string, _ error) {
	beside, err := LayersBeside(dir)
	if err != nil {
		return nil, err
	}
	isAbsent := func(top string) bool {
		_, err := os.Lstat(top)
		return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENAMETOOLONG)
	}
	dir = strings.TrimSuffix(beside, layers.Dir)
	for ; len(tops) == 0 && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		tops = slices.DeleteFunc([]string{dir + layers.Dir, filepath.Join(dir, layers.Dir)}, isAbsent)
	}
	return tops, nil
}

// layerFiles returns the path of each layer of an import, by its name.
func layerFiles(dir string) (map[string]string, error) {
	tops, err := LayersFor(dir)
	if err != nil {
		return nil, err
	}
	files := map[string]string{}
	for _, top := range tops {
		err := fs.WalkDir(os.DirFS(top), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				return nil
			}
			layer, isTar := strings.CutSuffix(name, layerSuffix)
			switch {
			case err != nil:
				return err
			case !isTar || !layerName().MatchString(layer) || !entry.Type().IsRegular():
				return fmt.Errorf("%s is no layer, which is a file named CONTAINER/IMAGE.tar", name)
			case files[layer] != "":
				return fmt.Errorf("%s is also at %s", name, files[layer])
			}
			files[layer] = filepath.Join(top, name)
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("read the layers in %s: %w", top, err)
		}
	}
	return files, nil
}

// PackedExport is [Packed] for a directory that may be an export, with its layers.
func PackedExport(ctx context.Context, dir string, skip ...string) (stream io.Reader, stop func()) {
	return piped(func(w io.Writer) error { return packDir(ctx, dir, w, packing{skip: skip, isExport: true}) })
}

// ExportBytes is [DirBytes] for [PackedExport].
func ExportBytes(dir string, skip ...string) (int64, error) {
	total, err := dirBytes(dir, packing{skip: skip, isExport: true})
	files, unlisted := layerFiles(dir)
	for _, name := range files {
		if info, err := os.Stat(name); err == nil { // Packing reports what is wrong.
			total += info.Size()
		}
	}
	return total, cmp.Or(err, unlisted)
}

func (p *packer) addLayersOf(dir string) error {
	files, err := layerFiles(dir)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if err == nil {
			err = p.addLayerFile(name, files[name])
		}
	}
	return err
}

func (p *packer) addLayerFile(name, fileName string) error {
	file, err := os.Open(fileName)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // it was only read
	info, err := file.Stat()
	if err != nil {
		return err
	}
	h := &tar.Header{Format: tar.FormatPAX, Typeflag: typeLayer, Name: name, Size: info.Size()}
	if err := p.out.WriteHeader(h); err != nil {
		return err
	}
	_, err = io.Copy(p.out, file)
	return err
}

// addLayer makes a layer in a volume from its tar.
func (t *volumeTree) addLayer(ctx context.Context, name string, data io.Reader) error {
	switch {
	case t.layersDir == "":
		return errNoLayers
	case !layerName().MatchString(name):
		return errEscapes
	}
	dir := rootPlace.asDirectory(0)
	for element := range strings.SplitSeq(path.Join(t.layersDir, name, layers.Upper), "/") {
		dir = place{dir, strings.Clone(element)}.asDirectory(0)
		if err := t.makeDir(dir); err != nil {
			return err
		}
		if dir.depth == 1 {
			if err := layers.Mark(t.view, dir.inode, t.now); err != nil {
				return err
			}
		}
	}
	upper := &volumeTree{view: t.view, now: t.now, root: dir.inode, layersDir: t.layersDir}
	u := newUnpacker(upper, nil)
	if err := u.run(ctx, data, u.addFromLayer); err != nil {
		return err
	}
	return discardEntry(data) // Other programs pad a tar.
}
