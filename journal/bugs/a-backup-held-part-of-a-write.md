# A backup held part of a write

**How it showed.** If slow writes overlapped, every backup and export held parts of some, and said nothing. After a restore their retries got `in-doubt`.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** The copy waited five seconds for a quiet version, and then took any. Nothing made one come. It could also miss one that the next entry followed at once.

**Fix.** After that wait the copy has the primary drain, as for a move, and then go on. The view is taken as the quiet entry is applied. If there is still none, because a write, a command
or a job outlasts the drain, the backup is made all the same, since it is a state that a crash could have left, and refusing would leave such a service with none. Its manifest then says `unquiet`, and the commands say so.

**Cost.** Such a backup holds new writes for as long as the running ones take, up to a drain's limit. One new call between nodes, which 5eba9b2 refuses.

**Tests.** `TestABackupHoldsNoPartOfWritesThatOverlap`.

**Review.** An independent review found that a write of more than some eight seconds still left its part, so the copy now waits 25 seconds more, with no writes held (`TestASnapshotWaitsForAWriteThatOutlastsThePause`).
`export` now says so too, by a header that earlier versions pass over. Neither refuses: a service with a long poll on a write route, an open shell or an app that cannot start may never be quiet
(`TestAServiceThatIsNeverQuietIsBackedUpAndExportedAndBothSaySo`). Each backup also queued a pause of its own, and a handover waited behind them all. They now share one (`TestBackupsShareOnePause`).
By reading, every path out of a pause opens the gate, and it takes turns with moves and deploys.

A second review found that the 25 seconds bring no quiet version while short writes overlap. So one write of ten seconds in a busy service, or a shared pause that its own backup gave up, still left a part.
The copy now pauses once more after them (`TestASnapshotPausesAgainOnceALongWriteHasHadItsTime`), so a service that is never quiet has its writes held twice.

**What is left, and why.** Let write A be half done and never end, and let B be acknowledged after that half was committed. Versions are in one order, and nothing says which bytes are A's, so every version with B has the half.
A backup must have B (P62). It can therefore only hold the half, or not be made. To refuse would leave a service whose clients always have a long poll open on a write route with no backup, and would let any such client prevent them all.
The version that it holds is committed, and is what the app would start from after a failover. `TestASnapshotHoldsNoPartOfAWriteThatNeverEnds` is an expected failure.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestASnapshotBesideAWriteThatNeverEndsHasAllThatCommittedAndSaysSo`.
