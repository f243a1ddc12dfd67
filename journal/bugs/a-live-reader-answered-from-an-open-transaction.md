# A live reader answered from a transaction that it had left open (open)

**How it showed.** A Python app on SQLite in WAL mode has one connection, and its start-up calls `fetchone` on a cursor that it keeps. The primary sees its own writes. A live reader that had started before the first write stayed in that read transaction, and showed the old rows under each new version.
`check` turns the app down for `live`, as it should.

**Found by.** Not recorded.

**Cause.** The reader holds a read lock between requests. That is allowed if the primary holds it too and has taken no write lock there since, which is so here: the primary has the same open transaction.

**Why no fix is possible.** A sound app on SQLite does the same with another byte of the same file. Its primary write-locks that byte at start-up, both then hold a read lock on it for good, and the primary changes the database meanwhile.
Only SQLite knows that one byte means "this file is in use", and the other "I am reading an old state". To end every reader that holds a lock between requests would leave no live readers for SQLite in WAL mode, and so none for Quaystall.
Nor would it do to demand a new lock for each read: one process's connections share their locks, so a sound read often takes none, and another connection's would pass for this one's.

It is one more app that answers from memory, which is [the tenant's word](../../docs/consistency.md#readers). So is one that keeps the last file that it was pointed to, or that waits for `inotify`.
Each makes the same calls as a sound app that keeps an unused file, watch or lock, and whose answer has not changed.

**Tests.** `TestALiveReaderDoesNotAnswerFromATransactionThatItLeftOpen`, which is expected to fail.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestATransactionThatIsLeftOpenMisleadsALiveReaderButNoSnapshot`.
