# A service that has stopped growing was blamed for a replica's full disk

**How it showed.** On three sites, one request stored 50 MiB while every disk had room. Then something else filled the witness's disk to 300 MiB free, and the backup's to 200 MiB. Writes of one byte got 503 `full`, and `status` said that the state was outgrowing the backup's disk. That breaks P52. A primary that returns to a node is refused likewise, for what the state has grown since it last took a write there.

**Found by.** An independent test of the fixes at aeb25458.

**Cause.** `Growth.ForWrite` noted the size at which the replicas had room only as a request arrives, before it runs. So all growth since the start of the last request counted as if it had come after they ran short. Refused requests never corrected that.

**Fix.** Before the primary takes new reports from its members, it notes the present size if the last ones showed room for it. Each term [begins afresh](a-returning-primary-told-its-app-that-the-disk-was-full.md).

**Cost.** None measured. A service that is filling a replica's disk may add 32 MiB more in each new term, as it could before if a write came first.

**Tests.** `TestGrowthForWhichThereWasRoomIsNotBlamedLater`, `TestGrowthIsNotBlamedForADiskThatFillsAfterIt`.
