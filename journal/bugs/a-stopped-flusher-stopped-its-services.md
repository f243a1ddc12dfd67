# A stopped flusher stopped its services

**How it showed.** `SIGSTOP` was sent to the flusher of a primary's node, and to nothing else. Writes got 504 and then 503 for as long as that lasted, with no failover, and `move` failed. That breaks P47 and P56. Nothing was lost.

**Found by.** A tester of the core promises, on real processes.

**Cause.** Calls to the flusher have no deadline, and the node itself still answered its peers.

**Fix.** The node is the flusher's parent, so the kernel tells it of the stop. It resumes the flusher at once. A deadline would have been a guess, since a sound pass can be long.
[A flusher that is held in another way](a-held-flusher-stopped-its-services.md) is replaced.

**Cost.** None.

**Test.** `TestAFlusherThatIsStoppedGoesOn`.
