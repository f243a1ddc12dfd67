# A live reader kept a working directory that was replaced

**How it showed.** An app works in `current`, or holds it with `O_PATH`. A write switches `current`, and the primary's app enters it anew. A live reader stayed in the old one, and answered from there under the new version.

**Found by.** The second reviewer of the fix for [a replaced directory](a-live-reader-kept-a-file-whose-directory-was-replaced.md).

**Cause.** The kernel tells the mount of neither, so nothing counted as open.

**Fix.** When an advance takes a name from something that the reader has used, the working directories and descriptors of all its threads are looked up in `/proc`, and count as open.

**Cost.** A `statx` for each descriptor of the reader's, at each such advance. An app that works below the root of its state, and switches a link at each write, has its live readers restarted as often.

**Tests.** `TestAWorkingDirectoryOrAPathHandleIsReplacedLikeAnOpenFile`, and the stores `inside-cwd` and `inside-handle` of `TestReadersOfOrdinaryStoresAnswerRightly`.

**Review.** An independent review compared both kinds of reader with the primary after each of 278 writes of random renames, links, truncations, holes and stores through `mmap`, seen by name and through a directory, a file and a mapping that stayed open. No answer differed.
