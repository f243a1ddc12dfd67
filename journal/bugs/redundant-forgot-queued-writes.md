# A service was called redundant while its queued writes were on one disk

**How it showed.** An operator replaced two disks in turn, with `nodes --wait` between, and 153 of 160 writes that had got 202 never ran.

**Found by.** An independent test at 168e7f81.

**Cause.** Redundancy was judged from the group's members alone. Each holder knew which of its writes lacked a copy, and told nobody.

**Fix.** A holder counts the writes that are not known to be at f+1 sites which answer, by the same sum of boots that starts a repair. `status` asks every node for that count, so `nodes --wait` and `cluster create` wait for it, and the alert has it as a metric. A holder that is down is not waited for: the other holders of its writes count them. One that is up and silent is, as a review pointed out, since copying a backlog is just what keeps it from answering.

**Cost.** A call to every node for each `status` of a service that has or had queued routes, and a question for its releases if it has several. After a holder's restart, `nodes --wait` lasts until its backlog has been confirmed again. A holder that still runs 0.5.0 reports none.

**Test.** `TestAWriteIsExposedUntilItsLostCopyIsRestored`, `TestAServiceIsNotRedundantWhileAQueuedWriteIsAtOneSite`.
