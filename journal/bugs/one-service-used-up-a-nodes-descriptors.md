# One service used up a node's descriptors

**How it showed.** With a limit of 8,192 open files, 5,733 event streams through two gateways left the primary's node none. A neighbour's member failed at its next checkpoint.

**Found by.** An independent test under stress at 60fc4d91.

**Cause.** Only clients' connections were counted against that limit. Each stream, long poll and connection to a port also has one to the app, and an app's own call has two.

**Fix.** Every connection to or from a container takes from one fair pool, of three eighths of the limit. Past its share a dial waits, as for a full listen queue, and a call is reset.
A dial to a port with no listener never waits, since a wait is taken to show that the app is alive. Streams and a heavy poller's polls stop short of the share, so requests and health checks still pass.

**Cost.** With a limit of 20,000, for which `doctor` warns, one service may have about 5,200 streams, where it could reach 15,500 before its node failed. From 61,000 on, the bound on streams is as it was.

**Tests.** `TestOneServicesConnectionsLeaveTheNodeDescriptorsForOthers`, `TestAnAppsOwnCallsCountAgainstItsShareOfDescriptors`, `TestAClientWithTenThousandIdleStreamsLosesOnlyItsOwn`.
