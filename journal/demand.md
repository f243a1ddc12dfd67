# One judge of demand

**Problem.** [On one-core nodes](speed-beside-0.4.0.md#overload-and-a-failover), waits were never normal within 8 s of an overload. [The window](window.md) had passed its model, and had not been timed on real processes.

## Why the overload never ended

A log of each window's state, twice a second beside `-overload-trace`, showed two causes.

1. **Each refusal was taken for proof that the overload went on,** for two more seconds. At 80% of capacity the primary's core is 95% busy, since larger batches make up the rest.
   Each second then has a stall of 100 ms or more. In an overload the queue holds 50 ms, so each stall had a few requests refused, and those kept the overload going.
2. **Writes were held to a delay that their commit alone exceeded.** A commit takes 30 ms on a calm core and 100 to 200 ms on a busy one, however few writes wait for it.
   The window counted the difference as a queue, and shrank to its floor of 70% of the best rate. So writes were refused for seconds after reads had recovered.

The model had neither stalls nor commits. `TestAnOverloadEndsThoughTheServiceKeepsStalling` now shows the first: with the old code, up to 319 requests are refused over 5 s after the overload.
`TestASlowCommitDoesNotKeepAnOverloadOfWritesGoing` shows the second.
