# Readers for real apps

Two rules kept readers from most real apps. Any app that sends mail needs `outbound: true`, which [ended all readers](bugs/a-reader-answered-without-the-outside.md).
And Django and PHP open SQLite for each request. In WAL mode a copy then served 0 of 30 reads, against 28 with a connection held open.

## Calling out

The objection to condemning only a reader that had tried to connect was that an app can see that it has no network without trying. So a reader now gets the same route, resolver and diversion as the primary.
Its connections and queries arrive at two sockets from which nothing is ever taken.

| How to know that it has called | |
|---|---|
| A goroutine accepts, and sets a flag | An app with a short timeout could respond before the flag is set. Not built. |
| An nftables counter | Sound, but a netlink round trip for each response, and nothing wakes the node for a read that hangs. Not built. |
| **`poll` on the two sockets after each response** | Chosen. The kernel's queue is the record, and Go's poller gives the wake-up. |

Other UDP goes nowhere at the primary either, so it need not count.

Nothing says which read made the call. But the call gets no reply, so the reads that are still running 100 ms later are blamed. One that does not wait is blamed only the second time in a row, since a job may have called.
A wrong guess costs only time.

## SQLite with a connection for each request

To read, the first connection makes an empty `-wal` and a `-shm`, and the last removes both. The `-wal` cannot be called disposable, since at the primary it holds data.

| Option | |
|---|---|
| Excuse any file that stays empty | A job's `touch done` would show. That is [the old bug](bugs/a-reader-showed-its-own-changes.md). |
| Only if it is gone again by the response | Overlapping reads keep it there, and a passing marker would still show. |
| **Give the new file no name** | Chosen. The caller gets a descriptor, and lookups and listings show the committed version. SQLite takes an empty log for none anyway. One byte in the file condemns the reader. Removing the primary's empty one does nothing. |

An app that makes a file and cannot find it might fail where the primary would not. So this is done only for a name that the tenant has nearly declared: one that differs from a disposable name only after its last hyphen.
That is the one place where Driftwell leans on how a store names its files. A wrong match shows nothing of the reader's own.

Two more rules had to give:

- A live reader could only store into a disposable file through `mmap`, or its counters might collide with the primary's. Now it may change one in any way, but a move undoes that, and ends a reader that still has the file open.
  The first attempt excused only files of the reader's own making. It passed with one writer. At 200 requests a second all three readers were demoted within a second, by cuts that held a `-shm` which the primary had yet to lock.
- At the primary, `health` and reads make and remove the empty `-wal` too. A cut that fell there would pass for a job that holds no lock. Such changes no longer count.

The copy now serves 28 of the 30 reads, and the other two come while it starts. In `TestSQLiteUnderLoad/reopening/live`, one container followed 400 writes and served all 2,320 reads.
On three sites at 200 requests a second, a fifth of them writes, readers served 99.6% of 4,914 reads and none was demoted, in one run on three shared cores.

A version in which the primary has left a log behind with no connection open still costs a reader its place, since it would checkpoint that log. The read goes to the primary, which tidies up.
