# A rename detached a mount

**How it showed.** On Linux 6.12, a directory was renamed while other processes looked at its old path. After 1 rename of 30, a file system that had been mounted beneath it was gone.
An app's `scratch` inside its state is such a mount. It did not happen in 30 renames on 6.1, or in over 2,000 on 7.3, and we do not know why. No release has the cause.

**Found by.** A review of [the fetch of attributes](a-stat-met-attributes-that-were-half-stored.md). A test passed without its fix, because of a lookup that nobody had expected.

**Cause.** The flusher opens a file by its handle, and by reading Linux, `fuse_get_dentry` then expires the file's name. A rename fetched the attributes of the directory that moved, after the view had changed and before the answer.
A thread that used the old path meanwhile asked for the name, and was told that it was gone. The kernel then drops the name, and detaches all mounts beneath it.

**Fix.** A rename fetches nothing of a directory that moves. Its ctime is then open to the race that the fetch closes, as in 0.4.0, which is the lesser harm.
To fetch before the change would only shorten the time in which the name is in doubt.

**Left, by reading.** The flusher also opens a directory at the first change within it, when it becomes calm, and to prefetch it.
If that falls within a rename of the directory, and a third thread uses the old path before the rename returns, the same can happen.

**Test.** `TestARenamedDirectoryKeepsWhatIsMountedInIt` also checks that the name is not in doubt after the rename, which needs no race.
