# A tenant pushed out others' events

**How it showed.** After 4,096 events of one tenant's services, a node had none of another's, and none of its own. Those may be the only word that a tenant gets of data that was set aside.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** The oldest event was forgotten, whoever's it was.

**Fix.** The oldest of the tenant that has the most is forgotten. The operator counts as one. The file says whose each is, so that holds after a restart.

**Siblings.** [The last room of a disk](a-tenant-took-the-last-room-for-deploys.md) and [the ACME account's rate limit](a-tenant-used-up-the-acme-account.md) were also given in the order in which tenants asked.

**Cost.** A field in the file of events. Those from before count as the operator's.

**Tests.** `TestATenantsEventsPushOutNoOtherTenants`, `TestATenantsEventsOutliveAnothersFloodAndARestart`.
