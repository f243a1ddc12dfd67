// Package tarball carries a tree of files in and out of a volume as a tar
// stream. [PackDir] and [Import] bring a directory in; [Export] and [UnpackDir]
// take one out.
//
// Directories, files, hard and symbolic links and named pipes are carried, with
// their modes, owners and modification times, the root's included. Runs of zeros
// arrive as holes, except on a disk if they were reserved. Sockets mean nothing without their process and are left out;
// devices are an error. A volume's whiteouts travel as the character device 0:0, which releases before 0.5.0 refuse.
//
// A stream is not trusted. No entry can name anything outside the root, whether
// by "..", an absolute path or a symbolic link, and none replaces a file that is
// there. A stream that is cut short is an error, even between two entries. After
// an error the target holds part of the tree, and is the caller's to discard.
//
// The stream is ordinary PAX but for three extensions. A file with large holes is an
// empty entry that states its size, followed by an entry of the same name for
// each run of data. And a file whose path is longer than PATH_MAX is called
// "../N/name", where N counts the directories that came before its own. So a tree
// may have any depth, and costs memory only in proportion to its names.
// A record lists the holes that a volume has reserved for the app, so that it still has that room after a restore.
// For a file on a disk it lists all that is no hole, so that imported zeros are reserved too.
//
// export.go says how containers' layers travel beside the state in an export, and layer.go in what form.
//
// No goroutine outlives the call that started it.
package tarball

import (
	"slices"
	"strconv"
	"strings"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// PAX records of the extensions.
const (
	sizeRecord   = "DRIFTWELL.size"
	offsetRecord = "DRIFTWELL.offset"
	// reservedRecord has the first block and the count of each run, all parted by spaces.
	reservedRecord = "DRIFTWELL.reserved"
	// unquietRecord is in a global header, before any entry.
	unquietRecord = "DRIFTWELL.unquiet"
)

const (
	rootPath = "."
	// maxPathBytes is PATH_MAX. Longer paths begin with numberedPrefix, which other readers of tar refuse.
	maxPathBytes   = 4096
	numberedPrefix = "../"
	bufferBytes    = 256 << 10
	// pipeBytes batches the small writes of a tar that another goroutine reads.
	pipeBytes = 1 << 20
)

// place is a name in a directory. The root's has no directory.
type place struct {
	dir  *directory
	name string
}

var rootPlace = place{name: rootPath}

// directory is one that a stream has come to.
type directory struct {
	place
	// number counts those that came before it.
	number, depth, pathBytes int
	// inode is its number in the volume or on the disk, once that is known.
	inode volume.Inode
}

func (p place) asDirectory(number int) *directory {
	d := &directory{place: p, number: number, pathBytes: -1}
	if p.dir != nil {
		d.depth, d.pathBytes = p.dir.depth+1, p.dir.pathBytes+1+len(p.name)
	}
	return d
}

// String returns what a stream calls the place.
func (p place) String() string {
	if p.dir == nil {
		return rootPath
	}
	if p.dir.pathBytes+1+len(p.name) > maxPathBytes {
		return numberedPrefix + strconv.Itoa(p.dir.number) + "/" + p.name
	}
	var names []string
	for ; p.dir != nil; p = p.dir.place {
		names = append(names, p.name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}
