# A queued write whose key is ahead can run after `in-doubt` (open)

**How it showed.** A write got 504, with a gateway's key, across a restore of all members. A deploy then gave its route a queue. The retry got 202, its `Location` said `in-doubt`, and a read showed nothing of it.
After a hundred other writes the same request was sent again, and ran, once (P31). Without the queue the retry gets 503.

**Found by.** A tester of [the fix for routes without a queue](a-key-that-was-ahead-was-called-in-doubt.md), on real processes.

**Cause.** A holder takes the refusal of a key that is ahead for a last word, though it lasts only until the group has reached the key's version. The ledger has no record of it.
A queued route names no such keys, so the key must be from before the route had a queue, or made up.

**Not fixed.** If the holder went on trying, anybody could hold up the queue with a made-up key. No other cure has been tried.
To try: end such a write in a state that promises only that this copy will not run.

**Test.** `TestAQueuedWriteWhoseKeyIsAheadDoesNotRunOnceItIsInDoubt`, an expected failure.
