# In mid-upgrade, an old node misread what a new one had written

**How it showed.** While a cluster of ee1446f was being upgraded, a failover to an old node never completed, because it could not read the ledger's header.
For a service with `hosts`, the old node told a retry that its key belonged to another request.

**Cause.** A new primary used its new forms at once, and nothing knew whether old nodes remained.

**Fix.** One rule for all formats: a node reads both forms, and writes the new one only when `Mesh.Upgraded` says that every listed node speaks the newest protocol.
That is saved, and older programs are refused from then on. While a node from before 0.2.0 is listed, a primary also binds no key to a host, and opens no overflow in the ledger.

**Cost.** The peer protocol and the disk's format are now 2, so a node cannot go back without being emptied. A listed node that is dead keeps the new forms off until it is removed.

**Tests.** `TestMidUpgradeAnOldNodeReadsTheLedger` and `TestMidUpgradeARetryIsRecognised`, by `make upgrade FROM=ee1446f`; `TestAnUpgradeFinishesOnlyWithEveryNode`, `TestAnOlderNodeIsRefusedOnlyOnceTheUpgradeHasFinished`.
