# A padded image was charged to other tenants, and spoiled their backups

**How it showed.** One tenant sent a public image with 16 MiB of padding. The next to send it was charged for that, and its backup was too large for it to restore.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** The digest does not cover the pack's compression, and the store keeps the first pack that it is sent.

**Fix.** A tenant's pack is refused if it is larger than its content. A badly compressed one can still cost others up to the size of that content.

**Cost.** None.

**Test.** `TestOneTenantsPackIsNotAnothersImage`.

**Review.** An independent review read the fix, ran its test, and found no more than is said here.
