# `init` made `scratch` of too much

**Found by** a review, before the release.

**Seen:** `/var/log` became `scratch` though it held the working directory, or a mounted file of settings put the app's data there. And every Debian image got
`/var/cache`, for the sake of `apt`, which ruled out live readers.

**Fix:** `init` reads those settings too. For an image on this machine, it lists `/var/cache` only if that has more than the base system's caches.

**Later:** it also reads a local image's small files that lie in `/etc`, are named like settings, or are named by its command. It passes over comments, and the base system's own files.
That costs one more pass over the layers, which was not timed. A needless match only leaves a directory replicated.

**What is left:** the files of an image in a registry are not read, since `init` would have to fetch every layer. Nor is a path that is compiled in, or put together from parts. An image in a registry, or in a Compose file, still gets `/var/cache`.

**Tests:** `TestInitListsNoScratchWhereAFileOfTheImagePutsData`, `TestADirectoryThatMayHoldDataIsNotScratch`, `TestInitListsNoCacheThatOnlyTheBaseSystemUses`.
