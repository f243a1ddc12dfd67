# A live reader showed half of a job that holds no lock

**How it showed.** A background job moved coins under a mutex, and the live reader that `check` had recommended showed the middle of the move.

**Found by.** [An attack on readers](../independent-check.md#read-and-not-reproduced), by reading. The black-box check then showed it at 5eba9b2, in `background-job`.

**Cause.** Nothing outside the app marks where such a job begins and ends.

**Fix.** `check` asks a live reader at 40 moments amid writes, and turns `live` down if a fresh process on the same files answers otherwise. At run time, a primary that sees a file change with
no write running, and no write lock held or taken, bars live readers from that very cut on. The bar names the release, and the next primary takes it over from the last cut.

**What remains.** A job whose first changes share a cut with a write makes the same calls as a write that is followed by a finished job. So it is not seen that time, and half of it can show. That is [the tenant's word](../../docs/consistency.md#readers).

**Cost.** An app that changes files without a lock after its answers, at a WebSocket's message or in a read gets snapshots until its next release, even if that was harmless.

**Tests.** `TestAReaderShowsNoHalfOfAJobThatHoldsNoLock`, `TestLiveReadersGiveWayToAJobThatHoldsNoLock`, `TestWhatOnlyAStartUndoesRulesOutLiveReaders`, `TestAJobThatHoldsNoLockBarsLiveReadersForItsRelease`, `TestAppsWithNoJobKeepTheirLiveReaders`.

**Review.** An independent review showed what remains, in `TestAReaderShowsNoHalfOfAJobThatBeginsDuringAWrite`, which is expected to fail. [Three other ways to miss a job](jobs-with-no-lock-went-unseen.md) have been closed since.

**Why that test cannot pass.** Take two apps. In one, a write changes some files and is whole. In the other, it changes the same bytes by the same calls and answers, and a thread that holds a mutex makes the other half 20 s later.
For those 20 s the files, the locks, the port, `health` and the processes are the same, so a live reader is shown the cut in both or in neither. Only the second half tells them apart, and that bars live readers.
"Neither" would mean no live readers for any app that writes without a lock, such as one that replaces a file by rename. It would not end the class either, since each half can be a transaction of SQLite's, with the same mutex around both.

A second review agrees, on one condition: the proof is about what the mount, the port and `health` show. Putting each read to the primary too would tell the two apart, and that is `readers: none`.
The test's own app writes with no lock, so barring all such apps would pass it. That is a choice, and the last sentence above is what shows that no rule closes the class.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestAJobThatBeginsDuringAWriteMisleadsALiveReaderButNoSnapshot`.
