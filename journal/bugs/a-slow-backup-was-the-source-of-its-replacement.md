# A slow backup was the source of its own replacement

**How it showed.** A backup's links narrowed to 1 Mbit/s, the log filled, and writes got `full`. After a minute a new copy began, but it came from that backup. For 8 MB, writes were refused for another 35 to 65 s. Nothing was lost.

**Found by.** A tester of the core, on real processes.

**Cause.** To spare the primary, every backup was tried before it, however far behind. The image was asked of the nearest, however slow.

**Fix.** Before a copy begins, its node asks the primary which members [commits take seconds to reach](redundant-with-a-backup-far-behind.md), and tries those last, for the image and for the volume. If the primary does not answer, the order is as it was. A copy that has begun does not leave a source that slows down later.

**Cost.** A round trip to the primary before a copy, or three seconds if it does not answer. The primary sends the copy when every backup is behind, which may be when it is busiest.

**Test.** `TestANewCopyIsNotFetchedFromABackupThatIsFarBehind`.
