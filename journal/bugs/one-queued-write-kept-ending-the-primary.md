# One queued write kept ending the primary

**How it showed.** A queued write made the app write past its quota. The primary restarted again and again.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Such a write is undone with its ID, and refused as `full`. Its holders took that for a reason to wait and send it again.

**Fix.** They are told `undone`. The next delivery only has the ledger record the write as in doubt, so it is listed, and no holder can run it again.

**Cost.** Each holder may still end the primary twice. A queued write that was its holder's only delivery is listed too if another write, or a full disk, ended the primary.

**Test.** `TestOneQueuedWriteCannotKeepEndingThePrimary`.

**Review.** An independent review put one such write into a backlog of 200, and 23 others were given up with it. Writes that were undone together are now tried again one at a time (`TestOnlyTheWriteThatEndsThePrimaryIsGivenUp`).
A second review gave the last of the costs a test, and [it is gone](a-queued-write-was-given-up-for-anothers-doing.md).
