# A live reader showed half of a job that holds no lock

**How it showed.** A background job moved coins under a mutex, and the live reader that `check` had recommended showed the middle of the move.

**Cause.** Nothing outside the app marks where such a job begins and ends.

**Fix.** `check` asks a live reader at 40 moments amid writes, and turns `live` down if a fresh process on the same files answers otherwise. At run time, a primary that sees a file change with
no write running, and no write lock held or taken, bars live readers from that very cut on. The bar names the release, and the next primary takes it over from the last cut.

**What remains.** A job whose first changes share a cut with a write makes the same calls as a write that is followed by a finished job. So it is not seen that time, and half of it can show. That is [the tenant's word](../../docs/consistency.md#readers).

**Cost.** An app that changes files without a lock after its answers, at a WebSocket's message or in a read gets snapshots until its next release, even if that was harmless.

**Tests.** `TestAReaderShowsNoHalfOfAJobThatHoldsNoLock`, `TestLiveReadersGiveWayToAJobThatHoldsNoLock`, `TestWhatOnlyAStartUndoesRulesOutLiveReaders`, `TestAJobThatHoldsNoLockBarsLiveReadersForItsRelease`, `TestAppsWithNoJobKeepTheirLiveReaders`.

**Review.** An independent review showed what remains, in `TestAReaderShowsNoHalfOfAJobThatBeginsDuringAWrite`, which is expected to fail. By reading, a job's first change is also missed if it is the first after a write that took a lock.
