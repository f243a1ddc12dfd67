# A closed temporary file restarted the app

**How it showed.** Requests spooled to files from `O_TMPFILE`, and closed them. Within a minute the primary went back to its last commit, and running writes got 409.

**Found by.** An independent test at 168e7f81.

**Cause.** A pass asks the kernel about files that are in doubt, and stores the answers as it seals. A file that can still be linked is among them, though it has no name.
If the app closed it in between, the view dropped it with no change that the pass would count. Storing the answer then failed, and with it the mount.

**Fix.** The seal holds each such file while it stores the answer, and passes over one that is gone. That costs nothing.

**Test.** `TestATemporaryFileThatIsClosedDuringAPassSparesTheMount`.
