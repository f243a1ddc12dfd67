package capture

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/state/volume"
)

// The kernel asks about a cached write at most once, as it begins. So a single call that is larger than the overdraft
// fails the mount, and with it the requests that run beside it. To ask before every write would cost a round trip each.
// But apps make such calls to save a whole file, so the first write to an empty file is asked about: the kernel
// may not keep such a file's attributes until it has refreshed them for a write.

// oneCallCanFill reports whether the primary's state is within one write of its quota.
func (fs *fileSystem) oneCallCanFill() bool {
	used, quota, _ := fs.view.Usage()
	return quota > 0 && quota-used < maxCallBytes
}

// awaitsFirstWrite reports whether the next write to a file must be asked about.
func (fs *fileSystem) awaitsFirstWrite(attr volume.Attr) bool {
	return attr.IsRegular() && attr.Size == 0 && !fs.opts.Follow && fs.oneCallCanFill()
}

// judgeFirstWrite answers a refresh of such a file's attributes.
func (fs *fileSystem) judgeFirstWrite(in *fuse.GetAttrIn) (time.Duration, fuse.Status) {
	call, args := callOf(in.Pid)
	count, writes := fs.writtenBy(in, call, args)
	if !writes {
		return 0, fuse.OK
	}
	// A copy from another file has no known length, but asks again for each piece once the state is full.
	used, quota, _ := fs.view.Usage()
	if count != unknownBytes && used+int64(min(count, maxCallBytes)) > quota+fs.opts.OverdraftBytes {
		return 0, fuse.Status(syscall.ENOSPC)
	}
	return cacheTime, fuse.OK
}
