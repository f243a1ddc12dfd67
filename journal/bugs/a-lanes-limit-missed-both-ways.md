# A lane's limit was too high for a lock, and too low for a lagging app

**Found by.** Other seeds of the lane's model, and the window's once it reported the time in the app, as members do.

| What | Why | Fix |
|---|---|---|
| Up to 206 requests queued inside an app with one lock, and an overload's p99 reached 1.5 s. Three seeds of 20 missed. | Beside a queue the limit rises by a fifth, and throughput varies nearly as much by chance. One such gain made the queue count as the app's own time, so the limit rose again. | It takes two rounds in a row. With those seeds at most 48 are inside, and the p99 is at most 0.53 s. |
| An app that took a second for each of 160 requests a second, side by side, had 7,000 to 9,500 attempts refused in 15 s. | A slowdown could raise the limit only to 128. The old test passed by its seed: two of six failed. | It can reach 256. The app still gets only what it finishes in a second. |

**On real nodes,** with these two changes alone and the old program in turn: `-bench 'Overload$/slow/linearizable' -length 8s -overload-capacity 360 -overload-multiples 2`. The five cores ran tests too, so the figures are noisy.

| Three runs | Before | After |
|---|---|---|
| Useful at 2×, % | 88, 86, 86 | 89, 92, 90 |
| p99 excess of admitted attempts, ms | 840, 2,089, 470 | 450, 648, 382 |
| Normal after, s | 2, 2, 3 | 3, 2, 2 |

**What is left.** With a lag of 950 ms, one seed of six still ends in refusals. Two did before.
With 900 ms two seeds of six do, and with 1.5 s five: `TestALagOfJustUnderASecondGetsNobodyRefused`. The window takes an answer of a second or more for a long poll, so the test at exactly that lag is the easy case.

**Tests.** `TestAChanceGainDoesNotPileRequestsUpInsideALock` and `TestALagOfASecondOnACrowdedMachineGetsNobodyRefused`.
