# A move dropped the end of a reply that had committed

**How it showed.** Six slow clients each lost the last 19,013 or 83,525 bytes of a megabyte.

**Found by.** An independent test of ports at 60fc4d91.

**Cause.** The reset came as soon as the last byte was in the kernel, which then dropped what it had not sent.

**Fix.** `stream.Join` waits until the other end has acknowledged them.

**Cost.** The reset comes up to 10 s later to a client that reads nothing.

**Test.** `TestLastWordsLeaveBeforeTheReset`.
