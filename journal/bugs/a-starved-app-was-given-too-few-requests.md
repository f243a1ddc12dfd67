# A starved app was given too few requests

**How it showed.** A primary on a starved host refused requests that its app could have served side by side.

**Found by.** The benchmark of a short day. Admission's model shows it at 160 requests a second, with a time in the app that changes every two seconds.

**Cause.** The limit is found by comparing the throughput of one round with the last's. A starved host changes its speed by more than an experiment does, so the limit stayed near 32 while the load needed twice that.

**Fix.** Once a request has waited for a second under a load that the app has lately kept up with, the limit rises to one and a half times that rate times the present time in the app.
It stays within 128, and within what the app finishes in a second. Without those bounds, by arithmetic, an app behind one lock could be given a minute's work.

| Requests take up to | Seeds with refusals, before | After |
|---|---|---|
| 410 ms | 6 of 24 | 0 of 100 |
| 810 ms | 8 of 8 | 27 of 100 |

**Cost.** An app that is a second behind can have more writes running, for which a move waits. Nothing was measured on real hosts.

**Tests.** `TestAnAppOnAStarvedMachineIsRefusedNothingThatItCouldServe`. The second row was [fixed later](../demand.md): `TestAnAppOnAVeryStarvedMachineIsRefusedNothingThatItCouldServe`.
