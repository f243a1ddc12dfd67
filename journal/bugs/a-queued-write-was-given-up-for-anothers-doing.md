# A queued write was given up for another's doing

**How it showed.** In a review. A live write took the app past its quota while a queued one was running. The queued one was listed as in doubt, and never ran.

**Found by.** The second reviewer of the fix for [a queued write that kept ending the primary](one-queued-write-kept-ending-the-primary.md), who gave one of its known costs a test.

**Cause.** Its holder knew only that none of its own deliveries had overlapped with it.

**Fix.** Every write that is undone gets a second try, which the primary runs alone: the gate is shut until earlier writes have committed, and then until a committed cut has this one's ID. Only if that is undone too is it given up.
The member counts the tries for all holders, so a guilty write ends its primary twice in all, where it could do so twice for each holder.

**What remains.** A write that has run for over a second is not waited for, nor can the app's own jobs be. If one of those passes the quota during the second try as well, the write is listed as in doubt, like any that was running in a fault.

**Cost.** Other writes wait for two commits and that write, and for about 2 s at most. A primary of 5eba9b2 ignores the new flag.

**Tests.** `TestAWriteIsNotGivenUpForWhatAnotherDid`, `TestAQueuedWriteThatWasUndoneIsKeptApartFromOthers`, `TestAQueuedWriteEndsThePrimaryOnlyTwice`, `TestAWriteThatRunsAloneHoldsUpOthersOnlyBriefly`.

**Review.** An independent review read the second run for a double effect, and found none: it too begins with a look in the ledger.
