# `tar --sparse` saved zeros for a file that had just been written

**How it showed.** One process of an app had written a new file and still had it open. Another ran `tar -S` before the next cut, which succeeded, and the archive had only zeros for that file.

**Found by.** Not recorded.

**Cause.** The kernel keeps a file's size itself, but takes its count of blocks from the mount, which had not been sent the bytes yet. GNU tar does not read a file that has no blocks.

**Fix.** A regular file is said to have at least one block of 512 bytes.

**Cost.** `du` counts that for an empty file. The quota does not.

**Tests.** `TestAFileWithCachedWritesIsNotSaidToHaveNoBlocks`.

**Review.** An independent review read the fix, and what else uses the count of blocks. The mount does not answer `SEEK_HOLE`, so the kernel calls all of a file data. It found nothing.
