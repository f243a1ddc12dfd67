# A queued write that reported its progress was cut short

**How it showed.** The app got EPIPE after 32 of 40 rows, and the write was listed as `no-answer`.

**Found by.** An independent test of HTTP clients at 60fc4d91.

**Cause.** The body of a response got no extra time.

**Fix.** [One limit](../one-limit-for-a-write.md) covers the whole exchange.

**Cost.** A write whose response falls short of its length, on a connection that stays open, is given up after five minutes and not 30 s.

**Test.** `TestAnAppThatFinishesWithinTheLimitIsNeverCutShort`.
