# A host that was given up was forgotten with its release

**How it showed.** A node missed the whole time for which a service had a host, and ten more releases. The catalog's data was lost, and that node became the primary.
Another service could then take the host, and its deploy succeeded while a cut-off node still led that host to the first.

**Found by.** A developer, by reading what [an earlier fix](a-leader-forgot-the-deploys-that-it-had-missed.md) had left over.

**Cause.** The leader lists the hosts of the deploys that its record has missed, but its history holds only the last ten.

**Fix.** If the record is older than the oldest release in the history, the leader lists *any* host as given up, and takes it that the service's copies could answer alone.
The first deploy of another service that reaches all nodes ends that doubt, as does one of this service.

**Cost.** Until then every deploy, of any tenant, serves but exits 4 if a node has not heard of it.
A tenant cannot bring that about, since no release begins until the record shows the last one. Without the catalog, a second change of secrets waits.

**Checked by** a tester of this fix, on real processes with one node down. After twelve quick releases, another tenant's deploy still succeeded. So it did after a restore, an import, a recovery, an upgrade from 5eba9b2,
and a catalog that was rebuilt or put back while the mirrors were current. It exited 4 once the catalog and all mirrors had been put back. One deploy that reached all nodes ended that, even if the service had been deleted meanwhile.

**Tests.** `TestALeaderThatMissedMoreThanItsHistoryHoldsListsEveryHostAsGivenUp`, and `TestAHistoryThatDropsWhatTheRecordHasSeenHoldsUpNoDeploy` for the limits.

**Since then.** [The sealed catalog](../sealed-catalog.md) has replaced this fix, and closed the cases that it left open after a rebuild or a restore.
