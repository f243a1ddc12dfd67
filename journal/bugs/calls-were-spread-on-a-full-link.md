# Calls were spread on a full link, and their connections never closed

**How it showed.** Calls with replies of 64 KiB went over 16 connections once nine in ten of their callers gave up, as they do on a link that is far too slow.
Services share a link fairly only within one connection. And a node kept every connection that a spell of loss had made it open, up to 31 for each peer, until that peer went down.

**Found by.** A reviewer, by reading. Both were reproduced on a network in memory.

**Cause.** The size of a call was taken as the bytes that had arrived, divided by the calls that had begun. So the fuller the link, the smaller its calls seemed. Nothing closed a connection.

**Fix.** Only answered calls count towards that average. A spare connection closes after 20 to 40 s without a call.

**What is left.** It is still an average, so many small calls can hide a few bulky ones.

**Tests.** `TestBulkyCallsAreNotSpreadThoughMostGoUnanswered` and `TestSpareConnectionsCloseOnceTheirCallsHaveEnded`.
