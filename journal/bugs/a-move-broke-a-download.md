# A move broke off a large download

**How it showed.** A download of 200 MiB from a read route ended early when the primary moved.

**Found by.** It was a known limit, which an independent test at 60fc4d91 repeated.

**Cause.** A response of over 64 MiB is a stream, which ends with its app.

**Fix.** The gateway repeats the read, and goes on if the headers about the body and a hash of the bytes already sent are the same. That covers a failover too.
To drain it into the spool first would hold up the move, and fail for a download that is larger than the disk.

**Cost.** The beginning crosses the link again while the client waits, so one of over 64 GiB is not repeated. Every download is hashed. A write cannot be repeated, so its download still breaks: `TestADownloadOnAWriteRouteOutlivesItsPrimary` is an expected failure.

**Tests.** `TestADownloadOutlivesItsPrimaryIfItIsStillTheSame`.
