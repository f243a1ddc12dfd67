# A neighbour's files froze an idle app

Found by a review, before any release had it.

**What happened.** A file that [rests](../idle-files.md) shares its flag with other files of the machine. A pass in which one
woke was never the last, whoever had raised the flag. So with 10,000 idle files, a stranger who touched 5,000 to 20,000 new
pipes a second made cuts repeat, and then freeze the app. With live readers, whose passes are long, one cut took 2.9 s.
A thousand such passes would have failed the mount.

**Fix.** A write moves a file's times before it changes a byte, and an empty pass already compares the times of every file
that is awake. So a wake alone no longer counts. A file in doubt is not compared, and so is woken before the pass.

| 10,000 idle files, 20,000 pipes a second, 3 s on a crowded machine | Cuts | Passes | Freezes |
|---|---|---|---|
| Before | 719 | 891 | 9 |
| After | 481 | 481 | 0 |
| Before, listing locks | 72 | 154 | 3 |
| After, listing locks | 50 | 50 | 0 |

The machine was busier for the second runs, so compare only passes with cuts.

**Tests.** `TestFilesThatWakeForNothingCostACutNoPass` fails without the fix. `TestAPassIsNotEmptyIfAFileThatRestedHasChangedSinceItsListing` guards the other side.

**Two tests also depended on strangers.** Those of resting waited until every file rested, which a busy neighbour can prevent.
And `TestASmallDisposableFileIsCopiedInOnePassAndALargeOneIsFlushed` had failed in a spell. A first guess was that the kernel skipped
the tracer of locks, but it skipped none beside eight processes that took locks without a pause. The kernel's own writeback gives the same
failure: in most runs beside a loop of `syncfs`, and in one of 60 with a low limit on dirty pages. The test now counts passes in a round that had no writeback, which a flush never gives.
