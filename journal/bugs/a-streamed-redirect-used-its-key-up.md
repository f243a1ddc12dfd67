# A streamed redirect used its key up

**How it showed.** An app saved a `POST`, sent a 303 without a length, and ended the body over a second later. `curl -L` with a key got 422 `key-reused`, for a write that had run.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** Only a buffered answer was marked as leading elsewhere, and the next hop may run only after such a mark.

**Fix.** A streamed one is marked too. The next hop waits until the first has ended.

**Cost.** None.

**Test.** `TestAStreamedRedirectKeepsItsKey`.
