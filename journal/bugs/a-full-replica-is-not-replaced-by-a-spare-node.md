# A replica's full disk stopped a service's writes, though a spare node had room

**How it showed.** A growing service stopped at 424 MiB, and every write then got 503 `full` for the 100 s that were watched. Its primary had 3 GiB free, and a fourth site 3.9 GiB.
No copy was begun there. `status` said "Redundant: yes" with no notice, and there was no event.
`docs/replication-cost.md` lists the refusal, but P52 says that a full disk costs its node's part and not the service.

**Found by.** An independent test of the core under faults at 0b975d79.

**Steps.**

1. Start four sites. Give the primary's and the farthest 4 GiB, and the backup's and the witness's 900 MiB.
2. Append 4 MiB in each write. If the witness has 4 GiB too, the state reaches 900 MiB.

**Cause.** [`diskspace.Growth`](a-growing-service-filled-its-replicas-disks.md) stopped writes while the backup still had over 256 MiB free.
So the backup never reached the floor or left, and the mover saw a sound group.

**Fix.** `Growth` names the copies that the state is outgrowing. The reconciler [plans to drop one](../disk-account.md) if f+1 other sites have a copy or room for one, and `status` names its node.

**Cost.** If no member has room, writes are refused until the new copy has begun. A copy that an operator added is dropped in the same way.

**Tests.** `TestACopyThatTheStateOutgrowsIsReplacedAtASpareNode`, `TestRandomConsumersOfUnequalDisksStopNothingForGood`.
