# `init --compose` gives a backup a frozen copy of a volume that is bound to a directory

**How it showed.** The app's volume has `driver_opts: {type: none, o: bind, device: /project/data}`, and a backup service mounts `./data:/src:ro`, which is the same directory.
That became one of `files`. The list says to import the app's volume, and nothing of `/src`. After the deploy and an order, the backup still saw the old database.

**Found by.** An independent test of Compose files at 6258d9af.

**Cause.** `sortMounts` (internal/compose/mounts.go) knows such a volume by its name and not by its `device`, and `isWritten` (mounts.go) looks only at mounts of the type `bind`.

**Fix.** Such a volume becomes a mount of its directory as the services are listed, so every later rule sees one source.

**Test.** `TestAMountIsJudgedByWhoCanWriteItsSource`.
