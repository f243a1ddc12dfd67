# A write that could not run was said to wait

**How it showed.** In the scenario `keys-shortened`, a deploy cut `idempotency.keys` from 24 hours to 4 s while writes waited at sites that were cut off. The ledger rightly refused them afterwards, but `driftwell queue` and their `Location`s said for 12 hours that they waited.

**Found by.** The black-box check, in `keys-shortened`. The scenario was blamed at first, until a reviewer showed that the system was at fault.

**Cause.** A write expired only after half of the keys' life as it was when the write was accepted.

**Fix.** Once the ledger has refused a write, and every node has been asked to date it, half of the present keys' life is enough.

**Cost.** None: such a write could not have run. While a node is out of reach it still waits as before.

**Tests.** `TestAWriteThatShorterKeysHaveMadeTooLateStopsWaiting`, and the scenario.

**Review.** An independent review read this for a write that could still run. Nothing changes unless the keys are shorter than when it was accepted, the ledger is asked once more first, and with every node asked no later date can come but from the client.
A client's retry after the early expiry ran once, at the same holders and at others, and also when the keys had been made long again. After one at others the first copy was still listed as expired.
A retry that waits at other holders from before the deploy was not tried. It could take on the expiry, as [shorter keys allow](../../docs/reference/queued-writes.md#expiry).
