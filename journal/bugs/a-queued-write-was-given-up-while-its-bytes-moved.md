# A queued write was given up while its bytes were still moving

**How it showed.** In tests at 0.5 Mbit/s, a write of 8 MiB got 504, and one that had been accepted could never be delivered. Repair sent a large one again and again.

**Found by.** It was what [the first fix for narrow links](large-queued-writes-never-crossed-a-narrow-link.md) left.

**Cause.** Each attempt had a fixed time, which assumed 128 KiB a second.

**Fix.** That time now begins again whenever the connection takes more of the request, or of those that are ahead of it. So it is for every delivery to another node.
A first attempt at a copy keeps the fixed time, unless a client is waiting and no other node could be tried, so that one bad link does not hold up a write or a repair. Later attempts go on.

At most once does not rest on these times. A call that was given up could always arrive later, and the ledger judges a delivery when it arrives (I13). No message has changed.
On real processes, with links of 0.5 Mbit/s, a write of 6 MiB got 202 after 160 s and ran once.

**Cost.** A slow attempt holds its memory, its client, and its service's other repairs for as long as it moves. If the link to every node is that narrow, the first attempt is wasted. A node that hangs is given up as soon as before, once the request has left.

**Later.** The sender could not see what happened beyond a relay or in buffers. From cluster version 4 the receiver of a body of over 256 KiB sends a byte each second in which that has moved, to it or beyond it. That costs a goroutine for each such request.

**Tests.** `TestTheLargestWriteIsCopiedOverAVeryNarrowLink`, `TestALargeWriteIsRepairedOverAVeryNarrowLink`, `TestTheLargestQueuedWriteIsDeliveredOverAVeryNarrowLink`, and with the real mesh `TestADeliveryGoesOnWhileItsBytesMove` and `TestACallGoesOnOnlyWhileItsBytesMove`.
`TestADeliveryGoesOnWhileItsBytesMoveBeyondARelay` covers the relay.
