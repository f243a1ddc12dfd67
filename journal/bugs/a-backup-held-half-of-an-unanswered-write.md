# A backup held half of a write that had got `no-answer`

**How it showed.** An app closed a write's connection and went on with it for three seconds. A backup and an export in that time returned at once, held half of the write, and said nothing.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A version was quiet if the gate knew of no running write. Only live readers were told of one that had ended with no whole answer, such as this, or a stream or a long poll that had outlasted `request_timeout`.

**Fix.** Every cut now carries a mark of the last such write, until the app next starts. A backup or an export that finds one waits until 30 seconds after its copy first saw that mark, takes a later version,
and says `unquiet` if that has a mark too. The wait makes a whole version likely, and the warning does not rest on it. The cuts stay quiet, so snapshot readers go on as before.
The mark is a write lock on no file in the report of locks. 5eba9b2 reads that, and heeds it only for live readers, which such a write bars anyway.

A write that the app answers with 504 now counts as such a one too. Its proxy has stopped waiting, and the server behind it may go on. A developer found that among what the first fix had left.

**Cost.** A backup takes up to 30 seconds longer just after such a write, or after its copy has restarted with a mark. If writes overlap without a gap, they are then held a second time.
An app that has once dropped a write gets the warning until it next starts, though most such backups are whole. Its cuts are some 20 bytes longer. A primary or a copy that runs 5eba9b2 neither waits nor warns.
After a 504 to a write, snapshots also stand in for live readers until the app next starts. Before, those waited only for `health`.

**Tests.** `TestBackupsAreToldOfAnUnansweredWriteUntilTheNextStart`, `TestASnapshotWaitsForAnUnansweredWriteAndSaysSo`, `TestASnapshotWaitsForNoUnansweredWriteOfAnAppThatHasStartedSince`.

**What is left, and why.** Only the app's death shows that such work has ended, and to kill it for a backup would leave the half for good. So work that outlasts the wait leaves its part, with the warning
(`TestASnapshotHoldsNoPartOfAnUnansweredWriteThatGoesOnForLong`). A job, a WebSocket's message and work that follows any other whole answer have no request at all by which to see them begin or end
(`TestASnapshotDoesNotHoldHalfOfUnseenWorkInSilence`). Both tests are expected failures.

**An attempt that was undone.** The copy took a version only once it had stood unchanged for two seconds, and tried that up to 15 times. The second test then passed. With three seconds between the halves in place of one, it failed as before.
Every backup took two seconds longer, and by reading, one of a busy service would take 30 more and gain nothing.

No wait can do better. Take two apps that have made the same calls and given the same answers. One is done, and the other will write a second half just after the backup has been taken, however late that is.
Nothing outside them differs until then, so both backups have the same bytes and the same verdict. Either that is wrong for one, or every backup of every app is refused or warned of, which would tell nobody anything.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestASnapshotStopsWaitingForAnUnansweredWriteThatGoesOnForLongAndSaysSo`, `TestASnapshotHoldsWhatACrashWouldLeaveOfUnseenWork`.
