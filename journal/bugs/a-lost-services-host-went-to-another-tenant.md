# After a rebuild of the catalog, another tenant can take the host of a service that has no leader (open)

**How it shows.** Two of three machines lost their disks, and the catalog was rebuilt. Just after they had started, another tenant deployed through one of them, and asked for a host of a service that was waiting for `recover`.
That succeeded, and the nodes with new disks sent the host's requests to the newcomer until the recovery. This breaks P87. The guide said that such a host answers 503 throughout.

**Found by.** A tester of [the fix that brought hearsay](a-service-without-a-leader-was-unknown-after-a-rebuild.md), on real processes.

**Cause.** A deploy asks the other nodes about its name, but not about its hosts. So a node that has yet to hear of the service takes those for free. What it hears later is hearsay, which disputes no host that the catalog has given out.

**Not fixed,** and no fix has been tried. To try: ask all live nodes for the records that the catalog has lost, before a deploy takes a new host. That would not help while all that know the service are down.
Hearsay could also dispute the host, but an old mirror could then stop one that had rightly passed to another tenant.

**Test.** `TestAnotherTenantDoesNotGetTheHostOfAServiceThatTheCatalogHasLost` is an expected failure.
