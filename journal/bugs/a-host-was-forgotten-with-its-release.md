# A host that was given up was forgotten with its release

**How it showed.** A node missed the whole time for which a service had a host, and ten more releases. The catalog's data was lost, and that node became the primary.
Another service could then take the host, and its deploy succeeded while a cut-off node still led that host to the first.

**Found by.** Reading. It was left over from [an earlier fix](a-leader-forgot-the-deploys-that-it-had-missed.md).

**Cause.** The leader lists the hosts of the deploys that its record has missed, but its history holds only the last ten.

**Fix.** If the record is older than the oldest release in the history, the leader lists *any* host as given up, and takes it that the service's copies could answer alone.
The first deploy of another service that reaches all nodes ends that doubt, as does one of this service.

**Cost.** Until then every deploy, of any tenant, serves but exits 1 if a node has not heard of it. The same follows if a service's secrets change over ten times while its leader cannot reach the catalog.

**Tests.** `TestALeaderThatMissedMoreThanItsHistoryHoldsListsEveryHostAsGivenUp`, and `TestAHistoryThatDropsWhatTheRecordHasSeenHoldsUpNoDeploy` for the limits.
