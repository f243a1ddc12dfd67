package patch

import (
	"github.com/driftwell/driftwell/internal/state/blockset"
	"github.com/driftwell/driftwell/internal/state/delta"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Footprint returns the blocks of the parent version that decoding a part reads, and those that the part writes.
// It needs no volume, because neither depends on the bytes that are read.
func Footprint(part []byte) (reads, writes []volume.Extent, err error) {
	ws := workspaces.Take()
	defer workspaces.Put(ws)
	ws.source.Reset(func(b delta.Block, _ []byte) error {
		reads = blockset.Append(reads, volume.Inode(b.File), b.Number)
		return nil
	})
	defer ws.source.Reset(nil)
	if _, err := unpack(&ws.decoded, part, &ws.source); err != nil {
		return nil, nil, err
	}
	for _, b := range ws.decoded.Blocks {
		writes = blockset.Append(writes, volume.Inode(b.File), b.Number)
	}
	return reads, writes, nil
}
