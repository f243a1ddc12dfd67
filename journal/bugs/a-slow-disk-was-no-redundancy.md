# A member with a slow disk did not count towards redundancy

**How it showed.** `status` said that a service was not redundant while a voter's disk was very slow. With no node to replace it, `nodes --wait` would have waited for as long as that lasted.

**Found by.** Reading [an earlier fix](a-full-witness-counted-as-redundancy.md).

**Cause.** That fix left out every unfit member, because one with a full disk leaves its group when it is needed. One with a slow disk stays, and votes.

**Fix.** It counts again, as long as it keeps up with the log. `status` still warns that it is unfit.

**Cost.** A restart of another voter makes writes wait for that disk, as in 0.3.0.

**Test.** `TestAMemberWhoseDiskIsOnlySlowIsStillRedundancy`.
