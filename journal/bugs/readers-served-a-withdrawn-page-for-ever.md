# Readers served a withdrawn page for ever

**Found by** an independent test at 168e7f81, in two ways.

| Case | Cause | Fix |
|---|---|---|
| Each newer snapshot changed a file as it started, so the old one served for as long as anybody read. | Only a successor's start, or a lack of reads, ended a snapshot. | A reader that cannot move stops by its own timer, ten seconds after a successor should have replaced it. |
| Beside `driftwell exec` or a slow write, a finished write never reached the copy's site. | A reader that is shown nothing stops at a later commit. The primary sent one only beside a stream, a lock or a message. | It also sends one beside a command, and beside a running write that hides a finished one. |

A timer could replace those commits too. But a site that was cut off just after a hidden cut would then stop serving `eventual` reads, and every busy service has such cuts.

**Cost.** Those reads go to the primary. A long command commits an empty entry now and then.

**Tests.** `TestASnapshotStopsAnsweringThoughNoSuccessorCanStart`, `TestNoReaderIsShownUnfinishedWorkAndAnIdleAppIsShown`.
