// Package layers says where a volume keeps what containers write outside `state`, and which of those files are litter.
//
// A container's root is an overlay of its image, and its layer is that overlay's upper directory. There is a layer
// for each container and image, at Dir/CONTAINER/IMAGE. See journal/layers.md.
//
// The package starts no goroutines and reads no clock.
package layers

import (
	"cmp"
	"path"
	"strings"
)

const (
	// Dir is in the volume's root, beside the state. No container sees it.
	Dir = ".driftwell-layers"
	// Upper is the directory of a layer that has the container's files, and Work the one that the kernel keeps for
	// itself. The kernel makes another Work in that at each mount, where it prepares files.
	Upper, Work = "upper", "work"

	// appName can be no sidecar's.
	appName = "_app"
)

// Path returns where the volume has the layer of a sidecar, or for an empty name the app's.
func Path(container, imageDigest string) string {
	const digits = 12 // as in the short ID that Docker shows
	hex := strings.TrimPrefix(imageDigest, "sha256:")
	return path.Join(Dir, cmp.Or(container, appName), hex[:min(len(hex), digits)])
}

// File is one of a layer's, as its container sees it.
type File struct {
	// Layer is as [Path] returns it.
	Layer string
	// Container is empty for the app's.
	Container string
	// Path is absolute.
	Path string
}

// String names the file for people.
func (f File) String() string {
	if f.Container == "" {
		return f.Path
	}
	return f.Container + ":" + f.Path
}

// ImageID returns the beginning of the digest of the image beneath the file's layer.
func (f File) ImageID() string { return path.Base(f.Layer) }

// InVolume is the opposite of [Locate].
func (f File) InVolume() string { return path.Join(f.Layer, Upper, f.Path) }

// Locate returns the file at a clean path of the volume, if that is in the Upper of a layer.
func Locate(inVolume string) (_ File, ok bool) {
	layer, part, below := split(inVolume)
	if part != Upper {
		return File{}, false
	}
	container := path.Base(path.Dir(layer))
	if container == appName {
		container = ""
	}
	return File{Layer: layer, Container: container, Path: "/" + below}, true
}

// InWork returns what follows the Work of a layer in a clean path of the volume, if the path leads there.
func InWork(inVolume string) (below string, ok bool) {
	_, part, below := split(inVolume)
	return below, part == Work
}

func split(inVolume string) (layer, part, below string) {
	names := append(strings.SplitN(inVolume, "/", 5), "")
	if len(names) < 5 || names[0] != Dir {
		return "", "", ""
	}
	return path.Join(names[:3]...), names[3], names[4]
}
