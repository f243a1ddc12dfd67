# `immutable` outranked a read's level and its token

**How it showed.** A deleted photo was served at `linearizable`. A client that had read a new post was later shown a list without it: a hit gave it no new token, and a miss no cookie.

**Found by.** An independent test of HTTP clients at 60fc4d91, on real processes.

**Cause.** `immutable` was taken to mean that no write matters. But such a response shows that something exists.

**Fix.** `immutable` is ignored. Every hit's token covers the entry's version and release.

**Tests.** `TestEveryHitIsAResponseThatACopyCouldHaveGivenItsClient`, `TestAKeptResponseSetsACookieOnlyIfItShowsTheSessionSomethingNew`.

**Cost.** Hashed assets on a linearizable route need a `static` route to be cached. [The earlier model](../cached-responses.md) gave Miniflux's first page, from Paris to Tokyo, 1,244 ms without the cache, 600 with `immutable` and 610 with static routes. That was not measured again.
