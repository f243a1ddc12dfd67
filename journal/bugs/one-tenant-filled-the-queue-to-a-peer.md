# One tenant's services filled the queue to a peer

**How it showed.** Ten services of one tenant left no room in the queue for another's message of 1 MiB.

**Found by.** Reading the code. It was a known limit at 60fc4d91.

**Cause.** The queue was shared between topics, and each further topic took four fifths of what was left.

**Fix.** A member names its tenant as it sends. A tenant may hold four times what is free, and its topics share that by the same rule. The operator's services are treated as before.

**Cost.** A map is updated as each of a tenant's messages enters the queue, and as it leaves.

**Tests.** `TestOneTenantsServicesLeaveRoomInTheQueueToAPeer`.
