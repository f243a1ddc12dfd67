// Package archive carries a tree of files in and out of a volume as a tar
// stream. [PackDir] and [Import] bring a directory in; [Export] and [UnpackDir]
// take one out.
//
// Directories, files, hard and symbolic links and named pipes are carried, with
// their modes, owners and modification times, the root's included. Runs of zeros
// arrive as holes. Sockets mean nothing without their process and are left out;
// devices are an error.
//
// A stream is not trusted. No entry can name anything outside the root, whether
// by "..", an absolute path or a symbolic link, and none replaces a file that is
// there. A stream that is cut short is an error, even between two entries. After
// an error the target holds part of the tree, and is the caller's to discard.
//
// The stream is ordinary PAX but for one extension: a file with large holes is an
// empty entry that states its size, followed by an entry of the same name for
// each run of data. No goroutine outlives the call that started it.
package archive

import "errors"

// PAX records of the extension for files with holes.
const (
	sizeRecord   = "DRIFTWELL.size"
	offsetRecord = "DRIFTWELL.offset"
)

const (
	rootPath    = "."
	bufferBytes = 256 << 10
	// pipeBytes batches the small writes of a tar that another goroutine reads.
	pipeBytes = 1 << 20
)

// pathBudget bounds the whole paths that a stream makes us remember. A quota counts
// only the last element of each.
type pathBudget struct{ excessBytes int }

func (b *pathBudget) charge(path string) error {
	const usualBytes, maxExcessBytes = 256, 16 << 20
	if b.excessBytes += len(path) - usualBytes; b.excessBytes > maxExcessBytes {
		return errors.New("too many directories or hard links have very long paths")
	}
	return nil
}
