# A stranger chose a browser's requests

**Found by a review** of the gateway's [prefetching](../pages-from-afar.md#a-pages-files), before any release had it.
At a browser's first request for one of a page's files, the gateway asked the app for those that had followed it before, with that browser's cookies.

**How it showed.** A client with no login fetched `/logo.png` and then `/open-once?letter=7`, twice, under two made-up names in the jar cookie. Bob then fetched only the logo, and the app got the second URL with his login.
That is a forged request which no `SameSite` cookie stops, since it also says `Sec-Fetch-Site: same-origin`.

**Cause.** Every guard judged the teacher's response: a dated picture, script, style sheet or font, or any dated 304. That says nothing of what the URL does for somebody who is logged in.
And "two browsers have had it" counted names that clients choose. To list a route under `reads` lets a request run twice. It does not let one be made up.

These were read in the code, and need no attacker:

- A guess that nobody claimed was thrown away with its `Set-Cookie`. An app that replaces a login's cookie at each use would have logged its user out.
- A response waited for five seconds, even one that said `no-cache`. So it could outlive a logout that was only in memory.
- Guesses passed neither the throttle nor the service's bound on requests, 512 at once from each gateway.

| Cure, reasoned about and not built | Why not |
|---|---|
| Guess only what this browser has fetched before. | The gain was for an empty cache, which is mostly a new browser's. A link that works twice is still spent. |
| Learn only from many addresses. | That raises the price of the attack, and no more. |
| Guess without cookies. | The response is then a stranger's, and the cache already shares those where HTTP allows. |
| Guess only URLs that the page itself names. | It needs parsers for HTML, style sheets and scripts, and browsers skip much of what a page names. |

**Fix.** It was taken out. Its first commit is "gateway: fetch the rest of a page's files with its first", and it is whole just before "gateway: make no request in a browser's name".

**Cost.** While the primary is held far away, an empty cache costs Django's page 1,411 ms again in place of 618, and PocketBase's 2,977 in place of 1,770. No other page had gained, and it did nothing beside a near primary.

**Test.** `TestTheAppGetsALoginOnlyWithTheRequestsOfItsOwner`.
