# In mid-upgrade, an old node misread what a new one had written

**How it showed.** While a cluster of ee1446f was being upgraded, a failover to an old node never completed, because it could not read the ledger's header.
For a service with `hosts`, the old node told a retry that its key belonged to another request.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** A new primary used its new forms at once, and nothing knew whether old nodes remained.

**Fix.** One rule for all formats: a node reads both forms, and writes the new one only when `Mesh.Upgraded` says that every listed node speaks the newest protocol.
That is saved, and older programs are refused from then on. While a node from before 0.2.0 is listed, a primary also binds no key to a host.

**Cost.** The peer protocol and the disk's format are now 2, so a node cannot go back without being emptied. A listed node that is dead keeps the new forms off until it is removed.

**Tests.** `TestMidUpgradeAnOldNodeReadsTheLedger` and `TestMidUpgradeARetryIsRecognised`, by `make upgrade FROM=ee1446f`; `TestAnUpgradeFinishesOnlyWithEveryNode`, `TestAnOlderNodeIsRefusedOnlyOnceTheUpgradeHasFinished`.
`TestAnUpgradeThroughFailoversLosesNothing` and `TestAnUpgradeOfNodesThatAllWentDownLosesNothing` check a record of clients, from either version.

**Review.** An independent review read the changes since 5eba9b2 for forms that one program would misread from the other, and found two faults.
A node that could not reach the catalog ended the upgrade by the list on its disk, which lacks any old node that joined while it was down. It now waits for the catalog
(`TestAnUpgradeDoesNotFinishByTheListOnANodesDisk`). And gateways set [shared session cookies](sessions-logged-browsers-out.md) at once, which an old gateway takes for the version that set them last,
so a session could go back. They now wait for the end of the upgrade, and until then a burst leaves as many cookies as it used to (`TestNoCookieIsSharedUntilEveryGatewayUnderstandsThat`).

An old node drops the fields that it does not know from any record that it rewrites. So a service that is deployed in mid-upgrade may lose its `keep_alive`. What a restored service knows of its source
[is put back](a-restored-service-forgot-its-source.md).

Another review read the change to `TestAnUpgradeNodeByNodeFailsNoRequest`. It is as strict from ee1446f, and from 5eba9b2, which has no readers by default, it now forbids the notice that it used to demand in error.
