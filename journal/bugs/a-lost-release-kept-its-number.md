# A group that was restored to before a deploy never served, and its next release got the lost one's spec

**How it showed.** All of a service's members were restored from snapshots that were older than its last deploy, and the catalog was not. With f = 0 that takes one machine.

- Every request got 503 for good, while `status` said redundant, with the lost release, and `recover` said that none was needed.
- The next deploy got the lost release's number and exited 0, but all gateways kept the lost spec. A `GET` that had become a write ran three times with one key.

**Found by.** A tester of the operator's tools, on real processes. The gateway's case below was found by reading.

**Cause.** A release is known by its incarnation and its number alone, so a number must not be used twice in one incarnation. Members that have all restarted ask only about later voters, which a deploy does not change.
So the group went on, though the guide says that it waits. The record never goes back, and counted as up to date as soon as it had the same number.

**Fix.**

- A leader whose release is earlier than the record's refuses requests and deploys, and `status` says why. The node that takes a deploy looks too. `recover` now accepts such a service, once its confirmed primary has shown its history.
  That begins a new incarnation, in which nothing that a gateway, a mirror or a reader has kept of the lost release counts.
- A record is up to date only if it also has the release's image and spec, and no other hosts. So an upgraded leader mends one that an earlier version has left wrong.
- A gateway may have learned the lost release from a member while the catalog never had it. The group then goes on by itself. The gateway forgets what it has learned when a leader cannot serve it, and is told again if the release still exists.

**Cost.** No format changes. Such a service is down until an operator runs `recover`, through an upgraded node, and its other copies are then set aside and fetched anew.
Members of 5eba9b2 must be upgraded first, as for any recovery. If both the leader and the deploy's node run 5eba9b2, the deploy is still taken, and the record stays wrong until the leader is upgraded.
A gateway that is ahead of the catalog makes one more round trip after each start of a primary.
In the last case above, the requests that a gateway has already routed by the lost release get 503.

**If the catalog lacks the lost release too,** the group uses its number again. A gateway that knew the lost one, and missed the next deploy, went on routing by the lost spec, and so ran a write as a read.

Each read now carries a digest of what routed it: the patterns, their levels, the staleness bound and the kind of reader. A primary or a reader with another digest does not answer.
The leader tells the gateway its spec, as it does for a later release, and the gateway routes the read anew. A copy tells nothing, since it may be the one with the lost release.
A write carries none, since it is safe as a write under any spec. Hosts are left out, since a record may rightly have fewer than its release.

That costs each read 38 bytes between nodes, an allocation and a look through its header's names, which has not been timed. The digest travels as a field without a value, which 5eba9b2 ignores and never sends. So the gateway and the member must both be upgraded.
Until one of its reads has reached the leader, such a gateway queues writes by the lost spec, as one that has missed any deploy does by the old one.

A gateway would also have kept the lost release's static files. So it keeps no response of a release that its record lacks.

**Tests.** `TestNothingIsKeptOfAReleaseThatTheCatalogLacks`, `TestAGroupThatHasGoneBackToBeforeADeployWaitsForRecovery`, `TestARecordOfALostReleaseGivesWayToTheNextOfItsNumber`, `TestAGatewayForgetsAReleaseThatTheGroupHasLost`,
`TestAGatewayDoesNotRouteByALostReleaseWhoseNumberWasUsedAgain`, `TestAGatewayLearnsTheReleaseThatHasItsRecordsNumber` and `TestAReaderDeclinesAReadThatALostReleaseRouted`.
