# One write at 16 TiB kept ending the primary

**How it showed.** An app wrote at the offset that its client named, which was 2^44. The primary restarted 67 times, and no other write was answered for 20 s. If the write was queued, that went on until it expired.

**Found by.** A tester of the core.

**Cause.** The kernel thinks that a FUSE file may have 2^63 bytes, and took the write into its cache. The volume refused the writeback, which ended the primary and undid the write with its ID.
[Only `ENOSPC`](one-queued-write-kept-ending-the-primary.md) counted as a write's own doing, so its gateway or holders sent it again.

**Fix.** A container's `RLIMIT_FSIZE` is the size of the largest file, so the app gets `EFBIG` and nobody else notices. It starts with `SIGXFSZ` ignored, which would otherwise kill a C program.

Behind that, `capture.ErrUnsavable` marks each failed cut that the app may have caused: any refusal of a writeback by the volume, a call of the flusher's that the kernel refuses, files that change in spite of the freezer,
and a panic. The primary treats it as it does `ENOSPC`. A write is undone once and refused. A queued one gets a second try alone, and is then listed.
A bad disk, a flusher that is dead or short of memory or descriptors, and an aborted connection are not marked, since to give up a queued write for those would lose it.

**Cost.** Writes that ran beside such a one get 503, where they were sent again. A program that lowers `ulimit -f` gets `EFBIG`, and no longer a signal. Elasticsearch and OpenSearch, by their source, [refuse any limit](../../docs/apps.md) in production mode. A program that resets the signal dies at 16 TiB, like any app that crashes.

**Review.** A gateway that did not know the fate of an earlier attempt went on trying through these refusals, and those for `ENOSPC`: 23 restarts in 20 s. It now answers 504 at the first, even to a write that only ran beside the cause. A gateway of 5eba9b2 still goes on.
A flusher that was short of descriptors got up to five of five harmless queued writes given up, so that is no longer marked.
With 15 clients beside one that sent such writes, on real processes and also in mid-upgrade, none of 337 writes that got 503 had an effect, and none ran twice.
By reading, a write that does this just as its answer becomes a stream still gets an unknown outcome, and is sent again.

**Tests.** `TestAWritePastTheLargestFileFailsAndKillsNobody`, `TestAWritePastTheLargestFileIsAnErrorToTheAppAlone`, `TestACutSaysWhetherTheAppIsWhyItFailed`, `TestAWriteThatCannotBeSavedIsNotSentAgainAndAgain`, `TestAQueuedWriteThatCannotBeSavedIsGivenUp`,
`TestAWriteThatWasUndoneIsNotSentAgainThoughAnEarlierAttemptIsInDoubt`, `TestAFlusherWithoutDescriptorsIsNotTheAppsFault`.
