# A live reader kept a working directory that was replaced

**How it showed.** An app works in `current`, or holds it with `O_PATH`. A write switches `current`, and the primary's app enters it anew. A live reader stayed in the old one, and answered from there under the new version.

**Cause.** The kernel tells the mount of neither, so nothing counted as open.

**Fix.** When an advance takes a name from something that the reader has used, the working directories and descriptors of its processes are looked up in `/proc`, and count as open.

**What remains.** A thread that has a working directory or descriptors apart from its process's first thread is not looked at. It answers from memory, which is [the tenant's word](../../docs/consistency.md#readers).

**Cost.** A `statx` for each descriptor of the reader's, at each such advance. An app that works below the root of its state, and switches a link at each write, has its live readers restarted as often.

**Tests.** `TestAWorkingDirectoryOrAPathHandleIsReplacedLikeAnOpenFile`, and the stores `inside-cwd` and `inside-handle` of `TestReadersOfOrdinaryStoresAnswerRightly`.
