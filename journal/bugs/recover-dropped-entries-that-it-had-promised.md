# `recover` dropped entries that its plan had counted on

**How it showed.** At an entry that did not fit its copy, a recovery went on with what it had, though another copy was sound. Only an event said so.
By reading, a second group's first entry could also outrank the whole of the chosen history, if its holder had not yet saved the restart that shows the fork.

**Found by.** A reviewer of the fix for [`recover`](recover-lost-writes-that-had-survived.md).

**Cause.** A plan knows only where logs begin and end, and a later term always won.

**Fix.** The founder tries the other logs, and then fails. It remembers where its copy ends, so the next plan prefers another copy or names the loss. A log that it does not use up is set aside.
A log that has left a copy's history before a configuration which is known to be committed is not used.

**Cost.** The command must be run twice.

**Tests.** `TestRecoverSaysBeforehandThatAnEntryDoesNotFit`, `TestARouteDoesNotLeaveWhatIsKnownToBeCommitted`.

**Review.** An independent review read the fix and found nothing.
