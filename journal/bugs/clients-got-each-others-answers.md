# Clients got each other's answers and passwords

**How it showed.** With Python's `http.server`, 511 of 1,987 answers were another client's, and with gunicorn 45 of 6,746. A login's unread body came back in the next
client's error page. One HEAD of an event stream got the app restarted, and a server with one worker starved all connections but one.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** All clients shared a pool of connections to the app, guarded by guesses about which bodies were dangerous. A body after HEAD or 204 can wait
behind Nagle's algorithm until the next request, so no look at the socket finds it.

**Fix.** A connection carries one request, unless the spec says `keep_alive: true`. Even then none follows HEAD, 204 or 304. The guesses are gone.

- `Connection: close` is sent only with a body which a server might otherwise run as a request: one that holds `GET`, `HTTP/`, a method before a blank or a `/` after one, is over 32 KiB, or comes with a method that expects none. Otherwise Driftwell just hangs up, because some servers
  answer that header by leaving out the chunks, which alone show that an answer is whole.
- Whichever end closes first, its socket would keep a port for a minute. A container's network now remembers 4,096 such sockets.
- A node that is not upgraded ignores the key in a stored spec. If it rewrites the release history, the key is dropped, which is safe.

**Cost.** With 48 clients reading at the primary's gateway, and all on four cores of a busy machine, Quaystall answered 13,700 and 16,400 a second with `keep_alive`,
and 9,300 without, in single runs of 10 s. Without it, five minutes averaged 7,200 a second (6,000 to 8,700 in each half minute), with no error and at most 128 descriptors in the node.
A server that leaves out chunks after `Connection: close` does so for requests with such bodies, as it did before.

**Tests.** `TestABodyAfterHeadOr204IsNotTheNextClientsAnswer`, `TestABodyThatTheAppLeftUnreadIsNotShownToTheNextClient`, `TestAPooledConnectionStarvesNoOther`,
`TestAHeadRequestForAStreamCostsNobodyElseAnything`, `TestWhichExchangesEndTheirConnection`, `TestAConnectionForEachRequestUsesUpNoPorts`.
With the tag `examples`, `TestOrdinaryServersGiveEachClientItsOwnAnswer` takes Debian's `http.server`, gunicorn, Node, `php -S` and nginx through restarts, moves and a failover.

**Review.** An independent review found no way left to share a connection. But every body was sent with `Connection: close`, so such a server's broken answer passed for whole more often than before.
An ordinary form no longer is: `TestAServerThatSendsNoChunksOnALastRequestKeepsThemForAnOrdinaryBody`. Each small body is searched once.
A second review found that the search expected a protocol after any method but GET. NanoHTTPD, by its source, needs none: `TestABodyWithARequestThatNamesNoProtocolAsksForAClose`. That wider search is [kept for such servers](prose-cost-an-answer-its-chunks.md).
