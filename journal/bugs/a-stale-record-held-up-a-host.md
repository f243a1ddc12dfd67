# A stale record held up a host, though a peer knew better

**How it showed.** A node without the catalog held two records that claimed one host, and answered 503 for it until the catalog returned.

**Found by.** The project's own review of [the sealed catalog](../sealed-catalog.md).

**Cause.** Peers pass on the records that end a service, but not those that only give a host up.

**Fix.** A node that has such a dispute, and is not following the catalog, asks one peer each second for its records of the claimants.

**Cost.** One new call between nodes, which those of 0.3.0 refuse. If no peer knows better, nothing says which record is stale, and the 503 stays.

**Tests.** `TestAPeerThatKnowsWhoGaveAHostUpSettlesItsDispute`. `TestAHostIsServedThoughAStaleRecordClaimsIt` is the expected failure for what remains.
