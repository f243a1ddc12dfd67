# Tampering: a reader that changes its own files

The rule, why it is sound and its limits are in the comment of `internal/replica/reader/tamper`.

## The problem

A reader runs the whole app, background jobs included. The first version noticed system calls that changed a file which the
reader had been given. It ignored stores through mmap, because SQLite makes those in order to read, and files that the
reader made itself. An app with a mapped store and a background writer then answered some 60,000 reads in three minutes
from commits that only its reader had made. Our test apps had mmap, and had a background writer, but none had both.

## Finding a store

| Option | |
|---|---|
| Refuse shared writable mappings | Breaks every app that maps its store only to read it. |
| Compare the pages with the volume | Misses a store that is reverted, and costs a read of every mapped page. |
| Flush on a timer | Leaves the answers between two flushes. Holding them until the next adds its period to every read. |
| `cachestat` after each answer | Walks all of a file's cached pages. |
| Have the flusher make a pass after each answer | Two wake-ups, about 0.2 ms ([readers.md](readers.md)), and SQLite's `-shm` would be written back each time. |
| **`fsync` after each answer, from the node, on each writable file that is not disposable** | Chosen. For a clean file it is one system call that waits for nobody. |

`fsync` and not `sync_file_range`, because it also takes the file's lock. A `write` reaches the page cache, where other
threads can see it, before it reaches the server.

## Which stores are harmless

| Option | |
|---|---|
| Files whose name ends in `-shm` or `lock.mdb` | Driftwell knows no format. |
| Files that the app write-locks at start-up and then shares | Covers SQLite and LMDB. But an app may guard its data in just that way. |
| Files that the app truncates at start-up | Wrong for an app that reads the file first and writes it back (the ticker `rebuilt`). |
| Files that it truncates unread | Wrong for an app that copies between two files in turn (the ticker `alternating`). |
| Names that it truncates unread at two starts in a row | Wrong if those two files then exchange their names (the ticker `swapped`). A third independent attack found this. |
| Files that one start makes or truncates unread, and the next truncates unread, told apart by inode | Wrong for an app that makes a spare file for its next start, and then renames it into place (the ticker `prepared`, from a fourth attack). An app could also point a symbolic link at the spare, so making a file no longer counts. No test shows that case: our attempt was caught anyway, for changing its link at every start. |
| **Files that it truncates unread at two starts in a row**, told apart by inode, and that it has not renamed or linked | Chosen. A reader that has renamed any directory gets no excuse at all, which is simpler than following paths. |

The experiment runs when a store is first seen, beside the reader, which keeps its answers back meanwhile. It costs two
starts, or three if the file is not there yet or proves not to be disposable, once for each release at each copy. Running it beforehand would cost every app those starts, and would miss an
app that opens its store only when a read comes.

**The price.** LMDB resets its lock file by stores, which look like any others. We found no sound way to tell that file from
data, so the tenant names it (`disposable`). An app that opens SQLite in WAL mode anew for each request makes and removes
`-wal` and `-shm` in every read, and now gets no use from readers. Its new files cannot be told from records.

## Start-up

A snapshot reader must be allowed to recover. A job that runs every 2 ms has written by the time that the app is healthy, and
accepting all of the start-up accepted that too. So stores through mmap are never accepted, and a start-up that wrote by system
calls is followed by a watch of the same length.

That was not enough. We had thought of tickers, which wait before their first run. An independent attack used the commoner
`for { work(); sleep() }`, and every one of 4,370 answers showed the reader's own first run, even after 56 readers had been caught at their second.
Now the first reader that wrote while starting is observed for 12 s, and files that any reader has changed after its start-up lose the allowance for
that release. The price is that an app which writes one file both at start-up and later, as PostgreSQL does, gets no use from readers. What remains is a job that
writes at the start and then rests for over 12 s. It cannot be told from recovery that shows, and only comparing answers, as `driftwell check` does, finds it.
A third attack showed that a job of any period passes too, if it had nothing to write while that first reader was observed ([open.md](open.md)).

## Can the tests fail?

`TestAReaderNeverShowsItsOwnBackgroundWrites` runs seven kinds of background writer, at two speeds, under both kinds of reader.
