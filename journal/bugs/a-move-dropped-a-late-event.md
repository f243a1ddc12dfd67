# A move dropped the event of a committed write

**How it showed.** Ten moves lost two events.

**Found by.** [A test of streams under moves](a-lease-outlasted-a-stopped-clock.md).

**Cause.** An app tells its streams of a write after it has responded, and so after a drain's last cut may have begun.

**Fix.** With streams open, a drain waits for that cut to commit, and takes one more for what the app has said by then. What it says still later is not sent.

**Cost.** Such a drain takes up to two more round trips to a quorum.

**Test.** `TestAMessageThatWaitsForAQuorumIsSentBeforeAHandover`.
