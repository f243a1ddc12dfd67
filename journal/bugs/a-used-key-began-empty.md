# A used key began empty after its directory had gone back

**How it showed.** A key was made, its members were wiped or turned off, and the directory was restored to an earlier
time. A read got 404, and a write made an empty instance. After two such restores, an instance that a census had made
ready could be abandoned.

**Found by.** Reading the code at 60fc4d91.

**Cause.** A census ended with f sites silent, and could not tell a wiped node from one that had held nothing. Its
promotions were stored only in the directory.

**Fix.** A key is refused until it is [proved unused](../unused-keys.md), or an operator runs `recover`. A census saves
each promotion on the members' disks first.

**Tests.** `TestAKeyIsNotTakenForUnusedWhileANodeIsSilent`, `TestAKeyWhoseMembersAreAllLostWaitsForAnOperator`,
`TestAnInstanceThatACensusMadeReadyOutlivesItsAbandonment`.

**Cost.** After a directory's members have lost power, one node that stays down keeps new keys from being made
until it is revoked. Each new disk wakes every directory once.
