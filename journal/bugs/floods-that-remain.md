# Floods that remain

These were found by reading, and were known limits at 60fc4d91. Each has a test that is expected to fail. None loses data or gives a wrong answer.
Where no attempt is named, the fix was only reasoned about.

| Test | Why it is open |
|---|---|
| `TestTwoTenantsCannotTakeTheProcessesOfAll` | The kernel's limits are fixed numbers. A smaller share would only raise the number of tenants that it takes, and would shrink what running ones have. |
| `TestATenantWithinItsShareIsNotStoppedForOthers` | Shares add up to more than the machine, and memory cannot be refused once it is in use. Only reserving it would do, which placement does not know of. |
| `TestATenantCannotPassItsShareOfSocketsBetweenTwoLooks` | No control group is charged for a connection before it is accepted. `net.core.bypass_prot_mem` could help, and the kernel at hand lacks it. |
| `TestARestartGivesATenantNoMoreOfAShortDisk` | The ration would have to be stored on the disk that is short. A tenant cannot cause a restart. |
| `TestOneTenantsServicesLeaveRoomInTheQueueToAPeer` | The mesh knows topics, and no tenants. |
| `TestManyAddressesCannotFillTheQueue`, `TestManyAddressesCannotFillTheLedger` | [The shares were tightened](a-few-addresses-filled-a-queue-or-a-ledger.md). But a new stranger looks like a new customer, so any rule that admits one fills up in the end. |
| `TestFiftyAddressesCannotFillATenantsShareOfSockets` | The same. A bound on their sum would refuse every customer's body instead. |
| `TestAPrivateAddressCannotHaveTheAppRestartedForEver` | To bar a private address bars all clients of an unnamed load balancer, which `TestALoadBalancerIsNotBarredForOneOfItsClients` forbids. |
| `TestOneClientsFloodGetsNoneOfAnothersRequestsRefused` | [The gateway's part is fixed](a-flood-took-every-place-that-came-free.md). The primary's queue would have to be shared by client. |
| `TestStalledDownloadsByPostLeaveRoomInTheSpool` | To end a write's stream could leave the write half done. |
| `TestAnHTTP2ConnectionTakesNoMoreMemoryThanItCountsAs` | The server does not say what a connection holds. To charge each for the most would turn away honest browsers at a fraction of the node's room. |
