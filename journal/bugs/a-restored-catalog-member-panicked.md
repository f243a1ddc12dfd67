# A restored member of the catalog panicked

**How it showed.** One of the first three machines was restored from a snapshot, as the guide said. Its member of the catalog panicked at each start, with `tocommit(21) is out of range`.
In the guide's restore of a whole cluster, an emptied member exited and asked for `--enter-through`, which that procedure did not mention.

**Found by.** A tester of the operator's tools.

**Cause.** etcd cannot take back a member that has lost entries which it had acknowledged. The guide had no case for a machine that runs both a node and a member.

**Fix.** The member exits with status 1, and says to empty its directory and use `--enter-through`. The guide has both cases. The member still does not mend itself.

**Tests.** `TestAMemberWhoseDataHasGoneBackSaysWhatToDo`.
