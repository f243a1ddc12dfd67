# MariaDB at its quota never started again

**How it showed.** A state with MariaDB was 1 MiB or more past `resources.disk`. After a failover, a move or sleep, every start ended with `preallocating 12582912 bytes for file ./ibtmp1 failed with error 28`. Nothing was lost, but only a larger quota helped.

**Found by.** A tester of sidecars and real apps.

**Cause.** MariaDB deletes that file as it stops, or else as it starts, and then makes it again. The [level](a-full-service-never-worked-again.md) that lets an app use again what it frees ends with its mount, and also when the state falls 4 MiB below the quota.

**Fix.** Until it is healthy, each run of a primary's app, and each rehearsal, may add 32 MiB to the state, or half of the quota if that is less, even past the quota (`Mount.Starting`). That comes out of the same 64 MiB of overdraft, which is counted from the quota, so no number of starts passes it.

**Cost.** A migration that is no larger can end past the quota. A larger one is still refused (`TestAReleaseReachesAServiceThatIsAsleepBrokenOrFull`). An app that takes all the room it can before it is healthy uses up the overdraft in as few as two starts, and then has only what it frees, for a `DELETE` too.
A start that needs more than the loan still needs a larger `resources.disk`.

**Tests.** `TestAStartCanMakeAgainTheFileThatTheAppDeleted`, `TestNoNumberOfStartsPassesTheOverdraft`, `TestRoomIsLentToEachStartUntilItIsHealthy`.

**Review.** On real nodes with a quota of 100 MiB, apps that took all the room at each start stayed within the overdraft through moves and crashes, and no loan outlived its start. The loan has three more costs:

- A start that deletes enough to fall below the quota is no longer known to be full, and `fallocate` does not make it known. If that uses the loan up to the end of the overdraft, cached writes fail the mount, where the app got `ENOSPC` before.
  Such an app was away for up to half a minute after a move (`TestAStartThatHasUsedUpItsLoanKeepsItsMount`, an expected failure).
  Keeping the state full through the start cured that, and was withdrawn: by the next point, an app that made its 45 MiB file again could then create no other.
- While a state is full, `fallocate` counts twice until the next cut. So such a start can get as little as half of its loan.
- An allocation at the start that the app could do without now succeeds. One of 30 MiB took a state from 75 MiB past its quota, and writes were then refused as `full`.
