# A gateway with a full disk lost large answers

**How it showed.** A node without a copy had a full disk, and passed its health check. Every read with an answer over 256 KiB got 503 there. A write ran, and got 409 `answer-gone` if its answer was too large to be saved.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** A gateway buffers a whole answer before it passes it on, and kept a large one only on disk.

**Fix.** If the disk is too full, the answer takes room from the budget for bodies in memory. It must leave a quarter of that for small bodies, so one service can hold about 135 MiB of such answers.

**Cost.** No more memory than was already allowed. One more look at the disk's free room for each large answer from another node.

**What remains.** Answers beyond that are lost as before, and so is one during which the disk fills: `TestAGatewayWithAFullDiskPassesOnMoreAnswersThanFitItsMemory` is an expected failure.
To fail the health check would take every site out if all disks filled, as they do together when a service grows. To pass an answer on as it comes would cure it, but would let a slow client hold the member's buffer, and turn a broken link into half an answer, which is now retried.

**Test.** `TestAGatewayWithAFullDiskPassesLargeAnswersOn`.
