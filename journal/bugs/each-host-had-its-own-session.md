# A browser that wrote at one host missed that write at another

**How it showed.** In Chromium, at `session`, a page at `www` wrote to `api` with its credentials, and then read at `www`. A copy answered without the write, seven times in seven.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** A cookie belongs to one host, and the gateway took it for all that its client had seen. So it was for a stream's mark, for two tabs, and for any other client with a jar.

**Fix.** If the spec has `hosts`, a read at the session levels whose token comes only in cookies is linearizable. One host is enough, since `NAME.domain` is a second.
A cookie for a parent domain would be cheaper, but the hosts need not have one, and it would go to other people's servers there.

**Cost.** This is large: at a service with `hosts`, browsers' session reads take a round trip to the primary, and are refused at a site that is cut off. Weak reads, and clients that send the header, are as before.
A key in the spec by which a tenant says that browsers use only one host would win that back, and is a new feature.

**Tests.** `TestACookieOfOneHostDoesNotPassForTheSessionOfAll`.

**What was left.** Every service answers to both `NAME` and `NAME.domain`, and a browser that used both could still miss its write. So [no browser's cookies pass for its session any more](a-browsers-cookies-passed-for-its-session.md).
Any other client that comes to a second host with no cookie for it has sent no token, and may be shown any committed state. That breaks no promise: such clients are to send the header.
