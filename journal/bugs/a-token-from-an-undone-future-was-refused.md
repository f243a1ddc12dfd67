# A client was refused for ever after a restore of the whole cluster

**How it showed.** The cluster was restored on purpose, to a moment before a service had been deleted and restored. Every client that had used the service since then got 503 for every request, until it cleared its cookies.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A token of a later incarnation was taken to mean that the gateway was behind. The refusal handed the same token back.

**Fix.** The gateway then asks the catalog itself. If that still has the earlier incarnation, the later one has been undone: its tokens make the read linearizable, and are replaced.
The primary's word would not do, since a group that has been deleted or recovered may be cut off together with the gateway, and still serve.

**Cost.** A request that was refused at once may now wait 2 s for the catalog. Each gateway asks about a service at most once in that time, and remembers the answer. Until it has one, it refuses such tokens as before.

**Tests.** `TestALaterIncarnationsTokenIsRefusedUntilTheCatalogShowsThatItWasUndone`, `TestATokenOfAnIncarnationThatARestoreHasUndoneCountsAsAbsent`.
