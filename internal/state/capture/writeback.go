package capture

import (
	"fmt"
	"math"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Before Linux 6.16 the kernel writes back a copy of a page, and the page itself counts as clean at once. So to drop
// pages does not wait for their writeback. The calls that do wait, such as fsync, take the file's lock.
//
// The mount therefore waits by itself. The kernel sends background requests in order, and both a writeback and the
// release of a file are such requests. So the flusher opens and closes a file, as a marker. Once that release
// has arrived, so has every earlier writeback.

// markerNode is that file. It is in no volume, and only the keeper's links can find it.
const markerNode = math.MaxInt64

var markerAttr = fuse.Attr{Ino: markerNode, Mode: syscall.S_IFREG | 0o444, Nlink: 1}

type marker struct {
	mu      sync.Mutex // held while one is on its way
	arrived signal
}

// awaitWriteback returns when the view has had all the writeback that the kernel had begun by the time of the call.
func (fs *fileSystem) awaitWriteback() error {
	if fs.server.Idle() {
		return nil
	}
	fs.marker.mu.Lock()
	defer fs.marker.mu.Unlock()
	if err := fs.keeper.sendMarker(); err != nil {
		return fmt.Errorf("wait for writeback: %w", err)
	}
	select {
	case <-fs.marker.arrived:
	case <-fs.unmounted:
		return errAborted
	}
	fs.server.AwaitWrites()
	return nil
}

// sendMarker uses a link of the keeper's, since a pass may be waiting for the file whose call needs the marker.
func (k *keeper) sendMarker() error {
	k.linkMu.Lock()
	defer k.linkMu.Unlock()
	if k.links == nil {
		return ErrClosed
	}
	return k.links[0].OpenAndClose(markerNode)
}
