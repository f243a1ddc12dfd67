# A `Location` gave its last word on a write that still waited

**How it showed.** Two sites that were cut off held a queued write. Its `Location` said elsewhere that it did not or never would run, and it ran when they came back. There were three ways.

1. `in-doubt`, at a node that had got a new disk after a rebuild of the catalog.
2. `key-reused`, when another request's key was about to be forgotten.
3. `expired`, when an earlier attempt had expired at other holders.

**Found by.** A tester of clients.

**Cause.** In the first, "every node has answered" meant those in one mirror, which lacked the holders. In the others, the ledger's or one holder's word was given without hearing from the rest.

**Fix.** A write waits if it does at any holder. Those answers, and `caller-changed`, need the primary and every node. Each node is asked which nodes it knows of (`queue.roster`), all of those must
have answered, and one must be in touch with the catalog. Otherwise the answer is 503. The `Location` cannot name its holders, since a retry at another site must get the same one.
`driftwell queue` went by one mirror too, and would call the queue empty. That was found by reading. It now names the nodes that only others know of, among those that may hold more.

**Cost.** Those answers are 503 while any node is down, the catalog is, or a node runs 5eba9b2, which lacks the call. Each takes three searches, of two calls to every node. The app's answer costs what it did.

**What is left.** If the catalog has lost the holders' records, and no node that can be reached has them either, the first way remains: `TestASearchIsNotCompleteWhenNoNodeInReachHasHeardOfTheHolders`.
By reasoning, those nodes then see just what they would if the write had run and its key were forgotten. It would take a `Location` that names its holders or its date,
and so differs for a retry, or a 503 without end for every write whose key is forgotten. Each breaks a promise of [queued-writes.md](../../docs/reference/queued-writes.md).

**An attempt.** The `Location` named the node that had accepted the write, and a search was complete only if that node had answered. Given that name, the test passed. It was not kept, for three reasons, each of which a trial showed.

- A retry at another gateway got another `Location`.
- Once the accepting node had left the cluster, no search was ever complete, though the write had run. That is a 503 without end, once its key is forgotten.
- With the name of another node, as from an earlier attempt, the search was still complete while the retry waited at the unknown holders.

**Tests.** `TestAListingNamesTheNodesThatOnlyOthersKnowOf`, `TestASearchIsNotCompleteAtANodeThatDoesNotKnowOfTheHolders`, `TestAWriteThatOneHolderWasRefusedStillWaitsAtAnother`, `TestALocationGivesNoVerdictThatRestsOnAGuess`.

**Since then.** [The sealed catalog](../sealed-catalog.md) has replaced this fix, and closed the cases that it left open after a rebuild or a restore.
