# `init` made `scratch` of too much

**Found by** a review, before the release.

**Seen:** `/var/log` became `scratch` though it held the working directory, or a mounted file of settings put the app's data there. And every Debian image got
`/var/cache`, for the sake of `apt`, which ruled out live readers.

**Fix:** `init` reads those settings too. For an image on this machine, it lists `/var/cache` only if that has more than the base system's caches.

**Later:** it also reads a local image's small files that lie in `/etc`, are named like settings, or are named by its command. It passes over comments, and the base system's own files.
That costs one more pass over the layers, which was not timed. A needless match only leaves a directory replicated.

**Later still:** it fetches the layers of an image in a registry, and reads those too. So `init` takes as long as a download of the image. To list no `scratch` for such an image would have been quicker,
but its reads would then wait for commits, and have no readers. An image that cannot be read, or is not yet built, gets none.

**What is left:** a path that is compiled in, or put together from parts, is not found. An image in a registry, or in a Compose file, still gets `/var/cache`.

**Tests:** `TestInitListsNoScratchWhereAFileOfTheImagePutsData`, `TestADirectoryThatMayHoldDataIsNotScratch`, `TestInitListsNoCacheThatOnlyTheBaseSystemUses`.
