// Package writelog reads an ordered log, made in the kernel, of the writes to the cached pages of a FUSE mount.
//
// # The promise
//
// Since Linux 6.17, every write into those pages is one run of the kernel's iomap loop, whichever system call asked for
// it. The kernel has the file locked for the whole run, and passes a tracepoint as it begins and as it ends. An eBPF
// program there logs both, and at the end copies the written bytes out of the file's own pages. It reads nothing that
// the app can change: no buffer, descriptor or file position. So when the log had a position at which every write that
// had begun had ended, none was running, and the log has the bytes that the kernel has.
//
// A write whose bytes cannot be copied is [Opaque]: the reader learns that the file has changed, and must ask the
// kernel how. If a record may be missing, [Log.Err] says so until [Log.Restart].
//
// A file's bytes change in only two other ways. One is a request, which the mount answers before the call returns.
// The other is a store through a shared mapping, which [Log.WasMapped] rules out.
//
// # What it cannot see
//
// A call that fails or is killed before it has sent its request can still move the file's times. So the reader
// must ask the kernel for those, which it can do through an [Inode].
//
// # Goroutines
//
// The package starts none.
package writelog
