# A comment in a .env file became a password

**How it showed.** `secrets set` stored `# fill in` for the line `PASSWORD= # fill in`, and kept a comment that followed a tab.

**Found by.** Somebody who had not written the reader, with lines as people type them.

**Cause.** Compose's library begins a comment only at a space that follows a value.

**Fix.** Such a line is refused. To drop the comment would be a guess too, since an app that ran under Compose has had it in its password.

**Tests.** `TestAMistakeInSecretsNamesItsCauseAndShowsNoValue`, `TestAHashThatCannotBeginACommentIsKept`.
