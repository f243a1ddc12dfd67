# A name server that was cut off denied another

**How it showed.** A name server without the catalog said NXDOMAIN for `NODE.ns.DOMAIN` of a node that had since become a name server. Resolvers keep that for `--dns-ttl`.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** Those names were denied from the last list of nodes, however old. Services' hosts were already denied only on the catalog's word.

**Fix.** So are these now. Without the catalog the answer is SERVFAIL.

**Cost.** Such a denial waits for the catalog.

**Test.** `TestANameServerIsDeniedOnlyOnTheCatalogsWord`.
