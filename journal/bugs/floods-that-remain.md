# Floods that remain

These were found by reading, and were known limits at 60fc4d91. Each has a test that is expected to fail. None loses data or gives a wrong answer.
Where no attempt is named, the fix was only reasoned about.

| Test | Why it is open |
|---|---|
| `TestTwoTenantsCannotTakeTheProcessesOfAll` | The kernel's limits are fixed numbers. Giving all tenants five eighths of the machine's processes, in place of half, was built and passed the test. It was dropped, since three tenants then do the same, and the node itself has less. |
| `TestATenantWithinItsShareIsNotStoppedForOthers` | Shares add up to more than the machine, and memory cannot be refused once it is in use. Stopping only a tenant that is past its own share was built. It passed this test and failed `TestTheTenantWithTheMostGivesUpItsLargestAndNoMoreThanItMust`: nothing then bounds the sum but the kernel's killer. Only reserving memory would do, which placement does not know of. |
| `TestATenantCannotPassItsShareOfSocketsBetweenTwoLooks` | No control group is charged for a connection before it is accepted. Buffers of 16 KiB, in place of 256 KiB, were built. They passed the test with its 20 connections, and failed it with 400, which count as 6 MiB of a pool of 4 MiB. A tenant can open any number. `net.core.bypass_prot_mem` could help, and the kernel at hand lacks it. |
| `TestATenantLeavesRoomOnASmallDiskForANeighboursLargeImage` | [A restart now gives it no more](a-restart-gave-a-tenant-more-of-a-short-disk.md). But its terms allow it more than such a disk has, and to keep room for the largest image, 4 GiB by default, would refuse all of its writes there. |
| `TestATenantsArchiveIsBoundedByItsDisk` | Every moment within `keep` is promised, so the bytes follow from what the app writes. A store that refuses uploads past eight times the tenant's disk was tried in this test. The archive then stopped, and a restore to the next acknowledged write gave an earlier state. To prune early breaks the same promise. To slow the app instead needs a limit in a tenant's terms. |
| `TestATenantCannotUseUpTheCertificatesOfTheClustersDomain` | The authority counts by domain, and ACME does not tell a client the limit, so a node cannot share it out. A wildcard needs no order for each service. |
| `TestManyAddressesCannotFillTheQueue`, `TestManyAddressesCannotFillTheLedger` | [The shares were tightened](a-few-addresses-filled-a-queue-or-a-ledger.md). But a new stranger looks like a new customer, so any rule that admits one fills up in the end. |
| `TestFiftyAddressesCannotFillATenantsShareOfSockets` | The same. Allowing each address only 256 KiB once all have added 32 MiB was built. It passed the test, with 107 of 256 MiB held. It was dropped, since a customer's second body at once was then refused, and so would be all but one of an unnamed load balancer's. |
| `TestAPrivateAddressCannotHaveTheAppRestartedForEver` | To bar a private address bars all clients of an unnamed load balancer, which `TestALoadBalancerIsNotBarredForOneOfItsClients` forbids. Barring it only from the path that hung was built, and passed both tests. It was dropped: a client that varied the path had the app started 7 times all the same, while the balancer's other clients were refused on that path, which may be an app's only one. |
| `TestAClientsQueuedWritesCannotHaveTheAppRestartedForEver` | Barring queued writes was built. It passed this test and failed `TestABarredClientsQueuedWritesAreDelivered`: a holder pauses at a refusal, so all clients' queued writes would wait. To give those writes up would lose acknowledged ones of others at the same address. |
| `TestOneWriteThatHangsCostsOtherClientsNoRestart` | Leaving the app running was built, and passed this test. Three others then failed, since the write got `no-answer` in place of `in-doubt` and may yet take effect. [Only a restart ends a write](../abuse.md#one-client-against-the-others). |
| `TestOneClientsFloodGetsNoneOfAnothersRequestsRefused` | [The gateway's part is fixed](a-flood-took-every-place-that-came-free.md). The primary's queue would have to be shared by client. |
| `TestAThousandStalledDownloadsByPostLeaveRoomInTheSpool` | [Each now keeps less](stalled-post-downloads-filled-the-spool.md). To end a write's stream could leave the write half done. |
