# Many file locks failed every copy

**How it showed.** An app with `readers: live` took 77,000 locks. The service stopped for good, and could be neither backed up nor recovered.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** The report of locks is stored in the volume's mark, which has a limit. Only the copies checked that, once the entry had committed, and so they failed at every replay.

**Fix.** More than 4,096 ranges are reported as one write lock, which keeps live readers from the version. Whatever a copy enforces is now checked before the entry is proposed: `entry.Check` bounds
locks, plans and placements so that they fit in the mark together, and the encoder refuses a cut with too much metadata, or whose metadata does not rebuild its version in the copies' own decoder (`Cut.Check`).
Blocks were decoded beforehand already. A long report that is in a log from before is applied as one that readers may not show.

**Cost.** The primary applies each cut's metadata once more. An app with so many locks has no live readers.

**Tests.** `TestManyFileLocksDoNotEndAService`, `TestWhateverMayBeProposedFitsInTheMark`, `TestALongReportOfLocksThatIsInTheLogAlreadyStopsNoCopy`, `TestACutThatNoCopyCouldApplyIsFoundAtItsSource`.

**Review.** An independent review added up the largest report, plan and placement against the mark's limit, and followed every caller of `Propose`. It found nothing.
