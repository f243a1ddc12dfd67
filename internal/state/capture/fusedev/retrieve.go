package fusedev

import (
	"bytes"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// abortCheckGap is how soon a wait for the kernel notices an abort, of which nothing tells it.
const abortCheckGap = 50 * time.Millisecond

// Retrieve returns some of a file's bytes from the kernel's cache, up to the first page that is not there.
// A page that the kernel has yet to fill may hold anything. Calls must not overlap.
func (d *Device) Retrieve(node uint64, offset int64, length uint32) ([]byte, fuse.Status) {
	status := d.send(-fuse.NOTIFY_RETRIEVE_CACHE, 0, bytesOf(&fuse.NotifyRetrieveOut{NotifyUnique: 1, Nodeid: node, Offset: uint64(offset), Size: length}))
	for status.Ok() {
		select {
		case data := <-d.retrieved:
			return data, fuse.OK
		case <-time.After(abortCheckGap):
			if !d.Connected() {
				status = fuse.ENODEV
			}
		}
	}
	return nil, status
}

// passRetrieved takes the request in which the kernel answers [Device.Retrieve].
func (d *Device) passRetrieved(request []byte) {
	d.retrieved <- bytes.Clone(request[unsafe.Sizeof(fuse.NotifyRetrieveIn{}):])
}
