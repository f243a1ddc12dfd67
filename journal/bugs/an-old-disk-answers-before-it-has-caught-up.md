# After all members restart, a copy on an old disk answers before it has caught up

**How it showed.** In three power cuts of three, the backup's reader served its old disk's state, which lacked all 12 writes that had been acknowledged since. It answered from behind for 3 s, 633 reads in all.
That breaks P200: such a member is to serve no read, at any level, until it has caught up. The reads were at `session` with no token, so their level allowed it.

**Found by.** An independent test of the core under faults at 0b975d79.

**Steps.**

1. Start three sites, 100 ms and 20 Mbit/s apart. Deploy with `readers: snapshot` and `consistency: session`.
2. Run `driftwell dev save-disk` for the backup, and send 12 writes of 512 KiB.
3. Run `power-off` for all, `restore-disk` for the backup, and `start` for all.
4. Read at the backup's site. If only the backup loses power, no read is behind.

It also shows with no old disk: kill the backup before the writes and the others after them, and start all.

**Cause,** by reading. `onPing` takes the first ping's commit for the goal that admits a member. But a new leader pings before it has committed in its term.
After a restart its commit is the one on its disk, which lags, and is saved only with other changes. So an old copy reaches the goal at once, and `catchUp.admitted` stays set.

**Fix.** [Only a commit of the leader's own term is a goal](an-old-copy-answered-after-a-restart.md).

**Tests.** `TestAnOldCopyIsAdmittedAfterARestartOnlyOnceItHasCaughtUp`.
