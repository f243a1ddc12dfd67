# A file that its app had removed was called lost

**How it showed.** An app removed its temporary file, and the service slept. From then on `status` warned that the file had been lost, and a move recorded `files-lost`.

**Found by.** An independent review of releases and the upgrade at de96694d.

**Cause.** The listing that let the service sleep was the first to miss the file, and the primary stopped before it had withdrawn its alarm.

**Fix.** Sleep waits for that.

**Tests.** `TestAFileThatItsAppRemovedJustBeforeSleepIsNotCalledLost`.

**Cost.** Such a service sleeps one period later. Moves and crashes [came later](the-alarm-was-ten-seconds-old.md).
