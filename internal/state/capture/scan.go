package capture

import "github.com/driftwell/driftwell/internal/state/volume"

// What an app reads is cached twice: for the mount, and for the volume's block
// file. That is worth it for the pages that it picks out, because it will change
// some, and the encoder needs their old bytes. So only a scan is dropped behind.
const (
	// A scan is reads of at least minScanReadBytes, each within maxScanGapBytes of the last.
	minScanReadBytes = 64 << 10
	maxScanGapBytes  = 1 << 20
	// The kernel caches up to maxFolioBytes as one, and drops only those that a range covers.
	dropStepBytes, maxFolioBytes = 16 << 20, 2 << 20
)

// scan is the stretch of a file that has been read in order, and not yet dropped.
type scan struct{ start, end int64 }

// extend notes a read, and returns what is now worth dropping, if anything.
func (s *scan) extend(offset, length int64) (behind scan, due bool) {
	if offset < s.end-maxScanGapBytes || offset > s.end+maxScanGapBytes {
		*s = scan{offset, offset}
	}
	s.end = max(s.end, offset+length)
	if s.end-s.start < dropStepBytes {
		return scan{}, false
	}
	behind, s.start = *s, s.end-maxFolioBytes
	return behind, true
}

// noteRead records a read, unless it is far into a scan, and drops behind a scan.
func (fs *fileSystem) noteRead(inode volume.Inode, offset, length int64) {
	var behind scan
	var due, scanning bool
	if length >= minScanReadBytes {
		fs.nodes.withNode(inode, func(n *node) {
			behind, due = n.scan.extend(offset, length)
			scanning = n.scan.end-n.scan.start > maxScanGapBytes
		})
	}
	if fs.opts.Reads != nil && !scanning {
		fs.opts.Reads.Add(blocksOf(inode, offset, offset+length+volume.BlockSize-1))
	}
	// A reader comes and goes, and the next would have to wait for the disk.
	if due && !fs.opts.Follow {
		fs.view.Uncache(blocksOf(inode, behind.start, behind.end))
	}
}

// blocksOf returns the blocks from the one with the byte at start, up to the one with the byte at end.
func blocksOf(inode volume.Inode, start, end int64) volume.Extent {
	first := start / volume.BlockSize
	return volume.Extent{Inode: inode, Range: volume.Range{First: first, Count: end/volume.BlockSize - first}}
}
