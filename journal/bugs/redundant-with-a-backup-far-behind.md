# `status` said redundant while the backup was far behind

**How it showed.** A write of 20 MiB committed through the witness, and needed 42 s to reach the backup. `nodes --wait` returned at once, and the clean restart of the witness that followed stopped all writes for those 42 s. Nothing was lost.

**Found by.** A tester of the core, on real processes.

**Cause.** Whether a member keeps up was its own word. It learns that it lags from a ping, and pings wait behind the entries.

**Fix.** The leader also times how long each member takes to reach a commit, and `status` does not count one that takes over two seconds and a round trip. That shows within about six seconds. It is only reported, and no decision of the group rests on it.
`nodes --wait` also waits for each backup to reach the version that it first saw, which covers those seconds.

**Cost.** `nodes --wait` takes a quarter of a second longer for every 32 busy services. A large write that comes after it has returned can still meet the restart.

**Test.** `TestAServiceIsNotRedundantWhileALargeWriteIsOnItsWayToTheBackup`.
