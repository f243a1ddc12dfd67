# A drain waited for a whole backlog, if the spec had `uses`

**How it showed.** An app took 0.1 s for each write, one at a time, and 80 clients kept a queue of 8 s. Its spec had `uses`, though it called nobody.
`driftwell move` exited 1 after 17 s. Without `uses`, or at 73141ac5, it took a second. No release had this bug.

**Found by.** An independent test of drains at 9f3baf04.

**Cause.** [To let calls back in](a-drain-deadlocked-with-a-call-back.md), a drain began with the gate open, and held only the writes that arrived later.
Those that were queued already went on entering the app, so every drain timed out.

**Fix.** The drain shuts the gate once a write from before it has been queued for 250 ms.

**Cost.** Behind such a backlog a drain holds calls back again. They would have queued behind it anyway.

**Test.** `TestADrainOfAServiceThatMayCallLeavesItsBacklogQueued`.
