# A wake waited until it was refused

Found by a review.

**Bug.** On a machine that others keep busy, [the pacer](../storms.md) has only its floor, which may be one place. A slow start keeps that for up to 4 s, and a busier service always goes first.
So behind seven slow apps a wake waited for longer than a gateway keeps its request, and behind a stream of busier ones it had no bound.

**Fix.** After 10 s a wake goes without a turn. Then only the node's older limit on containers that are being made holds it, as at 0.4.0. The tail of a storm that lasts so long is therefore not paced.

**Test.** `TestOnABusyNodeNoWakeWaitsUntilItsRequestIsRefused`.
