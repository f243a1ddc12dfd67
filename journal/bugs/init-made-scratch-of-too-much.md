# `init` made `scratch` of too much

**Found by** a review, before the release.

**Seen:** `/var/log` became `scratch` though it held the working directory, or a mounted file of settings put the app's data there. And every Debian image got
`/var/cache`, for the sake of `apt`, which ruled out live readers.

**Fix:** `init` reads those settings too. For an image on this machine, it lists `/var/cache` only if that has more than the base system's caches.

**What is left:** a setting in a file of the image is not read. An image in a registry, or in a Compose file, still gets `/var/cache`.

**Tests:** `TestADirectoryThatMayHoldDataIsNotScratch`, `TestInitListsNoCacheThatOnlyTheBaseSystemUses`.
