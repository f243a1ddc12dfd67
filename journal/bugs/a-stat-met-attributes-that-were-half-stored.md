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
Three more pairs gave 477, 661 and 440 µs before and 809, 597 and 898 after for the first, and 417, 396 and 375 against 509, 338 and 476 for the second. No real app was timed.

| Not built | Why |
|---|---|
| Never let a directory's attributes last | Each part of each path would cost a request. |
| Let only the first answer after a change expire at once | Since Linux 6.13 the kernel calls it valid before it stores its lifetime, so the older lifetime counts. |
| Give directories a coarse clock, and fetch once in a tick | An app that watches the mtime would miss the later changes for good. |

**Cost.** While a directory keeps changing, each check of its permissions is a request: four more for a file that is made and removed, in place of none.
A change to a calm directory waits for the flusher, and the next eight uses ask. A store that changes no names, such as SQLite in WAL mode, pays nothing at the primary.

**Left, by reading.** A symlink, pipe or socket that loses one of several names can still show its old ctime so. So can any file, if the flusher has no descriptor to spare.

`TestAnOldAnswerDoesNotHideAChangeToADirectory` then passed 36 runs of 36, three at a time on those cores.

**Tests.** `TestTheKernelHasNewAttributesWhenAChangeReturns` and `TestTheKernelHasNewAttributesWhenAnAdvanceReturns` read what the kernel has stored, and need no race. Without the fix they fail for every kind of change.
`TestAFileThatKeepsChangingIsAskedAboutAtEachUse` covers later changes, and `TestNoStatIsShownAttributesFromBeforeAChangeThatHasReturned` is a seeded model.
