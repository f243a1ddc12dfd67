# One write at 16 TiB kept ending the primary

**How it showed.** An app wrote at the offset that its client named, which was 2^44. The primary restarted 67 times, and no other write was answered for 20 s. If the write was queued, that went on until it expired.

**Found by.** A tester of the core.

**Cause.** The kernel thinks that a FUSE file may have 2^63 bytes, and took the write into its cache. The volume refused the writeback, which ended the primary and undid the write with its ID.
[Only `ENOSPC`](one-queued-write-kept-ending-the-primary.md) counted as a write's own doing, so its gateway or holders sent it again.

**Fix.** `capture.ErrUnsavable` marks each failed cut that the app may have caused: any refusal of a writeback by the volume, a call of the flusher's that the kernel refuses, files that change in spite of the freezer,
and a panic. The primary treats it as it does `ENOSPC`. A write is undone once and refused. A queued one gets a second try alone, and is then listed.
A bad disk, a flusher that is dead or short of memory or descriptors, and an aborted connection are not marked, since to give up a queued write for those would lose it.

**Cost.** Writes that ran beside such a one get 503, where they were sent again. Each such write still restarts the primary once.
`RLIMIT_FSIZE` would give the app `EFBIG` in place of that, and was tried. But Elasticsearch and OpenSearch, by their source, refuse to start under any such limit in production mode.

**Review.** A gateway that did not know the fate of an earlier attempt went on trying through these refusals, and those for `ENOSPC`: 23 restarts in 20 s. It now answers 504 at the first, even to a write that only ran beside the cause. A gateway of 5eba9b2 still goes on.
A flusher that was short of descriptors got up to five of five harmless queued writes given up, so that is no longer marked.
With 15 clients beside one that sent such writes, on real processes and also in mid-upgrade, none of 337 writes that got 503 had an effect, and none ran twice.
A write that did this just as its answer became a stream still got an unknown outcome, and was sent again. It is now refused too: `TestAStreamedWriteThatIsUndoneIsNotSentAgainAndAgain`.
A second review repeated that load with three answers in four streamed. None of 482 writes that got 503 had an effect, and none ran twice.

**Tests.** `TestAWritePastTheLargestFileIsUndoneOnce`, `TestACutSaysWhetherTheAppIsWhyItFailed`, `TestAWriteThatCannotBeSavedIsNotSentAgainAndAgain`, `TestAQueuedWriteThatCannotBeSavedIsGivenUp`,
`TestAWriteThatWasUndoneIsNotSentAgainThoughAnEarlierAttemptIsInDoubt`, `TestAFlusherWithoutDescriptorsIsNotTheAppsFault`.

**An attempt that was undone.** The mount let the kernel keep no file's attributes, so that it was asked before every write, and could refuse one for its offset or its length.
`TestAWritePastTheLargestFileFailsOnlyItself` and `TestAWritePastTheOverdraftFailsOnlyItself` then passed. But a small write by the tests' app went from 22 to 32 µs to 214 to 263 µs,
in three runs of 20,000 each at a load average of 140. Every app would pay that round trip, and `mmap` would remain.
