# `init --compose` made no directory for an inner volume or a `tmpfs`

**How it showed.** A converted app deployed, and then got `ENOENT` for each upload. The list of differences named neither path. Docker makes the directory of every mount.

**Promise.** The command lists everything that it does not carry over (P272), and every volume becomes `state` (P273).

**Found by.** An independent test of clients and first steps at 0b975d79, on real processes.

**Steps.**

1. Give the one service `volumes: ["data:/data", "uploads:/data/uploads"]` and `tmpfs: [/cache]`. Its image has none of those paths.
2. Convert the file, deploy, and have the app create a file in `/data/uploads`, and one in `/cache`.

Both succeed if the image has the directories.

**Cause.** `divideState` in `internal/compose/volumes.go` leaves out a mount that lies within a state directory, and `keepLocal` passes over a `tmpfs` outside one. Nothing else makes them.

A volume inside a read-only share is converted too, and its deploy then fails with "create mountpoint … read-only file system".

**Fix.** The spec has a new key, `directories`, and the converter lists each such mount there. One in the state is made with the release's other directories, so that no reader has to make it.
Any other is made in the container's root at each start. An empty file under `files` would have needed no key, but would leave the directory to root, and not empty.

**Cost.** The previous release cannot read the key, so it is refused until the cluster is at version 4. An app can remove such a directory, which it could not do to a mount.

**Tests.** `TestEveryMountHasItsDirectory`, `TestListedDirectoriesAreMadeWithTheStateOrByALaterRelease`, `TestAnyUserCanWriteInADirectoryThatIsMade`, `TestDirectoriesAndNamesAtEth0WaitForTheUpgrade`.
