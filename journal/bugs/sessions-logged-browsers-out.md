# Sessions logged browsers out, or locked them out

**How it showed.** A page that sent 200 requests at once to a busy service lost the app's login cookie. A cookie that a neighbour had set for the whole domain gave `400 forged-token`
for ever. So did every old token after a restore into a new cluster.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Each version has a cookie of its own name, and a browser keeps 180. The gateway cannot expire a cookie that has another domain. A new cluster gives the name a new key.

**Fix.** A cookie that cannot be verified makes the read linearizable, and is replaced. A backup carries the key, and the restored service's record keeps it, only to tell an old token from a forged one.

The obvious cure for the first, a small fixed set of names, would break the session levels. With more answers on their way than names, two share a name, and the older can arrive last.
The browser's cookies are then just what they would be without the newer, so no gateway can tell. A shared name is safe only if it stands for the highest version that it can hold.
So a gateway counts the answers to requests with the same address and session cookies. The first 16 versions get a name each. Later ones share a name with a ceiling in it, each
twice as far from the first, so 800 answers leave about 25 cookies. Reads at the session levels are linearizable until the session has reached the ceiling, and only then is that cookie expired.

**Streams.** Each also had a cookie of its own, for its mark, and 200 heads in reverse order left 200 (`TestStreamsWhoseHeadsArriveInReverseLeaveFewCookies`). Marks need no order, though. They now share one cookie, which only a stream's head sets,
and a second names the mark that was last dropped (`TestABrowserKeepsAMarkForAsLongAsItHasAStream`). Both stay until the browser closes. A 5eba9b2 gateway would expire them, so they wait for the end of the upgrade.

**What remains.** A browser still gets a cookie for each of many overlapping answers if so many gateways give them that none sees a burst, and each one's arrive in reverse (`TestAnswersFromManyGatewaysInReverseLeaveFewCookies`).
A gateway cannot tell such a request from the only one of a browser that has been idle for a moment. So it could only give every answer a ceiling, and then nearly all reads of a busy service would go to its primary.
We tried that, with a ceiling at every 256th version. That test passed, but only 3 reads were near in `TestABrowserNeverReadsLessThanItHasSeen`, and a site that was cut off refused a browser's.
Requests without any session cookie are counted anew every 2 s.

Three more cures were tried. Each made that test pass, and none was kept.

| Attempt | What other tests showed |
|---|---|
| One name for every token | A wrong answer: in `TestABrowserNeverReadsLessThanItHasSeen`, a browser that had seen version 8 was shown 7. |
| Four names of their own in a burst, not 16 | Only 191 of its reads were near at one seed, where it demands 200. More gateways would still fill the browser. |
| One such name | 121 to 181 were near at three seeds. |

Not built: let cookies name the few gateways that may give a browser names of their own. Any other would set one shared cookie, which sends reads to the primary until a read has acknowledged its value, as is done for streams' marks.
That bounds the cookies, but a site with many gateways behind one address would lose its near reads.

**Cost.** After a burst, that browser's reads go to the primary for as many versions as the burst spanned, at most. A backup holds one more key, and a service's record one more field.

**Tests.** `TestSessionCookiesDoNotCostABrowserTheAppsOwn`, `TestABurstLeavesFewCookiesAndSetsNoBrowserBack`, `TestAForeignSessionCookieDoesNotLockABrowserOut`,
`TestWhatIsMadeOfATokenFromElsewhere`, `TestOldTokensCountAsAbsentAfterARestoreIntoANewCluster`.

**Review.** An independent review found the ceilings sound: no answer expires a cookie without leaving one that stands for as much. They were not a bound, though. A page that keeps 250 requests on their way
sends each with other cookies, so none was counted with another, and the browser passed 150 cookies. So it did with streams, each of which adds a mark. An answer now also expires the cookies of the last four that went to the same address
and `User-Agent`, where its own replaces them, and several marks are no longer merged into a new one. That leaves about 80 in random order (`TestRequestsThatOverlapLeaveFewCookies`), for up to eight more `Set-Cookie` fields in an answer.

A backup of 5eba9b2 has no key, so its clients' headers still got 400 in a new cluster. A service that is restored from one now takes a token that names its source as it takes a foreign cookie, since to forge that gains nothing
(`TestOldTokensAreTakenAfterARestoreFromABackupWithoutTheirKey`, and `TestTokensOutliveARestoreOfABackupFromBeforeAnUpgrade` by `make upgrade`). A token from before an earlier recovery of that source, or one that is kept through a second restore, gets 400 once, with a new token.
