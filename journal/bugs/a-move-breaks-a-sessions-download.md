# A move breaks off a download if the service has session reads (open)

**How it shows.** At `consistency: session`, a read sends 200 MiB with a length, and with neither `ETag` nor `Last-Modified`.
After one unrelated write, a move or a failover breaks it off, though its bytes are the same. At `linearizable` it arrives whole.

**Found by.** An independent review of resumed downloads, before their release.

**Cause.** The session's mark may be dropped while no stream is open, so `mayContinue` lets the rest show no later version
unless a validator says that the body is the same. A fix must keep the mark alive between the two streams.

**Tried.** Without that condition the download arrives whole. But only the bytes before the break are compared, so the rest may show the later version, and a client whose mark was dropped could then read an earlier one.
No time limit keeps the mark alive, since a slow client reaches the break at any time. The primary would have to know of every download that any gateway may yet resume.

**Tests.** `TestASessionsDownloadOutlivesItsPrimaryBesideWrites` is an expected failure.
