# A queued write whose key was ahead ran after `in-doubt`

**How it showed.** A write got 504, with a gateway's key, across a restore of all members. A deploy then gave its route a queue. The retry got 202, its `Location` said `in-doubt`, and a read showed nothing of it.
After a hundred other writes the same request was sent again, and ran, once (P31). Without the queue the retry gets 503.

**Found by.** A tester of [the fix for routes without a queue](a-key-that-was-ahead-was-called-in-doubt.md), on real processes.

**Cause.** A holder takes the refusal of a key that is ahead for a last word, though it lasts only until the group has reached the key's version. The ledger has no record of it.
A queued route names no such keys, so the key must be from before the route had a queue, or made up.

**Fix.** A gateway never queues a write with a key that the service's own gateways could have named. It goes to the primary, as it would on a route without a queue.
To have the holder go on trying would have let anybody hold up the queue with a made-up key. A key that another service passes on is queued as before.

**Cost.** Such a retry needs the primary, and gets the app's answer or 503 in place of a 202. A write that a gateway of 5eba9b2 has queued with such a key still ends as `in-doubt`.

**Test.** `TestAQueuedWriteWhoseKeyIsAheadDoesNotRunOnceItIsInDoubt`.
