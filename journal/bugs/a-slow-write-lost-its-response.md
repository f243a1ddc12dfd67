# A slow write's response was thrown away if it took a second to send

**How it showed.** After 37 s of work and a whole 200, every retry got `no-answer`.

**Found by.** An independent test of HTTP clients at 60fc4d91.

**Cause.** The stream's timer counted from the start of the write, and so fired at once.

**Fix.** Only the end of the response, or [the limit](../one-limit-for-a-write.md), settles the ledger.

**Cost.** A retry waits for longer before it is told `no-answer`.

**Test.** `TestAStreamedWriteThatEndsWithinTheLimitIsReplayedWhateverItsClientDoes`.
