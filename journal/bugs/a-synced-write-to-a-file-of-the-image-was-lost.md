# A synced write to a file of the image was lost

**How it showed.** Under `hold: sync`, an app appended to a file of its image with `pwritev2` and `RWF_DSYNC`, and replied. A power cut lost 18 of 807 acknowledged records.

**Found by.** An independent test at 168e7f81.

**Cause.** The node told the mount which file would sync by the inode number that `statx` gave. An overlay shows a copied-up file under its number in the image, so the mount marked no file, or the wrong one.

**Fix.** The node no longer names the file. After the first such call, every write that reaches that mount leaves a debt. That also covers a thread that replaces the descriptor meanwhile.

**Cost.** An app that has used the flag once is about as slow as under `hold: output` whenever it writes, until its primary starts again. It was not timed.

**Test.** `TestAFileCanBeExpectedToSyncAfterItWasOpened` has a file of the image too.
