# `health` vouched for a half that it had waited out

**How it showed.** A write gave up half way and answered 200, and the app undid it half a second later. Its `health` waited for the same mutex, as it would on a server with one thread, and then succeeded. A live reader showed 90 coins of 100 in 8 of 1,131 answers.

**Found by.** The second reviewer of the fix for [`health` after a write](nobody-asked-health-after-a-write-that-succeeded.md).

**Cause.** The answer spoke of the files as they were after the repair, and was taken for the cut that had been sealed before it.

**Fix.** After the answer one more pass brings in what the kernel has cached. The cut is shown only if the mount has then counted no change since its seal. Otherwise the next one is, which has the repair.

**Cost.** Readers skip a cut whenever a job, or `health` itself, changes a file while that is asked. A backup's pause could so end with no quiet cut, and now goes on cutting for up to a second until it has one. A service that is unhealthy or runs a command has its writes held for that second too.
A `health` that reads SQLite changes its `-shm`, unless that is `disposable`. Readers then get only the later cut, and may find nothing to change in it, so that no warning names the file.
The pass takes 0.3 ms for Quaystall. At 80 writes a second, in three runs of three seconds each way on a busy machine, a write's median wait was 11.4 to 11.6 ms without it and 11.5 to 11.8 ms with it.
The far copy answered 94% of the reads that came straight after their write without it, and 97% with it.

**Review.** The first fix made no pass, since one had [tripled the wait of writes](nobody-asked-health-after-a-write-that-succeeded.md). An independent review tried a repair made only through `mmap`, and one in a file that stays open: 3 of 196 answers and 2 of 197 showed the half.
It also found that the pass had spent its time idle. The answer of `health` woke the cut on the thread that watched for the mount's requests, the pass blocked that thread, and Go's runtime looked again only after 10 ms.
Yielding first wakes another thread, which took the pass from 11 ms to 0.3 ms. No test guards that, since it would depend on timing.

A second review read SQLite's index in the memory of the primary and of its readers, with `-shm` undeclared: the mark was set before each of 11 reads at a reader, and the same after it. So those readers change nothing, and no warning is due.
Under twelve writers they answered 12 to 21% of the reads that came straight after a write, against 96% with the index declared, and `status` does not say why. No answer was wrong.
It showed the pause without a quiet cut only in a unit test. Real apps got a quiet backup before that fix too: Quaystall under 96 writers, and one whose `health` writes with no lock, which bars its live readers.

**Tests.** `TestAPauseEndsInAQuietCutThoughHealthChangesAFile`, `TestAPauseDoesNotWaitLongForAnAppThatStaysUnhealthy`, `TestReadsAreRightIfHealthChangesAnUndeclaredIndex`, `TestACutIsNotShownIfFilesChangeBeforeHealthAnswers`, `TestACutIsNotShownIfFilesChangeInTheCacheBeforeHealthAnswers`, `TestAReaderShowsNoHalfThatWasMendedInTheCacheWhileHealthWaited`.
