# `restore --spec` ignored the spec's `files`

**How it showed.** The spec gave a file the text `payments=sandbox`. The restore exited 0, and the app read
`payments=live`.

**Found by.** An independent test of backups at 60fc4d91.

**Cause.** `files` travel in the image's pack, and only the state directories were compared.

**Fix.** A restore, and its `--check`, refuse a spec that needs a file, a seed or a sidecar that the pack lacks. The
command also sends a hash of each source that it finds on its machine, and the node compares that with the image.

**Tests.** `TestARestoreRefusesWhatTheImageLacks`, `TestFilesThatHaveChangedSinceTheyWerePackedAreFound`.

**Cost.** Such a change takes a deploy after the restore.
