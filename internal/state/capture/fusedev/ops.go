package fusedev

import "sync/atomic"

// Op is the kind of a request.
type Op uint32

// The kinds that a file system may want to tell apart, with the kernel's numbers.
const (
	OpLookup      Op = 1
	OpGetAttr     Op = 3
	OpSetAttr     Op = 4
	OpOpen        Op = 14
	OpWrite       Op = 16
	OpStatFs      Op = 17
	OpListXattr   Op = 23
	OpOpenDir     Op = 27
	OpReadDir     Op = 28
	OpSetLk       Op = 32
	OpSetLkw      Op = 33
	OpFallocate   Op = 43
	OpReadDirPlus Op = 44
	OpStatx       Op = 52

	opUnlink, opRename, opRead, opCreate, opInterrupt, opNotifyReply Op = 10, 12, 15, 35, 36, 41
	opReadlink, opSymlink, opMkdir, opRmdir, opLink                  Op = 5, 6, 9, 11, 13
)

// opNames lists the kinds that are counted separately. Number 0 stands for all others.
var opNames = [...]string{
	0: "other", OpLookup: "lookup", 2: "forget", 3: "getattr", 4: "setattr", 5: "readlink", 6: "symlink", 8: "mknod", 9: "mkdir",
	opUnlink: "unlink", 11: "rmdir", opRename: "rename", 13: "link", OpOpen: "open", opRead: "read", OpWrite: "write",
	17: "statfs", 18: "release", 25: "flush", 27: "opendir", OpReadDir: "readdir", 29: "releasedir", OpSetLk: "setlk",
	OpSetLkw: "setlkw", opCreate: "create", 42: "batch_forget", OpFallocate: "fallocate", OpReadDirPlus: "readdirplus", 45: "rename2",
	21: "setxattr", 22: "getxattr", OpListXattr: "listxattr", 24: "removexattr", 51: "tmpfile", OpStatx: "statx",
	46: "lseek",
}

type opCounts [len(opNames)]atomic.Uint64

// allRequests counts for every Device that this process has had.
var allRequests opCounts

func (c *opCounts) add(op Op) {
	if int(op) >= len(opNames) || opNames[op] == "" {
		op = 0
	}
	c[op].Add(1)
}

func (c *opCounts) byName() map[string]uint64 {
	counts := map[string]uint64{}
	for op := range c {
		if n := c[op].Load(); n > 0 {
			counts[opNames[op]] = n
		}
	}
	return counts
}

// Requests returns how many requests the Device has received, by the name of their kind.
func (d *Device) Requests() map[string]uint64 { return d.requests.byName() }

// AllRequests is [Device.Requests] summed over every Device that this process has had.
func AllRequests() map[string]uint64 { return allRequests.byName() }
