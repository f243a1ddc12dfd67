# A live reader could not run a script in its state

**How it showed.** With `readers: live`, reads got the app's 500, since `execve` of a script failed with `ETXTBSY`. While another process had the script open, that struck 3,029 of 3,059 reads.

**Found by.** An independent test of clients and connectors at 60fc4d91.

**Cause.** To lock the reader out during a move, the node opened each of its open files for writing, and kept it so. The kernel executes no such file.

**Fix.** An executable file that the reader has open only for reading is left out, unless the primary has taken a write lock on it since the last move. It costs one lookup for each such open file in a move.

**Left.** A script can still be busy while the primary's app holds an `fcntl` lock on it, and for the length of a move if the primary cannot trace locks.

**Test.** `TestALiveReaderCanRunAScriptThatItHasOpen`.
`TestALiveReaderCanRunAScriptThatThePrimaryHasLocked` is an expected failure.

**Tried.** The node's copies of the primary's locks are read locks, so we opened those files only for reading. The expected failure passed. But a move takes write locks
through the same descriptors, and failed with `EBADF`. A second descriptor for each file would be needed, and was not built.
