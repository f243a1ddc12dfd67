# MariaDB at its quota never started again

**How it showed.** A state with MariaDB was 1 MiB or more past `resources.disk`. After a failover, a move or sleep, every start ended with `preallocating 12582912 bytes for file ./ibtmp1 failed with error 28`. Nothing was lost, but only a larger quota helped.

**Found by.** A tester of sidecars and real apps.

**Cause.** MariaDB deletes that file as it stops, or else as it starts, and then makes it again. The [level](a-full-service-never-worked-again.md) that lets an app use again what it frees ends with its mount, and also when the state falls 4 MiB below the quota.

**Fix.** Until it is healthy, each run of a primary's app, and each rehearsal, may add 32 MiB to the state, or half of the quota if that is less, even past the quota (`Mount.Starting`). That comes out of the same 64 MiB of overdraft, which is counted from the quota, so no number of starts passes it.

**Cost.** A migration that is no larger can end past the quota. A larger one is still refused (`TestAReleaseReachesAServiceThatIsAsleepBrokenOrFull`). An app that takes all the room it can before it is healthy uses up the overdraft in as few as two starts, and then has only what it frees, for a `DELETE` too.
A start that needs more than the loan still needs a larger `resources.disk`.

**Tests.** `TestAStartCanMakeAgainTheFileThatTheAppDeleted`, `TestNoNumberOfStartsPassesTheOverdraft`, `TestRoomIsLentToEachStartUntilItIsHealthy`.

**Review.** On real nodes with a quota of 100 MiB, apps that took all the room at each start stayed within the overdraft through moves and crashes, and no loan outlived its start. It found two faults, which are fixed, and one more cost:

- A start that deleted enough to fall below the quota was no longer known to be full, and `fallocate` did not make it known. If that used up the overdraft, cached writes failed the mount, and the app was away for up to half a minute.
  Keeping the state full through the start was tried and withdrawn, since by the next point the app could then create no other file.
  The mount now looks at its room after each `fallocate`, and has the kernel ask before the next write to any open file (`TestAStartThatHasUsedUpItsLoanKeepsItsMount`).
- While a state was full, `fallocate` counted twice until the next cut, so a start could get as little as half of its loan (`TestAFullStartCanAllocateAllOfItsLoan`).
- An allocation at the start that the app could do without now succeeds. One of 30 MiB took a state from 75 MiB past its quota, and writes were then refused as `full`.

**Larger files.** An app that deleted more than its loan as it stopped fell below the quota, and could not make that file again if it had been past the quota. Its loan is now counted from the quota, unless its code is new to the state
(`TestAStartCanMakeAgainALargeFileThatTheLastStopDeleted`). Starts that each keep what they take still use up the overdraft, which is all that bounds them: `TestAStartHasRoomWhateverEarlierStartsHaveTaken` is an expected failure.
