# A signal ended a held sync

**How it showed.** A Python app with a timer appended a record, called `sync` and replied, under `hold: sync`. One reply in twenty came before the commit, and a failover lost that record.
Another such app saw one or two of SQLite's commits in a hundred fail with "disk I/O error".

**Found by.** An independent test at 168e7f81.

**Cause.** Until the node has received an intercepted call, a signal withdraws it. If the handler lacks `SA_RESTART`, the call returns `EINTR`, and the node never hears of it.

**Fix.** The kernel counts such signals for each container that holds syncs. Before bytes pass, the primary reads the count, and makes them wait for a commit if it has grown.

**Cost.** One lookup in a BPF table for each piece of output, which was not timed. An app that takes such signals all the time is as slow as under `hold: output`, and so is any app on a node without BPF.

**Left.** The sync still fails. [What was tried](../hold-sync.md#signals).

**Tests.** `TestASignalThatCanEndASyncIsCounted`, `TestBytesWaitForASyncThatASignalInterrupted` and `TestBytesWaitForAQuorumWhereSyncsCannotBeHeld`. `TestNoSignalFailsAHeldSync` is expected to fail.
