# Requests went unanswered in two tests (not proved)

**How it showed.** `TestThePrimaryFollowsACrowdAndSaysWhy/session` once counted 6 requests without a response, on starved cores.
`BenchmarkMove` once counted 4 after a power loss. Neither record was kept.

**Found by.** Those two runs.

**What we ran.** The test now lists the attempts of such requests. We ran it three times with `taskset` on one core, on a machine of 32 whose load average was 150 to 250.

| Run | Unanswered | The clients' own lateness at p99 | Their attempts |
|---|---|---|---|
| 1 | 21 | 6.8 s | All were writes with no key, which the client gave up after its own 5 s. For 19 it had not even sent the request by then. No attempt of the run got 503 or 504. |
| 2 | 261 | 9.6 s | The first 16 KiB of the list had only attempts that the client had cancelled, nearly all as it connected. |
| 3 | 2,676 | 38 s | There the list had only attempts that the client had cancelled, or that timed out as it connected or sent. |

**Likely cause.** The checker counts a request as unanswered if its client gave up. One write in ten has no key, and gets one attempt of 5 s, where Driftwell promises a response within 50.
No listed attempt was a request that had been sent and then waited that long. Later runs of the benchmark [lost one to three writes without a key](../fixes-cost.md#a-move-and-a-power-loss)
to the dead gateway, which would explain its four. We did not run it again.

**Fix.** None in the product. There is no expected failure, since no run showed a broken promise.
