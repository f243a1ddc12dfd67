# One bit in the catalog stopped a service

**Found by** an independent test at 168e7f81. One bit of a service's record flipped at one of the catalog's three members. A node that read it there took it for a second history, and the service stopped everywhere.

**Cause.** etcd's values had no checksum.

**Fix.** [Each record has one](../checksums-in-the-catalog.md). A node that finds it wrong turns to another member, and the damaged member stops.

**Cost.** A record has 19 bytes more, and each member reads all of them again and again. A catalog of one member must be rebuilt after any such damage.

**Test.** `TestANodeBelievesNoDamagedRecordAndTheMemberStops`. The independent test waited for a node to follow the damaged member, which none does now. Its copy goes on to the same check without that.
