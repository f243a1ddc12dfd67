# A live reader that nobody read was restarted

**How it showed.** Beside reports of write locks on 40 new files in each cut, an unread SQLite reader stopped following at its first move. The tenant was told that "the primary may have taken a write lock
where the reader holds a lock", and the next read of a later version needed a new container. No answer was wrong, and no release had this.

**Found by** a review of [the slower pace of unread readers](../a-nodes-cpu.md).

**Cause.** A reader keeps the primary's write locks since its last move. Past 256 ranges that history stands for every lock. At fifty moves a second that took 12,800 new ranges a second, and at four only 1,000.
An app that locks each session's file or each record can reach that.

**Fix.** A reader stops resting once its history is a quarter full. SQLite's has a few ranges, so it rests as before.

Test: `TestAnUnreadReaderMovesBeforeItsHistoryOfLocksOverflows`.
