# Two crashes in quick succession left a gap in the archive

**Found by.** A black-box test of an upgrade under load, once. After a rolling restart the primary lost power, its successor did 0.2 s after it took over, and then the third site.

**How it showed.** `archive check` failed, since "the base of that time is missing, or was never stored".

**Cause.** A restart begins a timeline. Its leader stores a start, and then joins the timeline to the one before, so that it needs no base of its own.
The successor died between those steps. The next leader began a third timeline, and joined that only to the second, which nothing led into.
This was traced by reading, and then shown in the archiver's tests. The original run was not repeated.

**Fix.** A leader that closes a timeline without a base first finishes its beginning, and so on backwards.

**A second cause.** The new test then failed now and then in a bucket, with the very message of the original run. A leader had stored the earlier timeline's last entries, which were empty, and had failed to record the join.
The next try could not tell an empty entry from another history's, and closed that timeline unjoined. The comparison now goes back to an entry that tells.

**A wrong state.** Repeating that test also gave the state before a write, for a time just after it. A base was dated after it had been pinned, so a write that was acknowledged in between seemed to come later.
It is now dated before the pin, but not before its own last cut: `TestAWriteBesideThePinningOfABaseKeepsItsTime`.

**Cost.** A few requests after such a crash.

**Not changed.** The first election after a rolling restart also counts as a restart, so it begins a timeline, with one more base. A joined timeline could do without that.
But pruning, the survey and 0.4.0 all expect each timeline to get a base, and it costs only one upload for each round of restarts.

**Test.** `TestLeadersThatCrashAsTheyBeginTheirTimelinesLeaveNoGap`.
