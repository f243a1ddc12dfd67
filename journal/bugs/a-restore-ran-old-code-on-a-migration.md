# A restore ran old code on a later release's migration

**Found by.** An independent test at 168e7f81.

**How it showed.** A failed release had turned 5 euros into 500 cents, and its service was stopped. A backup, a fork and a restore each served "500 euros". A restore to the middle of a deploy said "ready", and never answered.

**Cause.** That fact was in the release history, which a fork and a backup begin anew, and which a restore in place extended without a stop.

**Fix.** One function reads it from any history, a backup carries it, and one guard stops whatever begins from such a state. See [the ways back](../ways-back.md).

**Cost.** Such a service needs `start`, and such an instance `--force`. Older programs refuse such a backup.

**Tests.** `TestWritesStayUnacceptedUntilAReleaseRunsOnThem`, `TestNoWayBackStartsTheOldReleaseOnALaterOnesWrites`, `TestAnInstanceWithALaterReleasesWritesComesBackOnlyByForce`.
