# A stat met attributes that were half stored

**How it showed.** `TestAnOldAnswerDoesNotHideAChangeToADirectory` failed once in a full run: after a rename had returned, the app was shown the directory's old mtime.
On three cores of a busy machine, with the race detector, it failed 3 of 16 runs. The next stat was right in each case that was looked at.

**Found by.** That test.

**A wrong guess.** We suspected `capture/answers.go`, which notified the kernel of a change only if another thread might hold an older answer.
With a notification at every change, as in 0.4.0, the test still failed 1 of 15 runs. So 0.4.0 has the fault too.

**Cause.** In each of three traces, every answer after the change had the new mtime, and the first of them went to another thread. By reading Linux, `fuse_change_attributes_common`
calls the attributes valid and then stores them, and `fuse_update_get_attr` reads both without the lock. A stat in between asks nothing, and gets the old ones.
By the same code, a live reader's app could be shown any file's old times, mode or count of links after an advance. Its size was already stored by then.

**Fix.** No change or advance returns while the kernel has older attributes that have not expired (`capture/attributes.go`).
The first change has the flusher fetch the new ones before it is answered. That answer and all later ones expire at once, so further changes need no fetch.
After eight uses with no change, the mount checks that the kernel has stored the present times, and lets answers last again. `answers.go` is deleted.

| Three alternating runs of `BenchmarkNames` and `BenchmarkAdvance` | Make and remove a file, µs | Advance by one block, µs |
|---|---|---|
| Before | 327, 346, 246 | 358, 373, 334 |
| Fetch at every change | 907, 1,178, 1,504 | 646, 676, 711 |
| **Fetch at the first of a run** | 405, 604, 714 | 357, 350, 331 |

Those had three cores of a machine with a load of about 200 on 32, so only the large differences mean anything.
Three more pairs gave 477, 661 and 440 µs before and 809, 597 and 898 after for the first, and 417, 396 and 375 against 509, 338 and 476 for the second.

| Not built | Why |
|---|---|
| Never let a directory's attributes last | Each part of each path would cost a request. |
| Let only the first answer after a change expire at once | Since Linux 6.13 the kernel calls it valid before it stores its lifetime, so the older lifetime counts. |
| Give directories a coarse clock, and fetch once in a tick | An app that watches the mtime would miss the later changes for good. |

**Cost.** While a directory keeps changing, each check of its permissions is a request: four more for a file that is made and removed, in place of none.
A change to a calm directory waits for the flusher, and the next eight uses ask. A store that changes no names, such as SQLite in WAL mode, pays nothing at the primary.

**Real work.** A review timed programs on a primary's mount with no cuts, before the fix and after, in three alternating runs.
They had three cores of the same busy machine, and Linux 7.3. The counts of requests varied by under 4%.

| Work | Before, s | After, s | Requests before | After |
|---|---|---|---|---|
| `sqlite3` with a rollback journal, 1,000 inserts | 1.39, 1.08, 1.18 | 2.05, 2.11, 2.14 | 13,000 | 22,200 |
| The same, 500 inserts with ten reads after each | 1.20, 0.89, 0.82 | 2.10, 2.01, 1.73 | 6,500 | 13,700 |
| `tar -x` of 4,433 entries | 3.51, 3.68, 3.35 | 4.03, 4.40, 4.37 | 38,700 | 50,900 |
| `git checkout` of that tree | 2.69, 2.49, 2.48 | 4.02, 4.68, 3.79 | 26,200 | 42,000 |
| 1,000 messages through a maildir's three directories | 1.11, 1.23, 1.11 | 1.77, 1.87, 1.59 | 11,100 | 21,100 |

A live reader pays too, if a file becomes calm between advances. With 20 `fstat`s of a file after each change to it, an advance took 887, 875 and 902 µs against 340, 575 and 434.
The kernel asked for its attributes 13 times for each advance, against once. So the fix costs far more time than the race ever did. It stays because the race gives a wrong answer.

| Cheaper ways, not built | Why |
|---|---|
| Let answers last, and have the kernel forget only the times, so that checks of permissions are free | The next answer that it accepts opens the same gap, and a notification that drops that answer makes it forget the mode too. |
| At a reader, fetch an answer that lasts if the file was calm after the last advance | By reading, a late answer to a lookup can make a new inode with old attributes, and the next answer that lasts then opens the gap. |

**A flusher with no descriptor to spare** could not fetch, and the change returned regardless. The mount now starts a flusher of its own, as it does for lookups: `TestTheKernelHasNewAttributesThoughTheFlusherHasNoDescriptor`.
If that cannot start either, the change still returns, and the next one tries again.

**Left.** A symlink, pipe or socket that loses one of several names gets no fetch. `guardLinks` makes the kernel drop every later answer to a stat of it, so two stats cannot meet.
But by reading, a stat that meets a `link`, `chown` or `utimes` of that file can be shown the ctime from before the loss: `TestTheKernelHasTheNewCtime`.
A fetch after the change would lower the count of links twice. To try: fetch before it, and never let that file's answers last again.
A renamed directory gets no fetch either, since [that detached mounts](a-rename-detached-a-mount.md), so two stats can still meet over its ctime.

`TestAnOldAnswerDoesNotHideAChangeToADirectory` then passed 36 runs of 36, three at a time on those cores.

**Tests.** `TestTheKernelHasNewAttributesWhenAChangeReturns` and `TestTheKernelHasNewAttributesWhenAnAdvanceReturns` read what the kernel has stored, and need no race. Without the fix they fail for every kind of change.
`TestAFileThatKeepsChangingIsAskedAboutAtEachUse` covers later changes, and `TestNoStatIsShownAttributesFromBeforeAChangeThatHasReturned` is a seeded model.
`attributes_stress_test.go` has crowds of processes through cuts and advances, and stops or kills the flusher while changes wait for it.
