# One queued write kept ending the primary

**How it showed.** A queued write made the app write past its quota. The primary restarted again and again.

**Cause.** Such a write is undone with its ID, and refused as `full`. Its holders took that for a reason to wait and send it again.

**Fix.** They are told `undone`. The next delivery only has the ledger record the write as in doubt, so it is listed, and no holder can run it again.

**Cost.** Other queued writes that were running at that moment are listed too. Each holder may still end the primary once.

**Test.** `TestOneQueuedWriteCannotKeepEndingThePrimary`.
