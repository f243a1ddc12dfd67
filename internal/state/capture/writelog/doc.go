// Package writelog reads an ordered log, made in the kernel, of the calls that write to the files of a mount.
//
// # The promise
//
// Two eBPF programs run at the entry to and the exit from every system call. If the call can change the cached pages
// of a regular file on a watched mount, the first logs its beginning before the kernel acts, and the second its end
// before the app goes on. So when the log had a position at which every call that had begun had ended, none was
// running.
//
// A call ends with its bytes only if the two records agree on them and on where they went. Every other call is
// [Opaque]: the reader learns that the file has changed, and must ask the kernel how. If a record may be missing,
// [Log.Err] says so until [Log.Restart]. [Load] refuses a kernel that lets the app make a call which calls.go does not
// classify.
//
// # What it cannot see
//
// The programs look before and after a call, and not during it. So they miss a change that another thread makes and
// undoes within the call, to its buffer, its descriptor or its file position. The reader must therefore never
// prefer the log to the kernel's pages for long. They also miss a request that is rewritten just as io_submit begins.
//
// # Goroutines
//
// The package starts none.
package writelog
