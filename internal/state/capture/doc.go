// Package capture mounts a view of a volume with FUSE, and finds moments at which
// the view can be sealed.
//
// # The promise (I1)
//
// When [Mount.Cut] calls seal, the view holds the app's files as kill -9 would
// have left them at one instant after Cut was called. That includes stores
// through mmap, and does not depend on the app ever calling fsync, which the
// mount answers at once.
//
// # Why it holds
//
// What kill -9 leaves is the view overlaid with the kernel's dirty pages and
// times. Everything else (create, rename, unlink, truncate, chmod) reaches the
// view before the call returns, so on its own the view is ahead of the data: it
// may show a rename without the bytes that were written before it. Flushing
// once does not mend that, because the app goes on writing to the files that
// have been flushed while the rest are.
//
// So a cut repeats passes. A pass reads the count of changes made to the view,
// then lists the files that are open for writing, and calls fsync on each. The
// cut seals only if, with further changes locked out, the count is still the
// same. Take the instant t between reading the count and listing the files, and
// suppose that a page or time was dirty at t, or on its way here.
//
//   - If its file is on the list, fsync returned only after the page had been
//     stored in the view, which moved the count. A page that is mapped is no
//     exception: writeback write-protects it, so a later store dirties it anew.
//   - If not, the last writable handle was released after t, or the file has no
//     name left. The kernel writes a file out before it releases a handle, which
//     again moved the count, and a mapping keeps its handle after close. A file
//     with no name does not survive kill -9.
//
// So at t the kernel held nothing that the view lacked, and the view has not
// changed since: it is the app's state at t. A call still running at t counts
// as done if the view has it, and otherwise as not begun or, for a write, cut
// short, just as kill -9 would have it. The count must include writes that
// change no byte: a page that was dirty at t may have been changed back since.
//
// A pass costs about a microsecond for each open file that is clean, so a cut
// is usually two passes and a few round trips for each file that is not.
// An app that never pauses keeps every pass from being empty, so after a few
// the cut makes its changes wait (still.go), and freezes it only if that fails.
// The proof rests on neither, only progress does.
// Nor does it rest on [Mount.WriteBackEarly], which only sends pages on their way early.
//
// With [Options.WriteLog] the passes leave out the files whose writes the kernel logs. logged.go extends the proof
// to them, and resting.go to the files that stay open and idle.
// strays.go extends it to the writes that leave their pages clean, and then fail.
//
// # Old answers
//
// The kernel uses an answer whenever the thread that asked runs again, and under the writeback
// cache it believes the first size that it hears of a file. So no answer may make an inode after
// the file has changed. The comment on keeper says how that is ensured.
// The kernel's own writeback can be old too, and overtaking.go says what is done about that.
//
// # Failure
//
// The app cannot be told that writeback failed, and the kernel then counts the
// page as clean. So such an error, like any fault of the volume, fails the mount
// for good: no later cut is sealed.
//
// # Readers
//
// A mount made with [Options.Follow] takes no cuts. [Mount.Tamperings] finds
// every change that its app makes to a file that is not disposable, and [Mount.Advance] moves it to a later version
// beneath the running app.
//
// A request of the app's may be answered before an advance and take effect in the
// kernel after it. No such answer outlasts the advance:
//
//   - A page is locked while it is read, and a directory while a name is looked up,
//     so the notifications that replace them wait for the answer.
//   - The kernel drops an answer to getattr that a notification has overtaken.
//     Attributes in any other answer are not cached. See also attributes.go.
//   - An open of a file that has lost its name meanwhile is made to look again.
//
// # Standbys
//
// A [Standby] is a primary's mount that is made, and has its cache filled, before it has an app.
//
// # Goroutines
//
// A Mount owns the FUSE server's goroutines, one that probes for background writes, one that
// prefetches directories, two that read and audit any write log, one that keeps any watch of idle files,
// and one that lets go of kept files; Close ends them.
// The process that serves a mount must not make calls
// on it (package flusher says why), nor change the app's files through the view,
// which the kernel's caches would not show.
package capture
