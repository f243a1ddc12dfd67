# A call left on a state that was then given up

**How it showed.** A new instance saved its intent, called the outside, and failed or lost its node before it was healthy. Each retry made it afresh, so one key was charged seven times with no fault.
A recovered service called out while it had one disk, and charged again after that disk was lost.

**Found by.** An independent test at 168e7f81.

**Cause.** Responses, connections, commands and jobs waited until the group had spread. Calls waited only for a cut, which a group of one member commits alone. And a founding could be withdrawn after its app had called.

**Fix.** Every call [waits until its state lasts](../outbound-calls.md#groups-that-may-be-given-up): the group has spread, and an instance's record is ready. An instance's first call makes its founding final.

**Cost.** A new service or instance with `outbound` or `uses` starts only once it has its copies, and not beside them. An instance whose first start fails after a call is kept, and its start is tried again.

**What is left.** A first deploy that fails is still undone, with the state behind its calls. Only its owner can repeat it.

**Tests.** `TestANewInstanceCallsOutOnlyOnceItCannotBeGivenUp`, `TestANewInstanceIsKeptIfItFailsAfterACall` and `TestARecoveredServiceCallsOutOnlyOnceItHasSpread`.
