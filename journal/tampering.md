# Tampering: a reader that changes its own files

**The experiments, twins and watches that this page describes are gone.** A reader is now excused only the files that its spec
calls `disposable` ([why](bugs/a-reader-showed-its-own-changes.md)). The page remains for how a store is found, and for what was tried.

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
starts, or three if the file is not there yet or proves not to be disposable, once for each release at each copy, and again for each new place that a live reader stores to. Running it beforehand would cost every app those starts, and would miss an
app that opens its store only when a read comes.

A start counts only if the app became healthy at its first try. Beside sidecars it is started again on the same mount, and two tries of the ticker `alternating` always truncate the same
file first. With a sidecar that opened its port late, one reader in 16 was excused, and all 233 of its answers showed its own ticks. So an app that maps a disposable
file and also exits while it waits for a sidecar must declare that file. `TestAStartThatWasRepeatedShowsNoFileToBeDisposable` holds this.

**The price.** LMDB resets its lock file by stores, which look like any others. We found no sound way to tell that file from
data, so the tenant names it (`disposable`). An app that opens SQLite in WAL mode anew for each request makes and removes
`-wal` and `-shm` in every read, and now gets no use from readers. Its new files cannot be told from records.

## An excuse that goes stale

The fourth attack had an app format its mapped store at every start until a write set the service up. One live reader lived through the set-up, with the file excused,
and then 50 of 50 answers showed its own job's values. An experiment speaks only for the version at which it ran.

| Option | |
|---|---|
| Repeat the experiment on a timer, or for each reader | Only shortens the time of wrong answers. |
| Excuse only files that the spec declares | Sound, but every live service with a `-shm` would lose its readers until its spec changed. |
| Refuse live readers all write locks, so that SQLite stores nothing | SQLite then retries for 10 s and fails whenever no read mark is usable, and we would not see the refusal. Not built. |
| Condemn stores made while no read is running | Under load one always is, and an app that polls its database sets read marks then. Not built. |
| Bind the excuse to the places stored to before the experiment | Chosen, with the next. Alone it misses a job that also ran before the set-up. Lines of 64 bytes hold all of SQLite's read marks, so they need one experiment and not four. |
| Excuse only words that are copied from the same page | Chosen. A read mark is a copy of a word in the header. Alone it misses a job that sets words to zero. |

A live reader's disposable file is therefore flushed after each answer like any other, and compared when it was dirty. For SQLite that is once for each advance, which used to flush the same page itself.
At first this raised the p99 of reads from 4 to 16 ms, in `BenchmarkReads/live/fresh=100` of the reader's package on four shared cores. The node waits in `fsync` for its own FUSE server, and
when that thread has just left Go's network poller, no other polls for 10 ms. Yielding before the first flush after an advance brought the p99 back to between 4 and 6 ms, against 3 to 6 before.
The share of reads served is the same, and the CPU of the whole benchmark about 4% higher, in two runs of each.
In one run each of `BenchmarkReads/live-session` in `bench` (`-state-mib 64 -reads-rate 1200 -length 25s`, on the same cores), all reads were answered on the client's continent before and after,
and the four nodes with readers took 2.16 cores before and 2.22 after.

### Snapshots

A fifth attack built an app that formats one file at every start until it is set up, and from then on moves between that file and another. Its snapshots still truncated the file unread, so the old
experiment excused them, and one showed its own store. A snapshot has only one version, so here the sound rule is affordable: what it stores after it is healthy needs an experiment at that version.
What it stored before is part of its start-up. SQLite sets its read mark while it recovers, so it needs no further experiment unless the app's last act before it is healthy is a write. Such an app's snapshots
take three starts each. `BenchmarkReads/snapshot` served 100%, 90% and 0.1% of reads in one run, as before.

That left the start-up's own stores to an old experiment, and a job that ran at start-up showed its own. They now need a new experiment too if the start-up has changed a place that no earlier one was observed to.
Such a start-up is watched for longer anyway. This narrows the case and does not close it.

### Why a live reader's excuse cannot be made sound

The same attack misled a live reader, with a job that publishes a draft by copying one word. From outside, that is a read mark. Only the app's next start tells the two apart. Two more designs were worked out, and not built.

| Option | |
|---|---|
| Keep an excuse for as long as nothing changes that the app read before it truncated the file | Sound for an app that starts deterministically. But SQLite has by then read its header and the size of its log, which change many times a second. |
| Refuse the reader all write locks on the file, so that SQLite uses one of the primary's marks, and condemn every store | No excuse is needed. But an app that begins its reads with `BEGIN IMMEDIATE` would then answer with an error where it now answers rightly, and we cannot tell that refusal from those that SQLite expects. That trades a contrived wrong answer for a likely one. |

What remains is to excuse only declared files. That would change the spec of every such app, so it is a decision about the product.

## Start-up

A snapshot reader must be allowed to recover. A job that runs every 2 ms has written by the time that the app is healthy, and
accepting all of the start-up accepted that too. So stores through mmap are never accepted, and a start-up that wrote by system
calls is followed by a watch of the same length.

That was not enough. We had thought of tickers, which wait before their first run. An independent attack used the commoner
`for { work(); sleep() }`, and every one of 4,370 answers showed the reader's own first run, even after 56 readers had been caught at their second.
Now the first reader that wrote while starting is observed for 12 s, and files that any reader has changed after its start-up lose the allowance for
that release. The price is that an app which writes one file both at start-up and later, as PostgreSQL does, gets no use from readers.

Two kinds of job still passed. One had nothing to write while the first reader was observed, so the 12 s now belong to each file that is first seen written at start-up, or to the
directory in which files are made or removed. The other rests for longer than any observation.

| Option | |
|---|---|
| Forbid all recovery | Ends readers for every app with a pid file or a journal to replay. |
| Refuse a start-up whose bytes differ between two starts | Ends them for an app that saves the time of its start, or salts a new journal. |
| Refuse an answer that differs between two instances | Ends them for an app that has a pid file and names its instance in its answers. |
| Ask a second instance only if its start-up wrote other bytes | Chosen. It costs one more start for each observation, and for such apps a second container until 1,000 answers have been compared. |

`driftwell check` makes the same comparison. It used to take whatever differed between two starts for noise, and gave at most a warning.
What is left is in [open.md](open.md#promises-and-availability).

## Can the tests fail?

`TestAReaderNeverShowsItsOwnBackgroundWrites` runs seven kinds of background writer, at two speeds, under both kinds of reader.
`TestAJobThatBeginsAfterSetUpNeverShows`, and the hourly jobs of `TestAJobThatRunsAtStartUpIsNotTakenForRecovery`, showed a reader's own tick before these rules.
