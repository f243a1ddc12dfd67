# A full catalog stayed full

**How it showed.** By reading, and then with a small quota: once etcd's file had reached its quota, every change failed for good.

**Found by.** A reviewer of 5eba9b2, by reading, before the fixes began.

**Cause.** etcd raises an alarm and waits for an operator. Nothing shrank the file or cleared the alarm, and only members' certificates may.

**Fix.** At that alarm each member drops the history, shrinks its file and clears it (`control/etcd/space.go`). Short of the quota etcd uses its free pages again, so nothing is done.

**Cost.** Changes fail meanwhile, and mirrors that are behind read all records again.

**Tests.** `TestACatalogThatItsHistoryHasFilledTakesWritesAgain`.
