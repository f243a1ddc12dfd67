# Nobody asked `health` after a write that succeeded

**How it showed.** A write moved half of the coins, gave up, and answered 200. The app failed `health` until it had undone that. Half of all reads at a live reader showed 90 coins of 100.

**Found by.** Not recorded.

**Cause.** `health` was asked only when something gave cause: a 5xx, a job's lock, or the end of a lock's owner. Each review found another way to leave half of the work and give none.

**Fix.** It is asked about every cut that live readers could be shown and that has a write's or a command's changes, after the seal. If it does not succeed within a second the cut goes out as one that no reader may show, and a later one follows once it has.
The other causes stay. They cover jobs, specs with no `health`, and a supervisor that recovers between the seal and the question.
A `health` that takes over 5 ms is asked at a later cut, and for the rest of its time it may shut the gate for one part in ten. The cuts between are shown to no reader. A drain always asks, since a backup may be waiting for its cut.
Another cut follows within 50 ms. A write lock that `health` takes, as a read of SQLite does, would otherwise excuse the next change, and a job with no lock would [go unseen](jobs-with-no-lock-went-unseen.md) after each write.

Always waiting for a later cut was tried first. It passed the test, but under steady writes the next cut has changes too: Quaystall's readers answered 92% of its reads in place of 98%, at 300 writes a second.

**What remains.** `health` can only be sampled. An app whose `health` fails a moment after it was asked is, up to then, the same as one whose `health` stays good, which is [the tenant's word](../../docs/consistency.md#readers).

**Cost.** With live readers, the primary's app gets a request for `health` at each such cut, and the cut's answers wait for it: about 0.5 ms for Quaystall.
Under steady writes, reads that need the latest of them go to the primary if `health` takes well over 5 ms, or refuses them for a rate limit. A `health` that changes a file with no lock passes for a job, even if it removes the file again, and snapshots then stand in.

**Review.** An independent review measured the first form of this fix, which asked at every cut, waited for 100 ms, and then made another pass over the files. That pass took 12 ms, and slow seals are spaced out, so it tripled the wait of Quaystall's writes. (The pass is [back, at 0.3 ms](health-vouched-for-a-half-that-it-had-waited-out.md).)
Three nodes 4 ms apart shared three cores of a busy machine. Quaystall's rows are from three runs of five seconds each, in turn, and the others from one.

| | Without the fix | Its first form | Now |
|---|---|---|---|
| Quaystall at 80 writes a second: a write's median wait | 13 to 14 ms | 38 to 43 ms | 13 to 15 ms |
| Its highest rate of writes, from 128 clients | 1,340 to 1,460 a second | 1,110 to 1,330 | 1,300 to 1,480 |
| One thread, and a `health` of 40 ms: the median wait of one client's writes | 12 ms | 117 ms | 12 ms |
| The same with 300 ms | 14 ms | 617 ms | 14 ms |
| In those two, reads of the latest write that a reader answered | nine in ten | not measured | almost none |

A `health` that appends to a file under `state`, with or without a lock, caused no loop of cuts. Such an app had no readers before either. Long polls changed nothing.

A second review found that drains, which ask out of turn, each added to the wait for the next turn, so that readers could stay minutes behind the last write. They no longer do. It also found [a `health` that waits](health-vouched-for-a-half-that-it-had-waited-out.md).
It read at all four levels from both kinds of reader, amid moves and writes that gave up half way, with a `health` of 0, 30 and 300 ms. No answer was half done or too old.

**Tests.** `TestReadersCatchUpSoonAfterManyDrainsThoughHealthIsSlow`, `TestAReaderShowsNoHalfOfWorkThatOnlyHealthGivesAway`, `TestAWritesChangesAreShownOnlyIfHealthSucceedsAfterThem`, `TestTheLockThatHealthTakesDoesNotHideAJobThatHoldsNone`,
`TestASlowHealthTakesLittleOfTheWritesTime`, `TestADrainEndsInAQuietCutThoughHealthIsSlow`, `TestOnePassOverTheFilesFollowsHealth`.
