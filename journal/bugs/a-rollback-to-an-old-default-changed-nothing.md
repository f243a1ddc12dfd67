# A rollback to an old default exited 0 and changed nothing

**How it showed.** `rollback --to` named a release that differed from the current one only by the default of `proxy_address`.

**Found by.** An independent review of releases and the upgrade, by reading.

**Cause.** A rollback reads the target's text with today's defaults. Only one without `--to` checked that something had changed.

**Fix.** Both fail then, and say so. A repeat of a rollback that has succeeded still exits 0.

**Test.** `TestARollbackThatCannotBringBackAnOldDefaultSaysSo`.
