# A revocation that every disk has forgotten (open)

**How it showed.** A token was revoked at three nodes of four, the catalog lacked that as if it had been restored, and those three were started with empty disks. The token worked again.

**Found by.** Not recorded.

**Cause.** No record of the revocation is left. [Half of the nodes vouch for a token](a-revoked-token-worked-while-all-who-knew-were-down.md), and one with an empty disk counts once it has read the catalog.

**Why no fix is possible.** Take a second history, in which the token was never revoked, the same three nodes lose their disks, and the catalog's machines are merely off for that time. A catalog that is put back from a snapshot of its disks cannot tell that it was.
So every disk, and every message from then on, is the same in both. A cluster that refuses the token in the first refuses it in the second, which is to end all tokens whenever most nodes are replaced while the catalog is away.
Waiting for more nodes does not help, since all may be wiped.

**What to do.** After restoring the catalog, let the nodes reconnect before any disk is wiped. If that is too late, repeat the revocations since the snapshot. A token with an expiry bounds the harm.

**Tests.** `TestATokenStaysRevokedThoughAllWhoKnewOfThatAreWiped`, an expected failure.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestATokenWhoseRevocationEveryDiskHasLostWorksUntilItIsRevokedAgain`.
