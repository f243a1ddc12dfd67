# An empty cut cost a stream two round trips

**Found by** timing each stage while [measuring Redis](../ports.md#redis-beside-wait). It made replies late, and none wrong.

An app writes, a cut takes that write, and the reply is read just afterwards. The reply must wait for the next cut, which is empty. An empty cut is released when
all earlier ones have committed, and only then did the primary ask a quorum to confirm it. Under load a third of the cuts were of this kind.

The confirmation need only begin after the bytes were read, so it now begins at the seal. `TestAnEmptyCutIsConfirmedWhileEarlierOnesCommit` covers it.
An HTTP read that the primary must confirm by itself still waits for the two in turn.
