# A rollback after a restore found no image

**Found by.** Reading the code, and then on real processes.

**How it showed.** A service with two releases was deleted, deployed anew, and restored to a time before the deletion. `rollback` exited 4 with "image not found" from
every node, and advised repeating it.

**Cause.** A restore brings back the release history of its time, but only the current release's image. The nodes had pruned the others.

**Fix.** The restored history marks as dropped each earlier image that the replaced service did not keep. A rollback to one is refused at once, and says to deploy it again.
Members no longer try to fetch those images.

**Cost.** Such a rollback could succeed if the restore came before the nodes had pruned the image, and now it never does. To read up to ten images from the archive would slow every restore.

**Test.** `TestARestoreGoesOnWithTheLastArchiveAndOffersNoImageThatHasGone`.
