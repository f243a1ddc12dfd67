# A full primary that slept between writes never sought room

**How it showed.** With `sleep` under 10 s and few writes, a primary whose disk was full, like its backup's, refused every write, though another node had room.

**Found by.** A reader of [the fix that seeks room](a-full-primary-stayed-though-a-node-had-room.md). It was then shown in one process.

**Cause.** The disk had to be full for 10 s, and falling asleep began that time anew.

**Fix.** The time runs on through sleep, for as long as the member leads, until the disk is seen to have room. A plan is still made only while the service is awake, so one that nobody uses is not copied.

**Cost.** A disk that is full at two wakings counts as having been full between them, which may cost one copy.

**Tests.** `TestAFullPrimaryThatSleepsBetweenWritesSeeksRoom`.
