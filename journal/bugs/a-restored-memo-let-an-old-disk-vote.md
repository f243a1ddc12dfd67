# A memo that came back with a snapshot let an old disk vote

**How it showed.** In a test, a machine was restored with its memory to a moment when its node was down. Its memo passed the old disk as current, and a write was lost. eb61d048, which had no memos, was safe.

**Found by.** The work on [memos](../crashes.md), after which it was listed as an assumption.

**Cause.** A memo counted on every machine. The members cannot tell that history from a plain crash, since all that they hold is the same in both.

**Fix.** A memo counts only on a physical machine, in a guest whose generation ID the node can watch, or with `--trust-memory`. Elsewhere the node erases its memos and keeps none.
An arm64 processor does not say whether it is a guest's, so it is taken for one.

**Cost.** On those machines P93 needs the flag. Without it a crash counts as a power cut, so a crash while f sites are down waits for `node vouch`.

**Left.** With `--trust-memory`, no fix is possible. Let C be cut off and B killed. In one history A dies, and B starts and meets C. In the other, B's machine is saved, B commits a write with A, A dies, and B is put back and meets C.
B and C have the same state in both, and the flag asks that they go on in the first.

**Tests.** `TestOnlySomeMachinesRuleOutASilentRestore`, `TestNoMemoCountsOnAMachineWhoseMemoryCanGoBackUnannounced`. No real machine was restored.
