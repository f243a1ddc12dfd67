# An interrupted delete erased later writes

**Found by.** An independent stress test of 60fc4d91.

**How it showed.** A request to delete was 8 s late. Its user had pressed Ctrl-C, and 31 later writes were erased.

**Cause.** A deletion's ticket never expired, and the node ignored a client that had left.

**Fix.** The ticket lasts for its own round trip and 200 ms, by the clock of the node that issued it. A client that still waits asks again with twice the slack. Until the group has stopped, the client's leaving ends the deletion.

**Test.** `TestADeleteThatArrivesAfterItsUserHasLeftDoesNothing`, `TestAnAskerThatLeavesEarlyStopsNothing`.

**Cost.** One more round trip. A request within its slack still takes effect, and an older command's never expires.
