# A busy host refused requests that it could have served

**How it showed.** On a loaded machine, rolling restarts, upgrades and handovers refused hundreds of requests as `overloaded`, at 200 to 300 a second. It made CI fail by chance.

**Found by.** CI, and the soaks before 0.3.0. An independent reading at 60fc4d91 found the last three causes in the queueing model. Tracing a real cluster found the first.

**Causes.**

1. A gateway took a long run queue for a flood, however few requests it was getting. It also counted each stall of its host as time with a long queue.
   Of five traced runs that failed, four began so, with 64 to 106 requests in progress.
2. The limit on running requests fell whenever more of them did not raise throughput. Outside an overload they cannot, since demand sets the throughput.
3. Half a second's growth of a queue was an overload, though the load was one that the app had just been carrying.
4. A new primary's grace ended after four seconds, whatever its queue's prospects.

**Fix.** A run queue counts only while at least 500 requests arrive a second, and one sample counts for 20 ms at most. The limit stays at 32 outside an overload, unless requests take long.
A queue that grows under no more than a proven load is a backlog, until it holds five seconds' work or has stood for 30 s. [The design](../overload.md#a-slowdown-or-an-overload) has the figures.

**Cost.** An app that becomes too slow for good makes requests wait for up to about five seconds, once, before the first is refused.

**Tests.** `TestAFewRequestsOnABusyNodeAreNoFlood`, `TestANodeThatCatchesUpAfterEachStallIsNotSaturated`, the tests in `admission/busy_test.go`, and `TestARollingRestartOnBusyHostsFailsNoRequest`.

**What is left.** Stalls that are long enough to pass for a crash still cause failovers, and their retries can swamp a node that has little to spare. `TestAnUpgradeNodeByNodeOnBusyHostsFailsNoRequest` passed five times of five. It runs only with `-busy-upgrade`, since the old program still has this bug.
