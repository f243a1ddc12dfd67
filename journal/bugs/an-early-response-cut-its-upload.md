# An app that responded early got only the start of an upload

**How it showed.** The app sent 202 and then read the body. It got 162 kB of 8 MiB, and the client got the 202.

**Found by.** An independent test of HTTP clients at 60fc4d91.

**Cause.** The connection was closed as soon as the response was whole.

**Fix.** The request [lasts until its body is sent too](../one-limit-for-a-write.md), or the app hangs up.

**Cost.** An early response waits for that. An app that accepts a large request, and neither reads it nor hangs up, gives its client `no-answer`.

**Test.** `TestAnAppThatFinishesWithinTheLimitIsNeverCutShort`, `TestOnlyARefusalStandsWithoutTheWholeRequest`.
