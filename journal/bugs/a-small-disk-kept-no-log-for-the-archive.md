# A small disk kept no log for the archive

**Found by.** A black-box test on disks of 512 MiB.

**How it showed.** The archive had many gaps, though its store was up.

**Cause.** The archiver reads the log that is kept for absent members. None is kept with under 512 MiB free, but writes are taken down to 256 MiB. So each checkpoint dropped entries that had yet to be stored.

**Fix.** An archived service keeps up to 16 MiB of log there, or a quarter of the room that writes have left.

**Cost.** That much disk. A service that writes more between two uploads still gets gaps, and so can one whose disk is within a few megabytes of refusing writes.

**Test.** `TestADiskThatStillTakesWritesKeepsLogForTheArchive`.
