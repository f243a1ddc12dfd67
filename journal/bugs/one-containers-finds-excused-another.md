# One container's finds excused another

**Found by.** An independent test at 168e7f81.

**How it showed.** A database's next image kept its files elsewhere, and began empty. The release passed, because the app had read a file of its own.

**Cause.** The check for ignored data had one count for all directories.

**Fix.** The mount notes finds for each state directory. A release must find files in each where the last one did.

**Cost.** If a start leaves a directory with data unopened, the last release is started privately to compare. A sidecar that nothing waits for is not judged by itself, since it may not have started yet.

**Test.** `TestASidecarThatIgnoresItsDataIsRefusedThoughTheAppFindsItsOwn`.
