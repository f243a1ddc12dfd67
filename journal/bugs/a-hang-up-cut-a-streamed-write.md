# A client that hung up cut a streamed write short

**How it showed.** The app got EPIPE after 32 of 40 rows.

**Found by.** An independent test of HTTP clients at 60fc4d91.

**Cause.** One timer meant both that no drain waits for the write, and that it is over.

**Fix.** The two are [kept apart](../one-limit-for-a-write.md).

**Cost.** An abandoned write keeps one of the app's workers for up to five minutes.

**Test.** `TestAStreamedWriteThatEndsWithinTheLimitIsReplayedWhateverItsClientDoes`.
