# A crowded spool cut the downloads of clients that paused

**How it showed.** Forty clients of one tenant stalled in large downloads by `POST`. Another tenant's client then paused for 5 s in its own, which had no length.
All three of its responses broke off. At 73141ac5 all were whole. No release had this bug.

**Found by.** An independent test of the spool's shares at 600dfa82.

**Cause.** [In a crowded spool](stalled-post-downloads-filled-the-spool.md) such a response becomes a stream after 256 KiB. It takes 1 MiB to count as a download,
and any other stream is closed if its client stalls for 2 s.

**Fix.** A response that the crowding has cut short counts as a download, unless its type is that of events.

**Cost.** While the spool is crowded, a write's stream that begins with a burst of 256 KiB waits for a stalled client, as one with 1 MiB always does.

**Test.** `TestADownloadIsStillOneInACrowdedSpool`.
