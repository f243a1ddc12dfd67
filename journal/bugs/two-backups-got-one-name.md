# Two backups in one second got one name

**How it showed.** Both commands said that the backup was saved, and only the later one was left.

**Found by.** An independent test of backups at 60fc4d91.

**Cause.** The generated name had only the time, to the second.

**Fix.** The name also has the milliseconds and 40 random bits.

**Tests.** `TestNoTwoBackupsGetOneName`.

**Cost.** A pattern that ends in `Z.backup` no longer matches.
