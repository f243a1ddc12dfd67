# With any scratch, /run was on the node's disk

**How it showed.** The manual tells an entry point to write secrets to `/run`. If the container had any `scratch`, that file was stored on the node's data disk, unencrypted.

**Found by.** A review at 168e7f81.

**Cause.** `/run` and the `scratch` directories came from one overlay, which wrote to the scratch disk whenever there was one.

**Fix.** `/run`, and any `scratch` that the image's links lead into it, come from an overlay of their own, in memory.
It is mounted after the other `scratch` directories, since one of those used to cover it if `/run` was a link that led there.

**Cost.** What such a container writes to `/run` now counts as its memory, as it does without `scratch`.

**Test.** `TestRunIsInMemoryBesideScratch`.
