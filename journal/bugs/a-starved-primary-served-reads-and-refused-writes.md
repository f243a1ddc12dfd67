# A starved primary served reads, and refused writes

**How it showed.** With a fifth of its processors withheld, a primary refused most writes for 150 s, while its reader answered 3,100 reads a second.

**Found by.** A whole day of the main job, on separate machines.

**Cause.** The balancer judged a member by its reads' waits and by the writes' queue. A shortage of CPU shows first in the commit, which is neither.

**Fix.** Responses report their node's run queue, and the balancer [charges reads for it](../starved-machines.md).

**Cost.** Reads may cross an ocean while their own machine could still have answered them sooner. Other nodes' gateways hear of the queue only after `upgrade finish`.

**Tests.** `TestReadsLeaveAStarvedMachineThoughItAnswersThemPromptly`, `TestReadsLeaveAMachineByDegreesAndForTheNearestWithRoom` and `TestOnlyALastingRunQueueIsPressure`.
