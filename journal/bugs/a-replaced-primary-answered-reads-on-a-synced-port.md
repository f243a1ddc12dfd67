# With `hold: sync`, a replaced primary answered stale reads

**How it showed.** 3 of 68,496 reads of PostgreSQL missed a commit that another client had seen. A primary that was paused, cut off and
replaced also answered a waiting client as it resumed, in 3 of 3 runs.

**Found by.** [The record of transactions](../transactions-under-faults.md). It stood as a limit until [a review](../assumptions.md) found no proof for that.

**Cause.** Bytes passed with nothing to show that the member still led.

| Option | Verdict |
|---|---|
| A quorum confirms each reply | Not built. That is the round trip for each statement which this hold exists to save. |
| [Two hosts' leases](../two-clock-lease.md) | Not built. They are off by default, and need a second node at the site. |
| **The primary's own lease** | Chosen. Voters of 60fc4d91 give the same promises, so no message is new. |

**Fix.** After each read from the app, the primary takes its claim and checks it against the promises that still last. If that fails, the bytes
are held as under `hold: output`.

**Cost.** These follow from the constants, and were not timed. The first reply after 480 ms of silence waits for a cut and a quorum. So do some
if the quorum is over 360 ms away, and all beyond 480 ms. A busy port asks each voter eight times a second, and a failover then begins after
up to 500 ms in place of 300. Each read from the app takes the group's lock.

**What remains.** A hypervisor that stops all of the primary's clocks [makes the lease last](a-lease-outlasted-a-stopped-clock.md), for at most 480 ms after it resumes.
That machine cannot tell the stop from none, so only the first two options would help: `TestALeaseOnOneMachineRunsOutThoughItsClocksStop` is an expected failure.

**Tests.** `TestAPrimaryThatWasReplacedInAPauseAnswersNoReadUnderHoldSync`, `TestADeposedPrimaryShowsNothingUnderHoldSync`, `TestWithoutALeaseBytesWaitForAQuorum`,
`TestALeaseOnOneMachineNeedsAClaimAndRunsOut`. `storm-sync` now judges its reads as linearizable, and `TestNoTransactionIsLostOrUndone` allows no stale one.

**Later.** A guest's clock [no longer counts alone](../trusted-clocks.md), and that test passes.
