# `init --compose` made no directory for an inner volume or a `tmpfs` (open)

**How it showed.** A converted app deployed, and then got `ENOENT` for each upload. The list of differences named neither path. Docker makes the directory of every mount.

**Promise.** The command lists everything that it does not carry over (P272), and every volume becomes `state` (P273).

**Found by.** An independent test of clients and first steps at 0b975d79, on real processes.

**Steps.**

1. Give the one service `volumes: ["data:/data", "uploads:/data/uploads"]` and `tmpfs: [/cache]`. Its image has none of those paths.
2. Convert the file, deploy, and have the app create a file in `/data/uploads`, and one in `/cache`.

Both succeed if the image has the directories.

**Cause.** `divideState` in `internal/compose/volumes.go` leaves out a mount that lies within a state directory, and `keepLocal` passes over a `tmpfs` outside one. Nothing else makes them.

A volume inside a read-only share is converted too, and its deploy then fails with "create mountpoint … read-only file system".

**To try.** Have the spec make such directories, or name each one in the list.

**Tests.** None yet.
