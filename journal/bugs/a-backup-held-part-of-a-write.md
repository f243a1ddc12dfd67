# A backup held part of a write

**How it showed.** If slow writes overlapped, every backup and export held parts of some, and said nothing. After a restore their retries got `in-doubt`.

**Cause.** The copy waited five seconds for a quiet version, and then took any. Nothing made one come. It could also miss one that the next entry followed at once.

**Fix.** After that wait the copy has the primary drain, as for a move, and then go on. The view is taken as the quiet entry is applied. If there is still none, because a write, a command
or a job outlasts the drain, the backup is made all the same, since it is a state that a crash could have left, and refusing would leave such a service with none. Its manifest then says `unquiet`, and the commands say so.

**Cost.** Such a backup holds new writes for as long as the running ones take, up to a drain's limit. One new call between nodes, which 5eba9b2 refuses.

**Tests.** `TestABackupHoldsNoPartOfWritesThatOverlap`.

**Review.** An independent review found that a write of more than some eight seconds still left its part, so the copy now waits 25 seconds more, with no writes held (`TestASnapshotWaitsForAWriteThatOutlastsThePause`).
`export` now says so too, by a header that earlier versions pass over. Neither refuses: a service with a long poll on a write route, an open shell or an app that cannot start may never be quiet
(`TestAServiceThatIsNeverQuietIsBackedUpAndExportedAndBothSaySo`). Each backup also queued a pause of its own, and a handover waited behind them all. They now share one (`TestBackupsShareOnePause`).
By reading, every path out of a pause opens the gate, and it takes turns with moves and deploys.
