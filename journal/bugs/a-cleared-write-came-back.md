# A queued write that had been cleared came back

**How it showed.** `TestSitesThatAreCutOffQueueWrites` failed once on a busy machine: after `queue --clear`, both holders still listed the write that had ended. It did not run again.

**Found by.** A developer, in that test.

**Cause.** A holder had just restarted, so the two were sending each other what they had. A copy that is on its way during the clearing was taken for a repair. The logs do not show the calls, but a test with that order of events fails alike.

**Fix.** Every node that is told of the clearing refuses copies of that write, as one that has ended, for twice as long as a call may last.
At first only its holders did, so a node that was just being sent the write listed it again.
A large copy at below about 1 Mbit/s outlasted that memory. So a holder that was sending a write when it was cleared repeats the clearing to its receivers, once that call has ended.

**Cost.** A node remembers what was cleared for about 90 s, in memory. Of writes that it did not hold it remembers at most 131,072, since a tenant can name any number.
If a write of that ID ends within some 20 s of the clearing, its repair waits for the rest of that time.

**Later.** A holder that the clearing did not reach brought the write back. Now each holder that has cleared it refuses copies with the same stamp, and repeats the clearing to the nodes that were away, for up to a week.
That is a new call, which a node of 60fc4d91 refuses until it is upgraded. `TestAClearingReachesAHolderThatWasAway` shows it.

That duty was at first lost in a restart. After `upgrade finish` it has a log of its own beside the requests, at the cost of two small records for each clearing. A file would not do: the sync that takes the write anew must also end the duty.
A damaged log is ignored whole. The tests are `TestAClearingOutlivesARestartOfTheHoldersThatHeardOfIt` and `TestAStoredClearingSparesAWriteThatWasSentAgain`.

**Tests.** `TestAClearedWriteDoesNotReturnOverAVeryNarrowLink`, `TestACopyThatWasOnItsWayDoesNotBringBackAWriteThatWasCleared`, `TestAClearedWriteDoesNotAppearAtANodeThatHadYetToHoldIt`, `TestAWriteThatStillWaitedWhenItWasClearedIsKeptAndRepaired`.
