# A reader showed its own changes

**How it showed.** A snapshot answered with the first run of its own hourly job, which the primary had never made. Readers of both kinds
answered from what they had stored into a mapped file, if the app had discarded that file at an earlier start. With no bound
on what it wrote, a reader could also fill its node's disk, and stop other tenants' writes.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began. [An earlier attack on readers](../independent-check.md#the-two-admitted-cases) had shown two cases like these.

**Cause.** Driftwell excused a snapshot all that it wrote before it was healthy, and inferred from [experiments](../tampering.md) which
mapped files held no data. Five attacks each got round the inference.

**Fix.** The inference is deleted. Any change to a file that the spec does not call `disposable` condemns a reader, at its start-up too.
An answer then depends only on one committed version, the app's memory and the declared files. A reader may write 64 MiB at one version.

`status` names the file and offers no line, since a trial that did told a tenant to declare Redis's append-only file. `check` offers one after a second trial, in which those files are
emptied. It offers none for a file that changes with no request, which is a job's work whether or not a sample shows it.

**Cost.** SQLite in WAL mode needs a line in its spec, and until then the primary answers its reads. A store that rewrites itself at every start gets no readers. `check` takes twice as long when it offers a line.

**Tests.** `TestASnapshotDoesNotShowTheFirstRunOfItsOwnHourlyJob`, `TestASnapshotDoesNotShowItsOwnStoreIntoAFileThatWasOnceDisposable` and its live twin,
`TestAServiceThatLosesItsReadersIsToldAndKeepsServing`, `TestDisposableFilesAreOfferedOnlyIfTheyHoldNoData`, `TestWhatAReaderWritesLeavesItsNeighboursTheirRoom`, `TestAReadersFilesStopNoOtherTenantsWrites`.

**Review.** An independent review read the rules and the replaced tests, and found no way past them. `check` can offer a file whose data no sample reads, which the documents now say.
