# An overload seemed to be over while the limit doubled

**How it showed.** Fifteen seconds into an overload, requests to a very slow app waited for up to 10 s. The model's test passed only with some seeds.

**Found by.** A developer, who ran that test with other seeds.

**Cause.** A limit that doubles takes in the whole queue, so the overload ended. While it was doubling, no growth of the queue counted either. Behind a slow lock, the limit took its first large step down only in the second round.

**Fix, in part.** The limit takes its large step as soon as more requests gain nothing and take twice as long.

**Undone.** We also let a doubling after a refusal neither end an overload nor excuse growth. Beside long polls, an overload then outlasted its cause:
`TestReadsAreServedBesideLongPollsOnceAnOverloadHasEnded` failed five runs of eight. That is worse than this bug. The table was measured with that rule, and today's code has not been measured so.

| Of 200 seeds, those that miss | A lock of 100 ms | Calls out for 1 s | A lock of 20 ms |
|---|---|---|---|
| Before | 58 | 109 | 32 |
| Growth is not excused | 58 | 80 | 32 |
| That, and the earlier step | 5 | 80 | 30 |
| **Those, and the overload lasts,** beside [the fix for starved apps](a-starved-app-was-given-too-few-requests.md) | 8 | 53 | 4 of 24 |
| Only doubling whenever requests take as long as at a low load | 59 | 154 | 34 |

Not falling while requests take as long as at a low load missed with 2, 27 and 13 of 100 seeds. It needs another average, and ends none of the misses. Shorter rounds made the last column worse, with 21 of 100.

**What remains.** A limit of twice the app's workers doubles the time in the app, and only that experiment shows it to be too high. Behind the lock of 20 ms, 32 requests inside and half a second's work outside add up to just over the bound.
To refuse sooner there would [refuse on busy hosts](a-busy-host-refused-what-it-could-serve.md).

**Tests.** Expected to fail: `TestVerySlowAppsSettleWithTheSeedsThatOnceFailed`, `TestVerySlowAppsSettleWithEverySeed`, `TestASlowLockStaysQuickInItsFirstOverloadWithEverySeed`.
