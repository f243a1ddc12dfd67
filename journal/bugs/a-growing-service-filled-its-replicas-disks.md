# A growing service filled its replicas' disks

**How it showed.** A service grew while its replica had 400 MiB free and its witness 800. The replica filled, the witness took the copy and filled too.
A neighbour of 1 MiB lost its quorum, and the service could not take a `DELETE`.

**Found by.** An independent test of storage at 60fc4d91.

**Cause.** A primary refused writes only for its own disk.

**Fix.** It now also refuses them if the state would take a replica into its reserve, and fewer than f other members have room for a copy (`diskspace.Growth`).
It goes by the reports that it collects every 5 s, and after each 32 MiB of growth. Only a service that has grown by 32 MiB since there was room is refused,
so a disk that something else fills still costs only its node's part. Having large replicas leave earlier was not built: the service would still lose its quorum.

**Cost.** Earlier refusals. They [lasted though a spare node had room](a-full-replica-is-not-replaced-by-a-spare-node.md).

**Tests.** `TestAServiceThatIsFillingItsOnlyReplicasDiskIsRefused`, `TestAServiceStopsGrowingBeforeItFillsACopyThatItNeeds`.
