# Blocks that a truncation had taken made every sweep urgent

**How it showed.** In a test, a logged file that had been cut down to two blocks still counted all its old ones as dirty. So after a journal of 10 MiB had been truncated,
every cut would sweep that file and no other, until the next audit, which may be 40 s away. No byte was wrong, and the slowing was not timed.

**Found by.** A review, before any release.

**Cause.** A block counted as dirty until the kernel wrote it back, which it never does for one that is gone.

**Fix.** A truncation forgets them.

**Cost.** One that shortens a logged file goes through its dirty blocks.

**Test.** `TestBlocksThatATruncationHasTakenDoNotCountAsDirty`.
