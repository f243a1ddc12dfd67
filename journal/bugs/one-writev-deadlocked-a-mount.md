# One `writev` deadlocked a mount

**How it showed.** Near its quota, an app wrote to an empty file with its iovecs in a mapped file of the state, whose page another thread dropped. The request never got a response.

**Found by.** An independent test of storage at 60fc4d91.

**Cause.** To learn the write's length, the mount read the app's memory on the goroutine that takes its requests. That read needed a page which only the same goroutine could serve.

**Fix.** A request that is about to ask `/proc` about its caller first gets a goroutine of its own. It has no deadline, since all that it can wait for is now served beside it, and an abort ends the wait.

**Cost.** One hand-over between goroutines for the first write to an empty file, or a large direct write, within 2 GiB of the quota.

**Test.** `TestALookAtTheAppsMemoryCanWaitForTheMount`.
