# A restore passed a tenant's limit on instances

**How it showed.** A tenant that might have 6 instances made them, and restored the service to a time when its `max` was 1.
It then made 5 more in another service.

**Found by.** An independent review of the fixes to instances at 35d13c0d.

**Cause.** A tenant is charged by `max`. A deploy may not lower that below the count, but a restore or a recovery could,
and the instances outlive both.

**Fix.** Both keep the higher `max`, in the spec's text too.

**Tests.** `TestCommandsReachInstances`, `TestARecoveryKeepsTheRoomThatItsInstancesMayHaveTaken`.

**Cost.** Only a deploy lowers `max`.
