# A busy app was taken for dead

**How it showed.** Python's stock `HTTPServer`, which sends no lengths and has a listen queue of five, had 24 users. Whole answers to writes that had run became 409 `no-answer`, and once the healthy app was killed, which left 25 writes in doubt.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** After an answer without a length the node connects to the app, to learn whether it has died. It took a timeout for death. But a port that nobody listens on refuses at once, and only a full queue is silent.

**Fix.** A timeout means that the app lives, unless its process is ending by then. That also holds for an app that listens only on `::1`.

**Cost.** None. Such an answer is still delayed by up to five seconds.

**Left.** Under that load some writes still wait in vain for the whole `request_timeout`, with a length or without, and are then in doubt like any that the app does not answer in time. That was [fixed later](a-full-listen-queue-left-a-write-in-doubt.md).

**Test.** `TestAnAppWhoseListenQueueIsFullHasNotDied`.
