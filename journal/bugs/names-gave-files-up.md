# Names decided which files a deploy gave up

**Found by.** An independent test at 168e7f81, and [earlier reviews](litter-hid-data.md).

**How it showed.** A new image left behind empty files, removals, text logs and `/tmp` with no refusal, so a ban was lifted. `init` listed `/var/log` and `/var/cache` under `scratch`,
where an app with a compiled-in path lost its data at each start.

**Cause.** Patterns that were made to keep readers running also decided what was data.

**Fix.** Every entry of a layer counts, unless the spec gives it up or a comparison of contents shows that nothing is lost. The refusal prints the lines that let the deploy through. `init` writes its guess as a comment.

**Cost.** An app that logs to a file has its first new image refused, until its owner adds a line. With a new draft, reads that log to `/var/log` wait for a commit until then.

**Tests.** `TestDataUnderALittersNameHoldsUpANewImage`, `TestTheLinesOfARefusalLetTheDeployThrough`, `TestANewStateDirectoryHasWhatTheKernelsOverlayShowed`, `TestInitWritesNoScratchThatItHasGuessed`.
