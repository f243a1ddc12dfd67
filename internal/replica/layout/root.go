package layout

// This file alone knows how an overlay combines an image and a layer.

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const overlayXattrs = "user.overlay."

// maxLinks is how many the kernel follows in one path.
const maxLinks = 40

// root is what a container sees before anything is mounted in it.
type root struct {
	view  *volume.View
	image *image.Image
	// layer is empty if the container has none.
	layer string
}

// rootOf returns the root of one of a spec's containers.
func rootOf(view *volume.View, s spec.Spec, img *image.Image, container string) (root, error) {
	own, err := img.OfContainer(s, container)
	return root{view, own, LayerOf(s, img, container)}, err
}

// place is a path of a root that has no link on the way, and what is there.
type place struct {
	path string
	// kind is the type in the mode of stat(2), or zero if nothing is there. target is that of a link.
	kind   uint32
	target string
	// upper is the layer's file, which may be a whiteout. Its Inode is zero if the layer has none.
	upper volume.Attr
	// showsImage says that it is a directory of the image, whose entries show through.
	showsImage bool
	// hidesImage says that the layer hides whatever the image has here, as after a removal here or above.
	hidesImage bool
}

func (p place) isInLayer() bool { return p.upper.Inode != 0 }
func (p place) isDir() bool     { return p.kind == syscall.S_IFDIR }

func (r root) top() (place, error) {
	top := place{path: "/", kind: syscall.S_IFDIR, showsImage: r.image.Root != ""}
	if r.layer == "" {
		return top, nil
	}
	upper, err := layers.Find(r.view, path.Join(r.layer, layers.Upper))
	if err == nil {
		top.upper = upper
	} else if !layers.IsAbsent(err) {
		return top, err
	}
	return top, nil
}

// step returns the place of a name in a directory. It follows no link.
func (r root) step(dir place, name string) (place, error) {
	p := place{path: path.Join(dir.path, name), hidesImage: dir.hidesImage}
	if dir.upper.IsDir() {
		if err := r.readLayer(dir, &p); err != nil {
			return p, err
		}
	}
	if !dir.showsImage || p.hidesImage {
		return p, nil
	}
	info, err := os.Lstat(r.image.Root + p.path)
	switch {
	case layers.IsAbsent(err):
		return p, nil
	case err != nil:
	case info.IsDir():
		p.kind, p.showsImage = syscall.S_IFDIR, true
	case p.isInLayer():
		p.hidesImage = true
	case info.Mode()&fs.ModeSymlink != 0:
		p.kind = syscall.S_IFLNK
		p.target, err = os.Readlink(r.image.Root + p.path)
	default:
		p.kind = syscall.S_IFREG
	}
	return p, err
}

// readLayer fills in what the layer says of a place in a directory.
func (r root) readLayer(dir place, p *place) error {
	upper, err := r.view.Lookup(dir.upper.Inode, path.Base(p.path))
	if layers.IsAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	p.upper, p.kind, p.hidesImage = upper, upper.Mode&syscall.S_IFMT, true
	switch {
	case upper.IsWhiteout():
		p.kind = 0
	case upper.IsSymlink():
		p.target, err = r.view.Readlink(upper.Inode)
	case upper.IsDir():
		var xattrs map[string]string
		xattrs, err = r.view.Xattrs(upper.Inode)
		p.hidesImage = dir.hidesImage || isOpaque(xattrs)
	}
	return err
}

func isOpaque(xattrs map[string]string) bool { return xattrs[overlayXattrs+"opaque"] == "y" }

// at returns the place of a clean, absolute path, which is empty if a link is on the way.
func (r root) at(name string) (place, error) {
	p, err := r.top()
	for element := range strings.SplitSeq(name, "/") {
		if err == nil && element != "" {
			p, err = r.step(p, element)
		}
	}
	return p, err
}

// resolve returns where a mount at a path would go, and the first of the layer's links on the way, if any.
// What is missing counts as a directory, since the runtime makes mount points.
func (r root) resolve(name string) (_ place, layersLink string, _ error) {
	top, err := r.top()
	trail, left, links := []place{top}, strings.Split(name, "/"), 0
	for err == nil && len(left) > 0 {
		element, p := left[0], trail[len(trail)-1]
		left = left[1:]
		switch {
		case p.kind != 0 && !p.isDir():
			err = syscall.ENOTDIR
			continue
		case element == "" || element == ".":
			continue
		case element == "..":
			trail = trail[:max(1, len(trail)-1)]
			continue
		}
		p, err = r.step(p, element)
		if p.kind != syscall.S_IFLNK {
			trail = append(trail, p)
			continue
		}
		links++
		if links > maxLinks {
			err = syscall.ELOOP
		}
		if p.isInLayer() && layersLink == "" {
			layersLink = p.path
		}
		if path.IsAbs(p.target) {
			trail = trail[:1]
		}
		left = append(strings.Split(p.target, "/"), left...)
	}
	if err != nil {
		return place{}, "", fmt.Errorf("follow the path %s: %w", name, err)
	}
	return trail[len(trail)-1], layersLink, nil
}

// mountPoints resolves paths. It leaves out those that lead nowhere, since nothing is mounted there.
func (r root) mountPoints(names ...string) (points dirs) {
	for _, name := range names {
		if p, _, err := r.resolve(name); err == nil {
			points = append(points, p.path)
		}
	}
	return points
}

// dirs holds clean, absolute paths.
type dirs []string

// cover reports whether a path is one of them, or lies below one.
func (d dirs) cover(name string) bool {
	for _, dir := range d {
		if spec.IsWithin(name, dir) {
			return true
		}
	}
	return false
}

// leadThrough reports whether a path is one of them, or lies above one.
func (d dirs) leadThrough(name string) bool {
	for _, dir := range d {
		if spec.IsWithin(dir, name) {
			return true
		}
	}
	return false
}
