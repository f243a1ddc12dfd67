# An edited backup ended one node after another

**How it showed.** A tenant added a file `deploy-jobs` to a backup, as a hole of 2 GiB, restored it, and deployed a spec with an `at_deploy` job.
The primary's node ran out of memory, and so did the next that took up the deploy.

**Found by.** An independent test at 168e7f81.

**Cause.** A restore kept that file unread, and `systemfile.Load` allocated whatever size a file claimed.

**Fix.** Each system file has a bound, which `Load` and `Store` check first. A restore parses the record of jobs before any member has the volume, from an archive too.

**What is left.** A tenant can also restore from a store of its own, with a key of its own, and so forge a whole volume. Its release history may have 128 MiB, since a real one
can come near that, and JSON of that size can take many times as much memory. That was seen by reading, and not tried.

**Cost.** None was expected or measured.

**Test.** `TestABackupWhoseRecordOfJobsIsHugeOrMalformedIsRefused`.
