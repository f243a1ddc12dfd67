# Pages from afar

**The problem.** With the spec that `init` writes, a logged-in page should load three times as fast from another continent as from one bare server.
[Automatic readers](automatic-readers.md) were to do that, but [cannot be made safe](bugs/automatic-readers-trusted-too-much.md) for an app that nobody knows.
Their figures also came from returning to one page, and a page that the caller has not seen always went to the primary.

## Where a page's time goes

From Tokyo to London, 220 ms, by `make bench-pages` with `-waterfalls`. These are the trips that a page waits for in turn.

| Page | The page itself | Waves of files, empty cache | Calls that only the app can answer |
|---|---|---|---|
| Django's admin | 1 | 5 | 1, beside the first wave |
| DokuWiki | 1 | 2 | 1, a hidden image that runs its indexer |
| MediaWiki | 1 | 2 or 3 | |
| PocketBase | 1 | 9 | 2, of which the first is a write |
| Node-RED | 1 | 2 | About 10, each after the last |

**The roofline.** A warm page is one trip and its calls. No cache can spare those, so while the primary is far, a warm page gains nothing.
With an empty cache, the best is the page, one wave and the calls: 2.4 times as fast for Django, and less for the others.
**So only a near primary can meet the target,** and it can at best match a bare server next door.

## Against the target

The `init` rows of `make bench-pages` add only the app's passwords to that spec. The first primary is in London, the one user in Tokyo, and each has a site 10 ms away.
No timed URL had been loaded before. Each page's title, and the status and length of its scripts and style sheets, were compared with the bare server's.
These are medians of 3 or 5 loads, in ms, from one run. Three browsers and five apps or nodes shared four cores of a machine with a load of 120 to 200, which slows every near figure.

| Page | The primary came after | Empty cache: far, next door, ours | | Warm | |
|---|---|---|---|---|---|
| Django | 12 s, 5 pages | 1,486, 278, 263 | **5.7×** | 588, 153, 147 | **4.0×** |
| DokuWiki | 12 s, 5 pages | 1,000, 219, 231 | **4.3×** | 511, 111, 143 | **3.6×** |
| MediaWiki | 22 s, 8 pages, and it ended the login | 1,254, 438, 510 | 2.5× | 441, 233, 243 | 1.8× |
| PocketBase | 7 s, 3 pages | 2,856, 1,183, 1,233 | 2.3× | 732, 526, 527 | 1.4× |
| Node-RED | 19 s, 6 pages | 2,434, 1,367, 1,497 | 1.6× | 1,977, 614, 833 | 2.4× |
| Directus | 122 s, 42 pages | 3,902, 1,473, 1,315 | 2.97× | 3,048, 1,050, 1,236 | 2.5× |

**Two of six meet it.** No request of any went to London. What is left is the browser's and the app's own time: even next door, only one of the other pages reached 3×, and that was Node-RED's warm one.
In a calmer minute PocketBase's took 392 ms next door with an empty cache, so idle cores should do better. That was not measured.
Little of this is owed to the changes below. MediaWiki's row is from the old planner, which also brought Django's primary in 11 s, and Directus's in 164.
An earlier, noisier run gave Directus 2.3× and 1.8×, and a later one gave MediaWiki 1.9× and 2.3×.

## The planner

The old benchmark pinned the primary to London, which hid all that. But a real user reads for longer, and an app that takes over 2 s to start had to cost its user five minutes of waiting first. That is now 300 s times the square of the restart's share of 30 s.

In the planner's own model, with one visitor 150 ms away who opens a page every 10 s, the primary comes after so many pages:

| The app starts in | 2 requests a page: before, now | 10 requests | 50 requests |
|---|---|---|---|
| 0.5 s | 10, 10 | 2, 2 | 2, 2 |
| 3 s | never, **18** | 201, **6** | 39, **3** |
| 8 s | never, **114** | 237, **53** | 77, **43** |

"Never" is not within two hours. An open stream used to rule such a move out, since its client might be beside the primary, and so an app with a WebSocket on each page never came.
Gateways now report their streams, [and their ends](bugs/a-closed-stream-stood-for-anothers.md). If all are in the far region that sends the requests, they count as 3 s more of restart.
Directus, which starts in 8 s, is held back by the move's price. That assumes that requests keep arriving during the restart, as one browser's do not.

**The cost:** a move ends logins that the app keeps in memory, as MediaWiki's are, and now does so for more apps. A review kept that default: it was already so for any app that restarts within 2 s, and for any client with a few requests under way at once. A tenant who cannot bear it must pin the primary.

## A page's files

This is for a service whose primary has reason to stay away. The gateway's cache already shares what HTTP allows, but any write makes its entries too old for the next token, and a login is a write.

| Design | Verdict |
|---|---|
| Share what equals a file of the image, until the next release | No. An upload or a setting can replace or close it. |
| Share it while no write request has ended | No. A background job can too, and equal bytes for two callers prove nothing of a third. |
| Check all of a page's entries on the back of the page's own request | Not built. It saves one more trip, but the gateway cannot see that the browser's cache is warm, so the app would serve every file for every page. |
| At a browser's first miss, make its next requests for it | Built, and **[taken out](bugs/a-stranger-chose-a-browsers-requests.md)**. Nothing is shared, but a stranger could choose those requests. The rest of this section is about it. |
| Also leave the token alone if a file has the bytes that it had before | Not built. It would help apps whose reads change files. But a file that changes and changes back would then break monotonic reads. |

**What was proved:** the primary's app gave that response to a request with the same URL and fields, after all that the token covers had committed.
**What was only observed:** that the browser would ask. So only responses that the app lets browsers keep were guessed, and wasted reads had a budget.
The first version guessed from any one browser. It would have asked for one user's pictures with the next one's cookies, and a run of 403s can get an address barred.

The gateway kept, for each file, the one that followed it. It needed no notion of a page, so it worked for pages that it had never seen.

The `far` rows keep the primary in London, and make a write before each load. With an empty cache, old and new side by side, medians of three:

| Page | Bare | Before | With prefetching |
|---|---|---|---|
| Django | 1,411 to 1,426 | 1,411 | **618** |
| PocketBase | 2,896 to 2,940 | 2,977 | **1,770** |

Single loads of DokuWiki, MediaWiki and Node-RED gained nothing. The first two change files in order to serve a style sheet, which raises the token. Node-RED's page is mostly calls, and its WebSocket makes reads linearizable.
Warm pages gain nothing, as the roofline says.

**Wrong guess: that the cluster was never slower than a bare server.** Node-RED's large scripts took 895 ms in place of 223. That is what it takes to dial, and a response chose the least used of eight connections for bulk, even one that had yet to be dialled.
It now shares one that is ready while the other is dialled. A body of over 8 MiB still waits, or a burst of downloads would all stay on one connection. Neither was timed.
