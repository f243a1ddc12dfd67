# After a rebuild of the catalog, another tenant could take the host of a service that had no leader

**How it showed.** Two of three machines lost their disks, and the catalog was rebuilt. Just after they had started, another tenant deployed through one of them, and asked for a host of a service that was waiting for `recover`.
That succeeded, and the nodes with new disks sent the host's requests to the newcomer until the recovery. This broke P87. The guide said that such a host answers 503 throughout.

**Found by.** A tester of [the fix that brought hearsay](a-service-without-a-leader-was-unknown-after-a-rebuild.md), on real processes.

**Cause.** A deploy asked the other nodes about its name, but not about its hosts. So a node that had yet to hear of the service took those for free. What it heard later was hearsay, which disputed no host that the catalog had given out.

**Fix.** A deploy asks all live nodes who has the hosts that it would gain, its own name included. It is refused if their records and the catalog's together show a claim that the catalog has lost.
And hearsay now disputes a host that the catalog gives to another tenant, as an ordinary record does. So that host gets 503, and reaches neither.

**Cost.** One new call between nodes, which nodes of 5eba9b2 do not answer. A deploy that gains a host waits for the slowest live node, for up to five seconds, as a first deploy did already.
An old mirror can now stop a host that had rightly passed to another tenant, at the nodes that hear its record, if no catalog and no live node has a later one. The former holder's leader ends that, as does `delete --force`.

**Left.** While all nodes that know the service are down, nothing that runs has its record, and a rebuilt catalog does not even list those nodes. By reasoning, no deploy can tell that from a host that is free.

**Tests.** `TestAnotherTenantDoesNotGetTheHostOfAServiceThatTheCatalogHasLost`, `TestADeployTakesNoHostThatOnlyAnotherMirrorShowsAsTaken`, and `TestAnOldMirrorDoesNotHoldUpAHostThatTheCatalogShowsAsFree` for the limit.
`TestADeployTakesNoHostOfALostServiceWhoseNodesAreDown` is expected to fail.

**Since then.** [The sealed catalog](../sealed-catalog.md) has replaced this fix, and closed the cases that it left open after a rebuild or a restore.
