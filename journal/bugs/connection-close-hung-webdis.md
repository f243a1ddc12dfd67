# `Connection: close` hung Webdis on any long write

**How it showed.** In the Webdis example, a `PUT` of 40,000 bytes, or of 5,000 that held the word `GET`, hung until its deadline. The app was restarted, and the client got `in-doubt`. 5eba9b2 does the same.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** A request whose body could be taken for another request is sent with `Connection: close`. Debian's Webdis stops reading once it has seen that, so it never finishes one that is longer than its first read.

**Fix.** The server is asked, when that first matters, by a `HEAD /.driftwell/parser` with a body. The field is left out only for one that leaves that unanswered while it answers two later ones without it, and waits for a body's last byte.

**Review.** A tester broke the first fix twice. It went by timeouts, so a busy server with one thread passed for one that stalls, and a body then ran as a request. And a server that died of the question was asked again at every start.
It now goes by the order of the answers, and a release that does not stall is remembered.
Another tester killed Webdis during the question, which was then never asked again. A server is now given up only when it has hung up twice.

**Cost.** One more request for each release at each primary, which costs a server that dies of an unknown path two restarts. With such a server, the first long write after each start waits for three seconds.

**Tests.** `TestOnlyAServerThatStallsOnItIsNotToldToClose`, `TestAServerThatIsSlowOrDiesIsNotTakenToStall`.

**Later: the question is gone.** It asked several connections and took their answers for one server's. With three or more workers, each with its own queue, the first and second could wait behind slow requests while the third was answered. The server then passed for one that stalls, and a body could run as a request. No number of questions rules that out.
Now only the spec's `keep_alive: true`, which already says that a server reads every body, leaves the field out. The Webdis example declares it. A key of its own would have been more exact, but could not be deployed before the upgrade, so Webdis would have hung in between.
The cost is that such a server hangs on long writes until its tenant declares it. `TestOnlyTheSpecKeepsAServerFromBeingToldToClose` replaces the tests above.

**Later still: a question whose wrong answer does no harm.** Debian's Webdis 0.1.9 does not notice the field if a tab follows its colon. A `PUT` of 40,000 bytes hung with a space there, and got 200 with a tab.
HTTP gives both spellings one meaning. So a server gets the tab if it has left a long `HEAD` with the space unanswered for a second, and then answered one with the tab. Every server is still told to close.
One that stalls at both spellings needs `keep_alive`. The cost is one `HEAD` for each release at each primary, and with Webdis a second's wait for the first long write after each start.
`TestALongWriteIsAnsweredByAServerThatStopsReadingAtClose` shows it.
