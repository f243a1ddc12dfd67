# Who archives the two ends of a history

**Problem.** Any leader can store the middle of a history, from its log. The two ends each depended on one member at one moment.
Only the founder had the first version. Only the old leader could store the last entries before a restore in place, and it had five seconds.
Both left a gap, and in the second case `purge` then erased the only copies of those writes. A test showed each.

## The beginning

| Option | Verdict |
|---|---|
| A deploy returns only once its base is stored | Not built. The service takes writes before the command returns, and a restore or a recovery cannot wait for a store. |
| Hold writes until the base is stored | Not built. That took 32 s for 8 GiB, and makes a store's outage the service's. |
| A follower pins its first version, and stores it when it comes to lead | [Tried](bugs/a-crash-during-the-first-base-leaves-a-gap.md). It never learned that it could let go, and its copy was later than the founder's. |
| A follower pins its first version, and watches the store | Chosen. |

The follower lets go once it sees the founder's base. If the first base is a later leader's, it stores the log up to that, and then its own.
Writers need no lock, so it does not have to lead. It also records whether the service had yet to be ready when it pinned, since what precedes that is no gap.

A restore's copies are made while the old incarnation serves. Dated by their pins, they would have hidden its last moments, so they get the time of the takeover.
A slow copy [gets the time just before the next write](bugs/a-slow-copy-was-archived-with-a-late-time.md).

**Cost.** Each follower of an incarnation that is under an hour old lists the store until a base appears, at first once a second.
Meanwhile it keeps the blocks that writes replace, and its copy stays open. It gives up after six hours, or a minute for an instance, or at a deploy, or when its disk is nearly full.
After a founder's crash, two followers may both upload a base. None of this was timed.

**What is left.** The pins are in memory. If every member with a copy restarts before any base is stored, the time until the next is a gap, which `archive check` reports. The present state is not affected.
`TestARestartOfEveryCopyDuringTheFirstBaseLeavesNoGap` shows it. A deploy that waited for the base would not pass that test, since its writes are acknowledged during the upload. One that waited only for a while would help only small states, whose window is short.

**An attempt.** In 26cf9a24, "archiver: pin a first version again after a restart", a follower puts off its checkpoints while it has a pin, for up to 64 MiB of log, and keeps a note of the pin beside its copy.
It pins again as it opens the copy, before it replays the log. Its test on whole nodes, in virtual time, restarts all three twice before any base is stored. Without the change all eight cases leave a gap.

| | A shutdown, a crash or a power cut of all at once | A shutdown of one at a time |
|---|---|---|
| The store is down | No gap in any of the three | A gap, which was not traced |
| Only the base fails, as for a large state | A gap in all three | A gap |

A restart of all voters begins a new timeline. By reading, the base is then missing from the old one, which has the log, and a stand-in knows only the present one. Also by reading, a stand-in that is stored in the new timeline
with its old date could hide the end of an old one that a power cut has abandoned. So it cured three cases of eight, at the risk of a wrong restore, and was taken back in the next commit.
To try next: note the timeline with the pin, and store the base there.

## The end

[Waiting longer for the store](bugs/an-outage-in-mid-restore-leaves-a-gap.md) kept the service down. But a quarantined copy has its whole log beside it, so each node now stores the rest from there.

The danger is a deposed leader's log, which can end in entries that never committed, even in a tombstone. The copy's mark says what has committed, but it lags, and never passes a tombstone.
Comparing versions with the catalog would not tell two histories apart. So a member that applies the tombstone notes its position beside the copy.

`purge` makes one more try, and refuses a copy whose writes the archive lacks. After a forced restore some may be beyond proof, and `purge --force` erases those.
So are those of a release that was deployed during the outage, since only a leader stores a release. [`delete` makes the same try](bugs/a-delete-erased-copies-that-the-archive-was-owed.md).

**Going back.** A cluster was taken from 0.4.0 to this program, restored in place, and taken back before `upgrade finish`, on real processes.
Its nodes' records had `counts_moves`, and its quarantined copies had real notes. More notes were planted in the live copies, and an `unserved` record in each timeline.
0.4.0 then served, and passed `verify`, `archive check`, `fork --at`, `salvage`, and a `purge --force` from the new command. So none of those four waits for a cluster version.

**Cost.** One synced directory at each member as a restore stops it. Each node lists its quarantine every two seconds.

## Tests

`archiver/standin_test.go` and `remains_test.go`, and on whole nodes `test/inprocess/archive_test.go`.
