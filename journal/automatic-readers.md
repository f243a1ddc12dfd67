# Readers that nobody vouches for

They were in 0.5.0, and [have been withdrawn](#why-they-were-withdrawn). The rest of this page describes them as they were.

## The problem

With the spec that `init` wrote, MediaWiki and Directus had none of 425 reads served nearby. The fast setting, `readers: live`, needs the tenant's word about code that is not theirs.
For Directus that word was false: its reader went on serving a collection that had been closed.

**The roofline.** From Tokyo to London a page costs 220 ms for each request that it must wait for in turn. Near, it costs the app's and the browser's own time. So a page gains 3× only if almost none of its chain crosses the ocean, and a page that waits for a write cannot.

## The design

A reader that is started afresh on committed files is what the service would be after a failover, which the app must survive anyway. It can be wrong in two ways: it lacks the primary's memory, and it may change its own files.
`replica/auto/agreement` had the rules by which its reply was used all the same.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who compares? | The copy, which asks the primary itself. | The gateway. It cannot see what a read has changed a moment after its response, and a copy serves many gateways. |
| A logout that changes no file | Every write leaves a record in the ledger, and so has a version. An agreement must be later than the writes that the token covers. | Watching the gateway's own writes: the logout may go to another site. |
| A session in memory | Evidence is for each caller. For another ID, the reader must also answer differently without the credentials. | Evidence for the route alone. A reader that takes a user for a stranger agrees on every public item, and is wrong on the user's own. |
| What is a route? | The path and query, without numbers and long words that have digits. | Any last segment, once three have agreed. `/api/online-users` would be served on the strength of its neighbours. |
| Tokens in a page | The client gets a response that the primary made beforehand, once the reader's matches it but for those words. | The reader's own token: nothing shows whether the primary must remember having made it, so a form could be refused. Swapping tokens in the later write: it changes requests, and fails at another gateway. |
| Which words are tokens? | Those that differ between two replies of one reader, with no change to its files between. | Those that differ between reader and primary, which is also what a wrong reply looks like. |
| Did a read change data? | The net difference of the reader's files, by their blocks' checksums, without times. | The log of changes that other readers use. It rules out every read that opens SQLite. |
| A reader that has changed files | It goes on, and may only repeat what the primary has said. | Replacing it. Most real apps write something as they start. |
| Files of the image | Shared between callers, but only through a reader that is new enough. | Keeping them at the gateway, as `static`. An app that serves `logo.png` from its image until one is uploaded would be wrong until its next deploy. |

The alternatives in that table were reasoned about, and not built.

**[A review](bugs/automatic-readers-trusted-too-much.md) then took out the rule for other IDs and the responses made beforehand, and took `auto` out of what `init` writes.** The figures below are from before that.
They need `readers: auto` added to `init`'s spec, and were not measured again. Those of pages with tokens, such as Django's, and of Directus's unasked items no longer hold.

## What each step gained

`make bench-pages`, whose `init` rows deploy what `init` writes and `readers: auto`, with the app's own settings, manual placement and a copy added in Tokyo. Chromium is logged in, loads one page again and again, and rests 2 s between loads.
The figures are medians of 3 or 5 loads, after 4 to learn from, in ms. All ran on four cores of a machine with a load of 100 to 200, one run each, so differences under 30% mean little.

| Step | Page | Bare | Before | After |
|---|---|---|---|---|
| The four rules | Django, empty cache | 1,456 | about 1,550 until it has learned | 233 |
| A time at the end of a query is ignored, with the next step | DokuWiki, warm | 504 | 334 | 108 |
| A snapshot stands for later versions with the same files, and a late reader is raced | MediaWiki, sessions in memory, empty cache | 1,081 | **1,549** | 557 |
| A caller who keeps outrunning the reader waits for no new one | MediaWiki without APCu, empty cache | 1,093 | **1,502** | 1,181 |
| A lifetime without `public` is shared among strangers, and a write starts the next reader at once | PocketBase, empty cache | 2,903 | 2,415 | 1,445 |

Steps that share a row were not timed apart.

**The third row was a loss at first.** Each of MediaWiki's reads makes and removes `-wal` and `-shm` at the primary. That is a new version, so the client's token outran the reader at every page,
and each new reader spent half a second compiling PHP while the client waited. [An earlier page](readers.md#a-client-that-outruns-its-snapshot) rejected leaving such versions out of tokens, because a response can show a file's time.
Here the token stays exact, and the copy compares the two trees instead. Only the times of directories are ignored.

## Against the target of 3×

| Page | Empty cache: bare, ours | | Warm: bare, ours | | Why not |
|---|---|---|---|---|---|
| Django's list of users | 1,474, 269 | **5.5×** | 530, 100 | **5.3×** | |
| DokuWiki | 1,043, 169 | **6.2×** | 504, 108 | **4.7×** | |
| MediaWiki as installed, with APCu | 1,081, 557 | 1.9× | 418, 403 | 1.0× | The session is in memory, and the reader shows a stranger's page. It was never served. |
| The same with `$wgSessionCacheType = CACHE_DB` | 1,076, 499 | 2.2× | 349, 399 | 0.9× | Each instance has its own cache of parsed pages, and prints that entry's times in the page. |
| MediaWiki without APCu | 1,093, 1,181 | 0.9× | 345, 376 | 0.9× | Each logged-in view changes its database. |
| PocketBase | 2,903, 1,445 | 2.0× | 662, 699 | 0.9× | It writes at each load. |
| Node-RED's editor, which has no login | 2,386, 1,539 | 1.6× | 2,574, 1,490 | 1.7× | A third of its requests still went to London, and we did not find out why. |
| Directus's list of users | 4,320, 4,776 | 0.9× | 3,898, 3,740 | 1.0× | It writes at each load, and starts slowly. This row is from before all but the first step. |

**Two of six apps meet it.** Directus's API does: by `curl`, a logged-in `GET /items/posts` fell from about 240 ms to 15, 20 s after the last write, and from the fourth item on so did items that nobody had asked for.
With a token for the write that closed that collection, Tokyo's next read got 403.

## The planner

For a slow app with one far user it made two copies, "mean wait 166 → 25 ms", and then declined the move for which it had made them. **Wrong guess: that it had counted reads which no copy could serve.**
That spec had no readers. Copies were valued as if the primary would follow, by other code than that which forbade the move. Now one rule decides both, and a few users earn the move once they have waited five minutes in all, beyond its price.

With `auto` the guess would have come true, so a read counts as a copy's only if a copy has served it, or could have. Where no copy is near, the primary's node finds that out with a reader of its own, in the background.
With `snapshot`, a read that a nearer copy did not serve counts as the primary's. With `live` it is still assumed.

## What it costs

- The primary runs nearly every read, and a page with tokens once more to begin with. These readers add no capacity.
- A reader's memory at each copy that has far clients, or at the primary's node. Under steady writes it is starting for a quarter of the time.
- While it learns, a response of the primary's may wait as long again for the reader's, and a second at most.

## What stands between this and the target

- **A page that writes as it loads.** Directus and PocketBase refresh their logins by `POST` at each load. That write crosses the ocean, and voids the caller's agreements. Directus then needs 10 to 20 s for a new reader.
  To serve the rest of such a page, a copy would have to know that the write changed nothing which those reads depend on.
- **Sessions in memory,** which MediaWiki has whenever APCu is installed. Only moving the primary helps.
- **The first visit to a page with tokens.** The benchmark returns to one page, which flatters such apps: a user who opens new pages pays one trip for each, and gains only on its files.
  To try: replay a real form at a reader that never made its token. If that succeeds, the app does not remember its tokens, and the reader's will do.

Directus's image is not among the examples, since npm must compile parts of it. It was `directus@11.1.2` under Node 20 on SQLite, in `build/directus.tar`, with `directus bootstrap` and `directus start`.

## Why they were withdrawn

An independent test at 168e7f81 got [six kinds of wrong answer](bugs/automatic-readers-guessed.md) from them, with no fault. Each came from a guess: that two requests were alike, that two replies were, or that a reply was public.

**The first plan was to keep only identity:** the exact URI and every header that `Vary` names, equal bytes, no reader that has changed a file, and no response that is owed to a later request.
That cures those six. It was not built, since any such rule uses a past agreement in place of the primary's present reply, and these apps then still get a wrong answer:

| App | What a copy has seen | What goes wrong |
|---|---|---|
| `GET /inbox` takes a message from a queue in memory, which a timer or a WebSocket fills. | Reader and primary both said "empty", byte for byte. No file and no version has changed since. | The reader says "empty" for ever. If a sample goes to the primary, it takes the message, and with no debt nobody gets it. |
| `GET /bye` ends a login in memory, and responds with a plain 200. | Both gave this caller `/me`, and both gave it `/bye`, after an earlier login. | The copy serves `/bye` itself, so the logout never happens. If the primary serves it, at another site, the copy goes on serving `/me`. |
| A page depends on a header that `Vary` does not name, and says `private`. | Both gave a guest the guests' page. | A user whose login is in memory gets it too. Keying on every header cures only this row. |

Up to the wrong answer, each app makes the same system calls and the same replies as one for which the near answer is right. So no observation tells them apart.

| Option | Verdict |
|---|---|
| Wait for the primary's reply to every read | It is right, and is `readers: none` with a container to spare. |
| Use a reader only for replies whose headers let caches share them | It is right by HTTP's rules, and the gateway's cache does that already, with no container. |
| Refuse specs that name `auto` | Services that run today could not be deployed or restored. |
| **`auto` runs no readers** | Chosen. The routing digest still names it, so gateways and members agree during an upgrade. |

**What it costs.** No copy serves a read under `auto`. A visitor who went round five private pages had 95 of 100 reads near in the old unit test, and now has none until the planner brings the primary.
The gains in the table above are gone, of which DokuWiki's 4.7 to 6.2 times was the largest that still held. Nothing was timed again. Responses with a lifetime, and `static` routes, are as near as before.
In return no copy runs a container, and the primary runs each read once.
