# A restore undid the revocation that guarded it

**How it showed.** The guide said to revoke the machines that are left out, and then to restore the whole cluster. When such a machine returned, it was trusted again, and its later records kept the restored service from starting.

**Found by.** Not recorded.

**Cause.** The revocation was only on the disks that the restore replaced.

**Fix.** The guide now has it made after the restore, and says to repeat all others since the snapshots.

**Cost.** None.

**Tests.** `TestAMachineThatIsLeftOutOfARestoreIsRevokedAsTheGuideSays`.
