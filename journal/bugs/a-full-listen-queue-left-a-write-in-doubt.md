# A full listen queue left a write in doubt

**How it showed.** With more users than Python's stock `HTTPServer` has places in its listen queue, some writes that the app had never seen got 409 `in-doubt`, and the app could be restarted.

**Found by.** A tester of clients, as what was left of [an earlier bug](a-full-listen-queue-was-taken-for-death.md).

**Causes.** There were three.

1. A write counted as running from when it passed the gate. Any cut that was taken while it waited to connect listed its ID, and after that it could not be refused.
2. Two handshakes that overlap can both be offered the queue's last place. The kernel drops the loser's last packet, though the loser counts as connected. It then sends its request to nobody, misses its deadline, and has the app killed.
3. A write could connect at the very end of its time.

**Fix.** A cut lists a write only once it has a connection (`Pipeline.Send`), and no write is sent during a seal that has passed it over. A container's handshakes take turns (`container/handshake.go`).
One that is ignored is begun again within 64 ms, where the kernel would wait for 1, 3 and 7 s, so requests also keep their order. A write that has no place after half of its time gets 503 `overloaded`.

**Rejected on paper.** To notice afterwards that the app's kernel has acknowledged no byte: acknowledgements can be delayed, and a retransmission can cross the look, so a write that had run could be refused.
`tcp_abort_on_overflow` would reset the app's own connections to itself too, and its reset looks like an app that has dropped a request.

**Cost.** One more lock for each write, and connections to one container are made one at a time. With 32 callers on four cores, a connection took 549, 706 and 758 µs, against 529, 608 and 593 µs before, in alternate runs. The load average was about 190, so those figures are rough. `keep_alive` avoids most of that cost.

**Later.** With `TCP_DEFER_ACCEPT`, which Apache sets, a connection takes its place only with its first bytes, so cause 2 remained. Seccomp now has that option succeed and do nothing, which costs such a server a wake-up: `TestNoListenerDefersAccepting`.

Cause 2 also remained if the app connected to its own port, or a busy kernel before 6.5 put off a packet. So once a container has ignored a connection, the kernel is asked about the far end of each new one.
If that still awaits the last packet, the handshake is begun again before a byte has been sent: `TestAHandshakeWhoseLastPacketIsDroppedIsBegunAgain`.

**Left.** The first overflow is not covered: `TestAHandshakeThatLosesAQueuesFirstOverflowIsBegunAgain` is an expected failure. To ask always would cost every connection of every app 24 µs in its turn, measured on a busy machine.
By reading, a handshake by SYN cookie leaves no far end to ask about.

**Tests.** `TestAWriteThatWaitsAtAFullListenQueueIsNeverInDoubt`, `TestNoConnectionCountsAsMadeThatAFullListenQueueHasDropped`, `TestAWriteGivesUpAtAFullListenQueueWhileItStillHasTime`.
