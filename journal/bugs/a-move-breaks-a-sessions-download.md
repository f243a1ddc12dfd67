# A move breaks off a download if the service has session reads (open)

**How it shows.** At `consistency: session`, a read sends 200 MiB with a length, and with neither `ETag` nor `Last-Modified`.
After one unrelated write, a move or a failover breaks it off, though its bytes are the same. At `linearizable` it arrives whole.

**Found by.** An independent review of resumed downloads, before their release.

**Cause.** The session's mark may be dropped while no stream is open, so `mayContinue` lets the rest show no later version
unless a validator says that the body is the same. A fix must keep the mark alive between the two streams.

**Tests.** `TestASessionsDownloadOutlivesItsPrimaryBesideWrites` is an expected failure.
