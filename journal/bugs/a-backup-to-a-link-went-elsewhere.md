# A backup to a link or a pipe said "saved", and went elsewhere

**How it showed.** `backup shop LINK` exited 0, put a file in the link's place, and left the older backup behind it as it was. With a link like `/dev/stdout`, the pipe got nothing.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The finished file was renamed over whatever had the name. Commands that save a configuration, such as `tenant token create --output`, did the same.
`export` and `salvage` followed a link to a directory, but took one that led nowhere for a new directory, failed, and removed it.

**Fix.** A path that the user names is resolved first. What is no regular file is refused, and so is a link that leads nowhere, since its disk may not be mounted. `export` and `salvage` refuse such a link too.

**Cost.** The directory of the link's file must be writable. A backup still cannot go to a pipe, where it could not appear whole or not at all.

**Tests.** `TestABackupGoesThroughALinkAndReplacesOnlyAFile`, `TestAConfigurationIsSavedThroughALink`. The test of the commands in `internal/cli/cli_test.go` exports to both kinds of link.
