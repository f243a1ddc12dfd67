# Nobody was told of a log that was set aside

**How it showed.** At f = 0 an operator ran `recover` while [the only log was set aside](a-disk-that-was-away-lost-its-log.md), and lost writes that waiting would have saved. Neither `status` nor the plan had named the log, and nothing could read it afterwards.
It outlived its services' deletion, and a failing disk collected any number. `node drain` said that the node held nothing, and a queued write's `Location` said that the write would never run, though it later did.
One bad sector in the queue's log held back every write before it.

**Found by.** Not recorded.

**Cause.** The log was kept for no one in particular, and only `recover` ever looked at it.

**Fix.** It is kept for each service of which the node has files and no sound log, and erased once there is none (`replica/member/unread.go`). `status`, the plan and a drain tell of those.
A recovery that goes on without it first sets a duplicate of its copy aside, since the log fits nothing else. Once all of it can be read, it is set aside for `salvage` like any other log, and what nobody needs is purged from it.
The queue takes back each intact request that has no other holder, on either side of a bad sector. One that has others is left to them, since the sector may say that it was refused. A holder with such a log no longer says that it lacks a request.
A node keeps at most eight.

**What cannot be fixed.** While a sector fails, nobody can tell whose it is. So a deleted service's entries stay for as long as another service may need that same log.

**Cost.** Such a recovery takes as long as a local copy of the volume, and its disk. One more field in the survey between nodes, which older nodes ignore. A ninth bad log keeps the node's members down.
While `queue.unread` is there, a `Location` that would have answered `in-doubt` answers 503.

**Tests.** `TestStatusAndARecoverysPlanTellOfALogThatWasSetAside`, `TestADeletionErasesAServiceFromALogThatWasSetAside`, `TestALogThatComesBackAfterARecoveryCanBeSalvaged`, `TestALogThatWasSetAsideGoesOnceNoServiceNeedsIt`,
`TestAnOldCopyThatWasSetAsideKeepsNoLaterLog`, `TestPruningErasesOneLogAndKeepsAnother`, `TestAFailingDiskCollectsOnlySoManyLogs`, `TestOneBadSectorHoldsBackOnlyItsOwnQueuedWrite`, `TestAHolderWithALogThatWasSetAsideDoesNotSayThatItHasNothing`, `TestADrainTellsOfWhatTheNodeHasSetAside`.

**Review.** An independent review found that the log was erased as soon as the group had taken its member back, before that had been sent a single entry. If the others were then lost, so were writes that only this log had.
It is now kept, and offered to `recover`, until the new log reaches the configuration that took the member back (`group.IsRestored`): `TestALogThatWasSetAsideStaysUntilItsMemberHasCaughtUp`.
The tests of pruning, of the bound and of the drain each fail without their code. What cannot be fixed has `TestADeletionErasesQueuedWritesBesideASectorThatStillFails`, an expected failure.
A second review read the rule for when a log has caught up, with each way in which a member stops counting as lost, and found nothing.

**Later.** That the sector is kept is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives). [The proof does not cover the rest of the log](../assumptions.md), so that expected failure stays.
Plain tests show what Driftwell does then: `TestADeletionLeavesQueuedWritesOnlyInALogWhoseSectorStillFails`.

**Two cures were built for what remains.** Each made its expected failure pass, and broke no other test of the queue. Neither was kept.

| Attempt | What a further test showed |
|---|---|
| Doubt only the services that the mirror listed once the log was set aside (`TestALogThatWasSetAsideCastsNoDoubtOnALaterService`) | With a mirror that lacked the service, the search was called complete, and the write then ran. That turns a 503 into a wrong answer. The list would also begin anew at each restart. |
| At a purge, overwrite the service's readable records with zeros (`TestADeletionErasesQueuedWritesBesideASectorThatStillFails`) | A neighbour's record that shared the last frame was lost, since that frame then looks torn. To spare that frame was not built, and would still write to a failing disk beside a write's only copy. |

**A manifest.** The first attempt guessed from the mirror whose the log might be. The log's directory now says so, with an empty file for each service that is synced before its first record (`queue/manifest.go`).
A damaged log casts doubt only on those, and goes once they are all purged, bad sector included. Both tests above now pass. A log that 0.4.0 wrote last has no whole manifest, and is treated as before (`TestALogWithoutAWholeManifestCastsDoubtOnEveryService`).
It costs one sync of a directory when a node first holds a service's write after a start.

While a neighbour lives, the log stays, and `purge` says so (`TestADeletionErasesQueuedWritesFromADamagedLogThatANeighbourShares`, an expected failure). The second attempt above was for that case.
A key for each service would end it, and was not built: one bad sector in the file of keys would then lose every write at the node, so that file needs copies of its own.
