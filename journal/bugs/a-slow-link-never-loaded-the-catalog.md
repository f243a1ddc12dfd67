# Over a slow link, a node never finished reading the catalog

**How it showed.** With 5 MB of records and 1 Mbit/s, a restarted node gave up each reading after 30 s, and began again.

**Found by.** An independent test of the catalog at 60fc4d91.

**Cause.** A page of records had a fixed time, and etcd bounds a page only by their number.

**Fix.** A page has no deadline. The session's probe ends it once the member stops answering, and a probe that times out while records keep arriving does not count.
Shrinking the page after each timeout would have wasted 30 s at each step.

**Cost.** A member that hangs just after sending records is left one probe later.

**Test.** `TestANodeReadsTheCatalogOverALinkThatNeedsOverHalfAMinuteForAPage`.
