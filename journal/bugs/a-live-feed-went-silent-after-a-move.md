# A live feed stayed open and silent after a move

**How it showed.** A read sent a snapshot of 1.5 MB in chunks, and then a line for each write. After a move or a failover its client
got neither the later lines nor an end, and so never reconnected. With a snapshot of 100 kB, or at 60fc4d91, the stream broke off.

**Found by.** An independent review of resumed downloads, before their release.

**Cause.** A stream that brings 1 MiB in its first second counts as a download. The gateway repeated the read, and passed over
the new events while it waited for as many bytes as its client had.

**Fix.** Only a download with a length, `Content-Disposition` or `ETag` is repeated.

**Tests.** `TestAFeedThatBeginsLikeADownloadEndsWithItsPrimary`.

**Cost.** A move breaks off an export that has none of those, as at 60fc4d91.
