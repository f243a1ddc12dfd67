# A burst of deploys lost its connection

**How it showed.** Of 4,991 deploys that one client began at once, 53 failed with `unexpected EOF`, all at one node whose host withheld nearly half of its time.

**Found by.** The fleet's benchmark, on separate machines.

**Cause.** It was found by reading, and not reproduced. A node closes a connection that has 200 calls running, if one of them goes on for 250 ms after it was cancelled.
Each deploy races the first nodes to find a fit one, and cancels the losers. That node was the second in the client's list.

**Fix.** A client has at most 96 plans, and 96 deploys at each node, under way.

**Tests.** Only the benchmark, in whose next run none of 4,991 failed.
