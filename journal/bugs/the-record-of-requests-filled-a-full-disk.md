# The record of requests filled a full disk, and called moves failovers

**Found by.** A review, and a first use of the manual, before any release had [the record](../request-record.md).

| What could happen | Cause | Fix |
|---|---|---|
| A disk that refused writes could be taken down to its floor, where members stop. | Each refusal gets an entry. The record's 128 MiB are all that lies between those two limits. | On a short disk the record keeps its size, or 2 MiB, and only turns over. |
| A move was marked as a failover once the old primary's node was down or retired. A failover just after a move was not marked. | Only the old leader's event told them apart, and any handover within 10 s counted. | The winner's own event says so. An older node's handover must name the winner. |
| A deleted service's files stayed for up to a minute. The scenario `restore` found that (P64). | They were looked for once a minute. | At each save, every 5 s. |
| Entries appeared twice after a failed save. | The files that had been written before the failure were written again. | What is saved leaves memory at once. |
| `/oauth2_token/horse` kept `horse`. | The segment was hidden for its digit before it was searched for `token`. | It is searched first. |
| A read was said to be far because of `no-reader`, when the near copy was `starting`. | A witness's refusal came later, and replaced the copy's. | It replaces none. |

On slow guests `--slow` gave 25 rows, and the one of 6.8 s had to be found by eye. The command now ends by explaining the longest.

**Tests.** `TestTheFilesOfADeletedServiceAndOfLastWeekAreRemoved`, `TestTheRecordDoesNotGrowOnADiskThatIsShort`, `TestAnElectionIsAFailoverOnlyIfNobodyAskedForIt`, `TestEntriesThatWereSavedBeforeAFailureAreNotSavedAgain`, `TestARouteKeepsNamesAndNothingElse`, `TestAWitnessDoesNotHideWhyACopyRefused`.
