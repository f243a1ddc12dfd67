# A `Location` said that a write which had run did not

**How it showed.** A queued write ran. A deploy then added the service's first `hosts`, or changed `idempotency.caller`, and the client retried with its key. The retry's `Location`
said 409 `key-reused`, "this one did not run". So did the first `Location` of a write that had waited through such a deploy, once that was rolled back.

**Found by.** A tester of clients.

**Cause.** A `Location` has only the request's sum, as the release that accepted it bound keys. The ledger has the sum by the release that ran it. The primary tries every
earlier binding for a retry, but cannot for a recall, which lacks the request. The gateway passed on the mismatch as a verdict.

**Fix.** A recall that does not match counts as no record, and the holders are asked. Only they have been refused for the whole request, and they keep such a write until it is cleared.
If none has it, the answer is `in-doubt`.

**Cost.** Such a write's saved answer is not given, since nothing shows that it is this caller's. A write that did reuse a key is `in-doubt` once it has been cleared, as the documents already said.

**Test.** `TestALocationGivesNoVerdictThatRestsOnAGuess`.
