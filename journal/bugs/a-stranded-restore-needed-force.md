# One power cut made a restore need `--force`

**How it showed.** A restored service's first node lost power before a second one voted. With every node up again, the
restore asked for its members to be brought back, or for `--force`.

**Found by.** An independent test of the archive at 60fc4d91.

**Cause.** A group that restarts with f voters or fewer never leads again, so it could not confirm that it had stopped.

**Fix.** It need not confirm that if every node answers, none knows of more than f voters, the founder is stuck, and the
archive has the tombstone of the incarnation before. It has then acknowledged nothing, and the archive has every key.

**Tests.** `TestOnlyAGroupThatNeverSpreadIsStranded`. The scenarios `undo-interrupted` and `undo-stranded` no longer use
`--force`.

**Cost.** The service is still down until the command is repeated.
