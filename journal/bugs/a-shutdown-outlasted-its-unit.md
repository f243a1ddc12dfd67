# A shutdown outlasted its unit

**How it showed.** With a long write running, or handovers that failed, a stop took more than the 120 s after which systemd kills a node. If a move or a deploy was waiting for that write, the app got no `stop_grace` at all.

**Found by.** Not recorded.

**Cause.** Each of four tries waited for long writes afresh, and gave the grace again. The last gave up waiting for its turn behind a move or a deploy.

**Fix.** The tries share one minute for long writes. Moves and deploys give way as soon as the node begins to stop, and the next leader goes on with them. No handover is tried after one that stopped the app in vain. The unit allows for what is left.

**Cost.** A write that runs for over a minute of a shutdown is in doubt. A node that hangs as it stops is killed after eight minutes, and not two.

**Tests.** `TestAShutdownGivesAnAppItsGraceThoughALongWriteGoesOn`, `TestAShutdownEndsBeforeItsUnitKillsIt`.

**Review.** An independent review stopped a real node during a streamed write that outlasted the minute, with and without `stop_grace`. The node ended by itself after 63 s, the answer broke off visibly, and a retry got `in-doubt`.
