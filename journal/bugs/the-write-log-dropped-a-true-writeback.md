# The write log dropped a true writeback, and a cut lacked a finished write

**How it shows.** With the [write log](../write-log.md), a cut has the bytes that a block had before its last write, though the app has gone on.
The next cut mends that, unless the primary is lost or the kernel evicts the page first.

**Found by.** Reading `excuse`, and then an app whose four threads `pwrite` two files, one step in 20 through `O_DSYNC`.
Of 688 checks of 172 cuts, 19 failed. None did without the log, or with the fix.

**Cause.** A writeback that differed from the view, in a block that the log had just written, was taken for the older of the two and dropped.
But it can also be the newer, if it has the bytes of a call that the log never delivers:

- One that is still running and will end opaque. Only the range of the file's last call was protected, and two can run at once.
- One that the log lacks, such as `io_submit` or a lost record. Only a pass asked whether there was any.

The page was then clean, so the flush that followed found nothing.

**Fix.** A writeback is excused only while no call is running on the file, and the log lacks none. It then must be the older.

Such a writeback was also reported as a difference, which ended the log for good and blamed earlier cuts. A log that says it lacks a call now drops its disputes.

**Test.** `TestTheWritebackOfACallThatTheLogLacksIsKept` and `TestAWritebackThatDiffersIsKeptWhileAnyCallIsRunning`.
