# A key was forgotten before its last hop

**How it showed.** With keys of 40 s, a payment ran 35 s after the 307 that led to it. Its retry 16 s later ran again.

**Found by.** An independent test of HTTP clients at 60fc4d91, on real processes.

**Cause.** A later hop's record is found only through the earlier ones, which expired first.

**Fix.** The earlier records are pinned in memory while a later hop is under way, and are written again with each of its records. To search for later hops instead would take 20 lookups for every new key.

**Tests.** `TestAKeyOutlivesItsLastHop`, `TestAPinnedRecordLastsAsLongAsTheOneThatFollowsIt`.

**Cost.** A write after n redirects writes n more slots of 26 bytes. Chains that an earlier program recorded are not mended.
