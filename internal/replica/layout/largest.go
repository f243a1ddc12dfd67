package layout

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/driftwell/driftwell/internal/container/image"
	"github.com/driftwell/driftwell/internal/spec"
	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// A search for the largest files looks at maxWeighed, and names maxLargest.
const maxWeighed, maxLargest = 200_000, 3

type weighed struct {
	name  string
	bytes int64
}

// DescribeLargest tells a tenant what fills a release's volume. The image may be nil.
func DescribeLargest(view *volume.View, s spec.Spec, img *image.Image) string {
	inUse := map[string]bool{}
	for _, c := range s.Containers() {
		if img != nil {
			inUse[LayerOf(s, img, c.Name)] = true
		}
	}
	var largest []weighed
	var oldBytes int64
	left := maxWeighed
	_ = layers.Walk(view, ".", func(name string, attr volume.Attr) error { // a fault of the volume ends its member
		bytes := (attr.Blocks + attr.Reserved) * volume.BlockSize
		if file, inLayer := layers.Locate(name); inLayer && img != nil && !inUse[file.Layer] {
			oldBytes += bytes
		} else if bytes > 0 {
			largest = append(largest, weighed{name, bytes})
			slices.SortStableFunc(largest, func(a, b weighed) int { return cmp.Compare(b.bytes, a.bytes) })
			largest = largest[:min(len(largest), maxLargest)]
		}
		left--
		if left == 0 {
			return fs.SkipAll
		}
		return nil
	})
	var names []string
	for _, file := range largest {
		name := printable(pathInContainer(s, file.name))
		names = append(names, fmt.Sprintf("%s (%s)", name, spec.FormatSize(file.bytes)))
	}
	text := "The largest files are " + cmp.Or(strings.Join(names, ", "), "empty") + "."
	if oldBytes > 0 {
		text += fmt.Sprintf(" Old layers take %s, which `driftwell restart --erase-old-layers` frees.",
			spec.FormatSize(oldBytes))
	}
	return text
}

// pathInContainer returns how people know a file of the volume.
func pathInContainer(s spec.Spec, inVolume string) string {
	if file, inLayer := layers.Locate(inVolume); inLayer {
		return file.String()
	}
	for _, dir := range s.Directories() {
		if below, ok := strings.CutPrefix(inVolume, dir.InVolume+"/"); ok || dir.InVolume == "." {
			return path.Join(dir.String(), below)
		}
	}
	return inVolume
}
