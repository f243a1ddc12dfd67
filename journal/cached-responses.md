# Cached responses

**The problem.** Most of a page's requests are for files of the image. For an app that can have no readers, such as one on PostgreSQL, each crossed an ocean.

## Options

These are first visits from Paris to a primary in Tokyo, in ms, with real apps and Chromium behind a model of the gateway. The requests that went to the primary are in brackets.

| | No cache | Any `max-age` heeded | `static` routes too | A reader |
|---|---|---|---|---|
| WordPress, a post | 913 (6) | 836 (6) | 360 (1) | 188 |
| DokuWiki | 1,239 (42) | 881 (39) | 575 (2) | 453 |
| PocketBase's login | 2,099 (32) | 733 (2) | 792 (2) | 436 |
| Miniflux, which says `immutable` | 1,244 (7) | 600 (2) | 610 (2) | 206 |
| Node-RED's editor | 6,786 (89) | none allowed | 5,178 (33) | unfit |

HTTP's own headers do little for three of the five, so the tenant's word is needed too. Both are built.

## Decisions

- **A lifetime does not override a level.** An entry notes [the version that it is sure to show](bugs/a-cached-page-hid-a-write.md), and must meet the read's need as a copy would. Only `static` says that no write matters. `immutable` did too, [which was wrong](bugs/immutable-outranked-the-level.md).
- **Tokens name their release.** A page of release 2 must not get a script of release 1 from a gateway that missed the deploy. One way needs no new format: remember the highest version seen under each release, and forward
  any newer token. But under steady writes nearly every token from another gateway is newer, so a site that is cut off would refuse files that it has. That was reasoned, and not built.
- **Unknown headers are credentials.** RFC 9111 knows only `Authorization`. Tenants did not ask for this cache, and an API that takes `X-Token` and says `max-age=60` must not begin to leak.
- **A static route's requests lose their unknown headers.** Rack answers `X-Sendfile-Type` with an empty 200, and with a mock of that, one request emptied a file for all of a gateway's clients until the next deploy.
  To keep no response to such a request would turn the cache off behind any proxy that adds a request ID. Other routes may need such headers, so they pay that price.
- **A static route is filled only by strangers,** so that a wrong one leaks nothing. If that were all, an app whose users are all logged in would never fill it. To strip their credentials, or to try without them first,
  would give a user a stranger's response or a second trip. So the user's request goes as it is, and the gateway repeats it without credentials in the background. The alternatives were reasoned, and not built.
- **A static 304 is kept,** for requests with the same validators. Otherwise, after a deploy that changes few files, returning browsers would revalidate across the ocean until a new visitor filled the cache.
  To drop the validators on a miss would instead fetch, every time, a file that is too large to keep.
- **Hits are not demand.** The planner should not copy gigabytes to a site for the sake of its style sheets.

Requests that miss together are not merged, and ranges and `HEAD` always go to the app.
