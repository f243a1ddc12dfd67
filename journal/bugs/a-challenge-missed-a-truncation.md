# A challenge missed a truncation

**How it showed.** A request with a key and no credentials truncated a file, or changed its mode, owner or times, and got 401. With credentials
the same key ran again, so the change was made twice. That breaks P24.

**Found by.** An independent test of request IDs, at 73141ac5.

**Cause.** `markChallenge` asks `Mount.Changes` whether the app has had an effect. A primary's `SetAttr` adds to that count only if the service has live readers.
A new mtime alone never counted.

**Fix.** Every mount counts those changes. An mtime counts unless it is the kernel's late word on a write, which comes with a handle.
A move's wait for a long streamed write, and a live reader's hold, go by the same count.
A truncation to the same size still counts as no change, since lock files are opened so.

**Test.** `TestAPrimaryCountsTruncationsAndChangesOfAttributes`.
