# A full log dropped what an app had saved as it stopped

**How it showed.** While a lost copy was being rebuilt and the log was full, `restart` let the app save 200 MiB, dropped that after 10 s, and exited 0. The disks had room.

**Found by.** An independent test at 168e7f81.

**Cause.** A save was held to the log's limit like any other cut, and a primary that gets no room ends.

**Fix.** Only the disk limits a save. Sleep and deploys do not stop an app on a disk that is at its floor. After a stop that is called off, the app starts again only once its save has committed.

**Cost.** The log can pass its limit by one save. An app whose quorum is away stays stopped until that returns.

**Tests.** `TestAFullLogTakesWhatAnAppSavesAsItStops` and `TestNoStartConsumesASaveThatHasNotCommitted`.
