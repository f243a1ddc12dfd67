# A gRPC call that its server had turned away was in doubt

**How it showed.** With no fault, 437 of 3,191 calls to a server with a limit of four streams ended with `outcome-unknown`. None had run, and none failed without Driftwell.

**Found by.** An independent test of clients at 6258d9af.

**Cause.** A new tunnel carries calls before the server's limit is known. The server refuses the excess, or passes over a call in a `GOAWAY`. Both say that it has not run, and a client would send it again. The gateway took each for an interruption.

**Fix.** The gateway keeps a call's first 128 KiB, and sends it again after either. One that has sent more is refused as `unavailable`. The same case then failed none of 3,242 calls.
`GetBody` would have been shorter, but `net/http` then also resends after a `PROTOCOL_ERROR`, which could run a call twice.

**Cost.** Until a call's response begins, each read of those bytes takes a goroutine and a copy. That was not timed. The two errors are known only by their text, which the test pins.

**Test.** `TestACallIsSentAgainOnlyIfTheAppHasTurnedItAway`.
