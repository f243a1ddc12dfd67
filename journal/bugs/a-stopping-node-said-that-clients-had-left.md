# A stopping node told waiting clients that they had left

**How it showed.** In several storms a node that stopped without a quorum answered 503 `client-left` to clients that were still waiting. Their writes had no effect, so only the code was wrong.

**Found by.** A tester of the core, on real processes.

**Cause.** A stop ends its last requests by cancelling their contexts, as a client's leaving does.

**Fix.** The stop gives a cause, and such a request gets `unavailable`.

**Test.** `TestAClientIsNotSaidToHaveLeftWhenTheNodeStops`.
