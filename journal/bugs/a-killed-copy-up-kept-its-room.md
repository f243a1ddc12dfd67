# A killed copy-up kept its room

**How it showed.** A process was killed during its first write to a large file of the image. The half copy stayed in the state until the app restarted, and counted against its quota. Five kills left 268 MiB.

**Found by.** An independent test of [the fix that took `O_TMPFILE` from layers](a-changed-file-of-the-image-was-unusable.md). No release had the bug.

**Cause.** The overlay now copies under a name in its work directory, and removes that name if it fails. But the kernel withdraws the requests of a thread that is killed.

**Fix.** The mount notes which thread made each file there. A cut removes and empties the file once that thread has been killed and the file is closed.

**Cost.** One lookup for each copy-up, at the next cut. It was not timed.

**Test.** `TestACutRemovesTheHalfCopyOfAThreadThatWasKilled`.
