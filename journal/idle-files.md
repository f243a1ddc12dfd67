# Idle and nameless files: a cut costs what has changed

## Idle files

**Problem.** With 2,000 idle SQLite databases open, a read that touched no file took 106 ms in place of 3. Each pass
called `sync_file_range`, `fsync` and `statx` on every file that was open for writing, since the mount hears nothing of a
cached write. The floor is a cost that does not depend on the number of files.

| How to learn which files are dirty | Verdict |
|---|---|
| `syncfs` | No. It has never waited for FUSE's writeback. |
| Expire an idle file's attributes, so that its next write asks first | No. A write may have passed that check long before it takes the file's lock, and a store through `mmap` never asks. |
| The count of dirty inodes in debugfs | No. It is not an interface, and does not say which. |
| fanotify | No. It misses stores. |
| A program that reads each inode's state at each pass | Not built. It is still a cache miss for each file. |
| **A program on the raw tracepoint `writeback_mark_inode_dirty`** | Built. |

[Capture](capture.md#round-trips-for-a-small-file) had rejected that tracepoint because a stranger's program can drop
perf's records. That is not so of a raw tracepoint, and the kernel counts the runs that it skips. A skip wakes every file.

**Flags, and no ring.** The program hashes the device and the inode to one of 2^18 bits in shared memory, under a summary of
64 words. Nothing can overflow, the program knows no mounts, and a collision only wakes a file for nothing. It is attached only
while some mount of the node has had 32 files to visit, so a plain database never runs it.

**A file that rests counts as closed.** So the write log, the comparison of times and the flusher needed no new state.
`resting.go` has the proof. Three things in it were not obvious:

- A page is marked dirty only *after* the bytes are copied, and another thread can read them in between. The report that
  counts is the earlier one, for the file's times. The kernel skips that within one tick, which is why a file rests only after 30 ms.
- A logged file has dirty pages that no pass flushes. It must leave the log before it can rest, and a database's main file
  is idle between two checkpoints. So that happens only among many logged files.
- A pass lists locks after its instant, and relies on its flush to show that nothing changed meanwhile. So it looks at the flags again when it ends,
  and compares the times of what has woken ([why not more](bugs/a-neighbours-files-froze-an-idle-app.md)).

**What is left of the proof's gap.** The kernel sets a file's mtime a few instructions before it passes the tracepoint. Another
thread could see that mtime, and a cut lack it. No byte has changed by then, and the next cut has it.

These are from a crowded machine, so they are rough. The first two rows are of three nodes on four cores, and the others
are from `go test -run - -bench 'Cut$|ManyStores' ./internal/state/capture`.

| | Before | Now |
|---|---|---|
| A read's median, with no files open and with 2,000 idle databases | 3 and 106 ms | 5 and 7 ms |
| A write's | | 10 and 10 ms |
| An empty cut, with 3, 500 and 10,000 files open | | 62, 67 and 43 µs |
| Files in a pass, with writes spread over 5,000, without the write log | 5,000 | about 20 |
| The same with it | 5,000 | 37 |

**A first rule was wrong.** A logged file left the log after five idle seconds. With writes spread over many stores, 347 then
stayed in each pass. Now the 32 that were written last stay, and the others go.

**What it costs elsewhere.** Two system calls for each pass of a mount that watches, and a short program for each page that
is dirtied anywhere on its machine. A file that wakes is opened again by the flusher, which is one round trip.

Without BPF, every file is visited as before.

### With live readers

A write among 2,000 open databases took 152 ms in place of 11, in one run on crowded cores. Each holds two read locks for life.

| Of all three nodes' CPU | Cause | Now |
|---|---|---|
| 40% | Each move of the reader fenced every file that the primary had locked, and set all those locks again | It fences what the reader has open, and sets the locks that differ |
| 16% | Each pass listed the locks of every file | The same flags, on the tracepoint `posix_lock_inode`, say which to list (`relisting.go`) |
| 8% | Two lists of locks were compared in quadratic time | A binary search |

**It now takes 50 ms, against 13 with no files open,** in one more run. A report still lists all 4,000 locks, and is sorted, sent and parsed at each cut. It would have to be a difference, which changes
what nodes send and store. A reader that has all of the files open still fences them all.

## Files with no name

**Problem.** A sorter's spill of 150 MiB, unlinked before its first write, held reads for 10.7 s on a link of 100 Mbit/s. No
pass flushed it, but the kernel wrote it back, and then it was in the next version.

| Option | Verdict |
|---|---|
| Keep its pages in a local file beside the volume | Not built. Quota, reads, holes and a later link would each have needed a second path. |
| **Leave it in the head's draft, and seal an empty file in its place** | Built. The setters keep a tally of what the file adds to the Sum and the counts, and a seal subtracts that. |

A spill of 100 MiB now ships 704 bytes, and the slowest read beside it takes 0.1 s.

The head reads the file, and is charged for it, as ever. A link only stops the withholding, and passes have flushed such a file
all along, so the cut that has the name has the bytes. Nothing that nodes send or store has changed.

**Two wrong ideas, both caught on paper.** To keep the version's old blocks while the head rewrites the file would let an app hold
many times its quota, by truncating files that it has deleted. To empty the file in the version would free slots that the head still
reads. So only a file that has no block in any version is withheld. A deleted log that is still being written is shipped as before.

**What it costs.** A large `O_TMPFILE` that is linked at last travels in one cut, and is not paced. An overlay's copy-up is sure
to be linked, so it is never withheld: a test of cuts within a copy-up showed the need. Withheld blocks can fill the volume's
memory for new blocks, after which others go straight to the disk.
