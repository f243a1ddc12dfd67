# Capture: a cut that kill -9 could have left

All figures are from one shared 32-core virtual machine (Linux 7.3) whose speed changed by a factor of two or more
with its other load. Compare figures only within a table.

## The cut

**Problem.** The kernel's writeback cache makes FUSE fast enough, but then names reach the view at once and data
only when flushed. A single flush can show a rename without the bytes written before it.

**Choice.** Repeat flush passes until one changes nothing, and seal only if that is still so with changes locked
out. The proof is in the comment of `internal/state/capture`. After six passes the app is frozen, for progress only:
an early thaw or a failed freeze cannot spoil a cut, so the container's watchdog need not be able to fail one.

**Evidence.** A child writes a lap number to six files in turn (write, mmap after close, rename, append, truncate,
write) and never syncs. `go test -v -run 'Atomic' ./internal/state/capture`, one run:

| | Cuts | Impossible states | Freezes |
|---|---|---|---|
| one flush, writer never rests | 131 | 100 | |
| passes, writer never rests | 625 | 0 | 500 |
| passes, writer rests up to 2 ms after each lap | 5,495 | 0 | 9 |

An app that writes without any pause is frozen for most cuts. One that writes two files every 2 ms (`slow` in
`test/apps`) was not frozen once in 1,501.

**Rejected on paper.** Holding namespace requests at the server during a cut, to make passes converge: rename,
unlink and truncate wait with the inode locked, and fsync needs that lock.

## What a pass costs

A round trip to the server cost 88–96 µs here, and a bare pipe between two processes 72–81 µs (17 and 5 µs when
pinned to one CPU). So the time goes in waking idle CPUs, not in go-fuse, and the thing to save is serial round trips.

Starting every file's writeback with `sync_file_range` before the fsyncs overlaps them. Medians of three
interleaved runs of `go test -run - -bench Cut ./internal/state/capture`, in µs for a whole cut:

| Open for writing | Dirty | fsync alone | Started first |
|---|---|---|---|
| 3 | 0 | 75 | 74 |
| 3 | 3 | 893 | 564 |
| 500 | 0 | 472 | 639 |
| 500 | 3 | 1,898 | 1,806 |

fsync stays because it also delivers the kernel's mtime, and because, going by how older kernels copied pages for
FUSE writeback, `sync_file_range` would not wait there. No older kernel was tried. Not done: visiting only recently
dirty files in all but the last pass, which should nearly halve the last row (an estimate).

Quaystall on a new database, eight clients, a cut every 2 ms, with no encoder, ledger or log. Medians of three of
`go test -tags seccomp -run - -bench Capture -benchtime 3s ./internal/replica/reader`:

| | Bookings/s | Cut p50 | Cut p99 | Passes | Freezes |
|---|---|---|---|---|---|
| the container on a plain directory, syncs off (a one-off variant) | 9,239 | | | | |
| on the mount | 4,126 | 0.54 ms | 3.2 ms | 2.0 | none |
| beside 4,800 reads/s in the same container | 3,971 | 0.62 ms | 3.5 ms | 2.2 | none |

**A wrong guess.** A writer that streamed into the cache stalled for 344 ms, and not after the mount's
`strict_limit` was turned off, so dirty-page throttling looked guilty. Four longer runs each of the default,
`strict_limit=0` and a `min_bytes` floor all showed stalls of 30–90 ms at the same spacing (and the default one of
246 ms). That fits the probe's fsync holding the inode's lock, which is fair back-pressure. Nothing is tuned.

Since then the server has been replaced, and pages trickle in before a cut: see [the write path](write-path.md#the-flush).

## The flusher

A node killed while it waits for its own mount never dies, so a second process makes those calls. There is one
for the node, not for each mount, because each is a copy of the whole binary. It opens files by
`open_by_handle_at`, with the inode number, so renames do not matter and the app sees no magic names.

Cache notifications for live readers can block in the same way, and need `/dev/fuse`, so they cannot move out.
The flusher therefore also aborts every mount when the node's first threads die (a parent-death signal; the
socket stays open while any thread is stuck). Without that signal `TestKilledNodeLeavesNothingHanging` hangs.
What is left: if node and flusher get SIGKILL together, in the instant of such a wait, the mount has to be aborted
by hand.

## Round trips for a small file

**Problem.** Two rounds in 40 of the [soak](soak.md#the-closing-audit-of-many-small-files) failed because an app took over 5 s to read a few thousand
small files on a cold mount. On a crowded machine a round trip can cost a whole time slice, so only their number matters.

Requests that the app waits for, for each file that Go's `os.ReadFile` reads (`go test -run - -bench SmallFiles -benchtime 1x ./internal/state/capture`;
the earlier figures are from reading the code). A release follows each, in the background. `driftwell_mount_requests_total` counts the same on a node.

| With locks tracked | Before | Now |
|---|---|---|
| cold, on either kind of mount | 4: lookup, open, read, flush | 1.05: open |
| warm, on a reader's | 2: open, flush | 1: open |
| warm, on a primary's | 3: open, getattr, flush | 1.03: open |

- **Lookups.** After eight first lookups in a directory, the flusher lists it, and is answered with the attributes of the next 512 entries.
  Answering the app's own listings in that way would not have helped, because this app never lists.
- **Getattrs.** Under the writeback cache every close makes the kernel forget the file's count of blocks, so the next `fstat` asks again.
  Eight of those in a directory bring on the same listing.
- **Reads.** A file of up to 32 KiB is stored in the page cache before its first open is answered.
- **Flushes** served only to tell whether the holder of an `flock` had closed its file. A lock is now refused once the mount has been idle for
  an instant, which shows that no release is on its way.

With one round trip for a cold file and two for a warm one, seed 2386459530 still failed once, on two cores of a machine with a load of 46 on 32.
So the one that is left had to stop waiting for other processes' time slices. Microseconds for each cold file on a reader's mount, in five or six runs
on a quiet machine (the same benchmark with 4,000 files, under `taskset`, beside three busy loops for each core):

| How the server waits for the next request | 2 cores, idle | 2 cores, crowded | 8 cores, crowded |
|---|---|---|---|
| in the runtime's poller, as before | 96–129 | 312–1,192 | 335–2,197 |
| blocked in `poll` | 75–89 | 275–5,359 | 226–1,361 |
| the same, locked to its thread | 101–117 | 231–3,403 | 252–856 |
| that thread at nice -10 | 109–125 | 438–5,664 | 213–647 |
| that thread real-time | 108–159 | 105–578 | 113–440 |
| that thread with a time slice of 0.1 ms (**kept**, while opens come one after another and [polling fails](round-trips.md)) | 94–118 | 197–441 | 174–501 |

Real-time scheduling was not chosen because a tenant could then take a core from its neighbours. The short slice gives no larger share.

That seed failed again on an idle machine, because its nodes are built with the race detector. There `sync.Pool` drops a quarter of what it is given, so every few
requests allocated 132 KiB. Three more changes followed: buffers come from a `reuse.Stack`, the server polls for the next open, and once an app has opened 256 small
files, a primary's mount prefetches all the rest in the background. The seed then passed four times in four. Microseconds for each file on a primary's mount,
two or three runs each on a busy machine, with an app that is built normally:

| | Cold | Warm | Cold, race detector | Warm, race detector |
|---|---|---|---|---|
| before those three | 103–120 | 84–87 | 267–306 | 157–197 |
| **now** | 66–86 | 58–75 | 143–145 | 106–111 |
| no opens sent at all (a trial, unsafe) | 31–35 | 21–22 | | |
| a plain directory | | 12–14 | | |

On a quiet machine, three runs gave 72–82 cold and 54–58 warm on a primary's mount, 75–79 and 48–55 on a reader's, and 13–14 in a plain directory.

**Why opens are still sent.** The kernel can be told to stop, but only for a whole mount and for good, and it then sends no releases either. A cut needs both, to
know which files can have dirty pages. So does a reader, to find its app's stores through mmap, and `flock` needs the release. Other ways to learn of dirty files were
weighed and not built:

| | |
|---|---|
| `syncfs` | It starts FUSE's writeback and does not wait for it. Waiting for the mount to be idle misses writes that the kernel holds back during a truncation or an fsync. |
| The tracepoint for dirtied inodes | Exact, as long as no record is dropped in silence. But any BPF program on the same tracepoint can drop them, as can a processor that comes online. A lost write would then hang on a stranger's monitoring. |
| fanotify | It does not say that an open is for writing, and merges events, so opens and closes cannot be counted. Asking by taking a lease can make the app's own open fail. |

## Round trips for a rollback journal

Requests for each booking of an app that opens SQLite anew each time, from `driftwell_mount_requests_total` at 150 bookings a second. Releases and forgets are not waited for.

| | | Why |
|---|---|---|
| write | 4 | Each close writes the file out. |
| setattr | 4 | The times of both files at their close, the journal's at its unlink, and presumably SQLite's `fchown`. |
| getattr | 4 | The kernel forgets a directory's attributes when a name in it changes, and a file's at each close. |
| open, create, lookup, unlink | 2, 1, 1, 1 | One open is mostly the flusher's. An unlinked name is not remembered as absent. |

The reasons are from reading the kernel, and were not traced. (The directory's getattrs [were the mount's own doing](file-work.md).) Two flushes have gone. The rest is the kernel's own policy under the writeback cache, which no answer of the
server's changes. Without `default_permissions` the directory's getattrs would go, but the server would have to check permissions itself, and the mount could not be ID-mapped.

What those round trips cost, and the ways of making them cheaper, are in [the cost of a round trip](round-trips.md).

## Errors

The kernel marks a page clean even if its writeback failed. So that failure is kept by the server and fails every
later cut. The price is that an app which outgrows its quota through the cache is not given ENOSPC by `write`:
its primary has to start again from the last commit.

## Not supported

Extended attributes ([added later](file-metadata.md)), `O_TMPFILE` and device files. `SEEK_HOLE` [came later too](file-work.md#what-programs-expect). atime
changes only when it is set.
