# A gateway with a full disk lost large answers

**How it showed.** A node without a copy had a full disk, and passed its health check. Every read with an answer over 256 KiB got 503 there. A write ran, and got 409 `answer-gone` if its answer was too large to be saved.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** A gateway buffers a whole answer before it passes it on, and kept a large one only on disk.

**Fix.** If the disk is too full, the answer takes room from the budget for bodies in memory. It must leave a quarter of that for small bodies, so one service can hold about 135 MiB of such answers.

**Cost.** No more memory than was already allowed. One more look at the disk's free room for each large answer from another node.

**Later.** Answers beyond that were still lost. They now stay in the member's spool, and pass as fast as their clients take them: `TestAGatewayWithAFullDiskPassesOnMoreAnswersThanFitItsMemory`.
A slow client then holds room at the member, and a broken link breaks the answer off. The health check still passes, or every site would go out when all disks fill together.

**Test.** `TestAGatewayWithAFullDiskPassesLargeAnswersOn`.
