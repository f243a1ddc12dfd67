# Automatic readers trusted too much

**Found by a review** of [automatic readers](../automatic-readers.md), which asked whether an ordinary app can go wrong from the spec that `init` writes. It can.
The cases were shown with a made-up app behind the real `auto.Server`, on a virtual clock.

| How it showed | Cause | Fix |
|---|---|---|
| `/doc/5`, which the primary withheld by a flag in memory, was served after four other documents had agreed. | Agreement on some IDs spoke for a whole route. | That rule is gone. A caller gets only what the primary gave it for that URL, or what is public. |
| A page was served after `GET /leave` had logged its caller out. | Only writes ended agreements. | So does a redirect or a removed cookie that the copy relays, unless it has seen the same since the caller's last write. |
| One sample showed "please log in", and the caller's other pages were each served once more. | Only a status of failure ended all of a caller's agreements. | Any new difference does, unless the reader may only be behind. |
| Read in the code: about a thousand other refusals made the learner forget that a caller was shut out, and not its agreements. | The two tables had different sizes. | A caller that has been forgotten has no agreements. |
| Read in the code: a read that set an extended attribute counted as changing nothing. | The sum of a file left them out. | It has them. |

**Cost.** A caller's first visit to each URL that is not public now goes to the primary.

## Why `init` does not write it

Three cases remained. In all of them the reader and the primary agree until the moment at which it matters.

- **A logout by `GET` that does not pass the copy,** as when the address is typed. Nothing is committed, so no token shows it.
- **A `GET` that drains a queue in memory.** Both say "nothing" many times. Then the client gets the reader's "nothing", and the sample takes its message.
- **An app that accepts only its last form token.** Fetching a spare voids the token that the client has just been given, every time.

| Cure, reasoned about and not built | Why not |
|---|---|
| Any read that the primary alone has served ends the caller's agreements. | Nearly every page has one, so little would be near. It cures only the first case, and only if each such read commits a version. |
| Any `Set-Cookie` ends them. | Django sets its form cookie again on each page with a form. |
| No samples and no spares. | The message would then wait unseen for as long as the agreement lasts. Pages with forms, which gained most, would not be near. |

Each has since been cured in its usual form.

| Case | Cure | Test |
|---|---|---|
| The logout | A read that redirects a caller or removes a cookie commits a record at the primary, by whatever way it came. Copies take that for a write. | `TestALogoutThatDoesNotPassTheCopyEndsItsAgreements` |
| The message | A caller's reads of one URL take turns, and a sample that differs is its next response. | `TestTheClientGetsAMessageThatItsSampleTook` |
| The token | Spares are gone, with the search for words that vary. The primary runs each read once, and no other but a stranger's for a file of the image. | `TestThePrimaryRunsEachReadOnceAndNoOther` |

**The price is that a page with a token is never near,** and Django's was 5.5 times as fast on a return to it. It needs `readers: live` or `snapshot` now.

**The rest cannot be cured,** and `TestAReadMayChangeTheAppsMemory` shows it: a logout that looks like any page, and a message whose client writes before it asks again.
A response that leaves without a trip to the primary must drop either the request or the primary's response to it, and for some `GET` each is wrong.

**An attempt at both.** af7dd4f7, "auto: take every far read for a logout, and let no write void a debt", was taken back in the next commit. It made that test pass, with a third case for a logout that passes the copy.

| Its rule | What it did besides, in `go test ./internal/replica/auto/...` |
|---|---|
| Any read of a caller's that the primary serves may be a logout. | Each such read ends the agreements that the last one made. A visitor who went round five pages had 0 of 100 reads near, against 95. |
| A caller gets the response that it is owed even after a write. | That response is older than the caller's token. In 16 of the model's 150 seeds a caller got what the primary would not have said, against none. |

A client that keeps no token and changes gateways can also miss its own logout. The level allows that, but nobody who only ran `init` has chosen it.
So `init` writes `session` and no readers, and [pages gain by a near primary](../pages-from-afar.md). `auto` is one line for a tenant who knows that reads leave the app's memory alone.

**Tests.** `TestNoIDIsServedOnTheStrengthOfItsNeighbours`, `TestAReadThatLooksLikeALogoutEndsItsCallersAgreements`, `TestOneSampleThatDiffersEndsAllOfItsCallersAgreements`,
`TestAFloodOfLogoutsBringsNoAgreementBack`, `TestOnlyNetChangesCount`, `TestInitWritesASpecThatFindsItsImage`.
