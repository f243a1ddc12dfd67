# A primary stayed on a full disk

**How it showed.** A primary's disk went down to 200 MiB, and three other sites had 480 MiB each. Every write got 503 `full`, until an operator moved it.

**Found by.** An independent test at 168e7f81.

**Cause.** A handover asked for 512 MiB, while writes need 256, and there was no second choice.

**Fix.** If no voting copy is well clear, the primary goes to one that would take the write, with 16 MiB to spare.

**Cost.** A primary may have to move again soon.

**Tests.** `TestAFullPrimaryGoesToABackupThatHasJustEnoughRoom`.
