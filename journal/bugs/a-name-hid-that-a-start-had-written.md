# A name hid that a start had written

**How it showed.** Beside a `state`, an app wrote only in `/tmp` or `/srv/log`. `restart` committed its hung start and lost its save, the old release served on what a failed one had converted, and a long recovery was killed and undone for ever.

**Found by.** An independent test at 168e7f81.

**Cause.** All three asked `Mount.Changes`, which left out the files that are named like litter. That guess was made for readers, where a mistake costs only time.

**Fix.** `Mount.Changes` counts those files too, and only readers and sleep use the filtered count, `ChangesForReaders`. Bytecode, files without a name and the spec's `disposable` still do not count.
A command undoes a hung start without asking whether it has written.

**Cost.** A hung start that keeps logging to a file counts as at work, and is not killed. A release that logs to a file, calls out and then fails leaves the service stopped, as one that has written data does. `scratch` avoids both.

**Tests.** `TestAStartIsNotKilledForItsTimeWhileItChangesFiles` and `TestThePrimaryCountsItsChangesToLitterApart`.
