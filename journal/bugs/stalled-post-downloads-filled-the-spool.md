# Stalled downloads by POST filled the spool

**How it showed.** Each response to a write that had no length was buffered up to 64 MiB before it became a stream, and kept that room while its client stalled. By calculation, about fifty used up a service's share.

**Found by.** Reading the code. It was a known limit at 60fc4d91.

**Cause.** A read's stream is ended to take such room back. A write's cannot be, since the app may still be working.

**Fix.** While over half of the spool is in use, such a response becomes a stream after 256 KiB. Nothing is ended. Each stalled one then keeps that much, and at most `limits.saved_answer`, so by calculation [it takes over a thousand](floods-that-remain.md).

**Cost.** While the spool is crowded, an app waits for the slow clients of such responses sooner.

**Tests.** `TestStalledDownloadsByPostLeaveRoomInTheSpool`.
