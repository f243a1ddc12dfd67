# A write that was queued after a deletion was erased

**How it showed.** Two sites that were cut off gave 202 after an ordinary `delete`. They erased the write three seconds after
they had reconnected. In the middle of an upgrade, nodes of the previous release could do that to a witness's log too.

**Found by.** Reading, and then on real processes.

**Cause.** The group's tombstone was taken to come after all writes, but holders need no group.

**Fix.** A holder keeps waiting writes until it hears the command, and no such deletion is made while an old node is away
([the options](../erasing.md#two-cases-that-the-rule-first-left)).

**Tests.** `TestAWriteThatIsAcceptedAfterADeletionOutlivesTheNewsOfThat`, `TestOnlyWritesThatHaveEndedAreErasedOnReadingOfADeletion`,
`TestNoDeletionInTheMiddleOfAnUpgradeLeavesOldNodesToEraseLaterWrites`.
