# A service that was restored in mid-upgrade forgot its source

**How it showed.** In a review. A client that retried with the key which a 504 had named could have its write run twice at the restored service, and the source's tokens counted as forged.

**Found by.** A reviewer.

**Cause.** An older node dropped the sources from the service's record at its first change. The source's keys then counted as [another service's](a-key-from-another-service-never-ran.md).

**Fix.** A mirror keeps a service's sources, and writes them back to a record that lacks them, under the same revision.

**Cost.** One more write to the catalog for each change by an older node.

**Old nodes and commands.** A node of 5eba9b2 recorded no sources for a restore that it carried out, and that version's command sent none. An upgraded node now plans a restore on an upgraded one where it can, and refuses an old command's.
The new command asks the chosen node itself, and refuses if that is old. So a restore needs a command and a node of the same version (`TestARestoreMustNameItsSource`, and `TestMidUpgradeARestoreIsLeftToAnUpgradedNode` by `make upgrade`).

**Test.** `TestARestoredServiceKeepsItsSourcesThoughAnOlderNodeDropsThem`.

**Review.** An independent review read it and found nothing. A mirror writes only to a stored record that lacks sources, so it cannot loop, and never to a tombstone or a missing record, so it revives nothing.
