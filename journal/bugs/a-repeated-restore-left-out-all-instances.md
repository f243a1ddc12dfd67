# A restore that was begun afresh left out all instances

**How it showed.** The restore of a deleted service was interrupted once its directory was back. After `delete` and another
`restore --at now`, the command exited 0 with no instance, and each key began empty. So it did for a time just after the directory alone had been restored.

**Found by.** An independent test of the operator's tools at 6258d9af.

**Cause.** A restore took its keys from the directory of that moment, whether or not that was whole.

**Fix.** A service that comes back records the keys that are to follow, with their time. A later restore brings back those that
have had no instance since. If the moment's directory was waiting for a census, the instances' own archives say which existed.

**Cost.** About 50 bytes a key in the directory's volume, in a folder that version 3 takes for an empty directory.

**Tests.** `TestAnUnfinishedRestoreOwesItsKeysToTheNext`, `TestTheArchiveTellsOfAnInstanceThatACensusHadYetToFind`.
