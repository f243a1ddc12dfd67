# Large queued writes never crossed a narrow link

**How it showed.** A queued write of 8 MiB got 504 at 5 Mbit/s. In a test with such links, a holder of three of them and a small one was lost. The small one had still not been copied two minutes later, and was lost with its other holder. At 1.5 Mbit/s, an attempt to deliver a large one always timed out.

**Found by.** A tester saw the 504, and suspected the rest by reading.

**Cause.** A call between holders had ten seconds, and an attempt at delivery had `request_timeout` and five more, whatever they carried. Each round of repair began with the same requests, and passed over a node once a call to it had failed.

**Fix.** Both also get one second for each 128 KiB of the request.

**Cost.** A node that hangs, but answers heartbeats, delays a write of 8 MiB and its service's repairs by 74 s and not 10. Below about 1 Mbit/s the largest writes still did not get through, [until a further fix](a-queued-write-was-given-up-while-its-bytes-moved.md).

**Tests.** `TestLargeWritesAndThoseBehindThemAreRepairedOverANarrowLink`, `TestTheLargestWriteIsAcceptedOverANarrowLink`, `TestTheLargestQueuedWriteIsDeliveredOverANarrowLink`.
