# A restore's successor

**The problem.** A restore in place stopped the old group, and then founded the new one with a single voter. A power cut
of that node, a disk that filled, or an app that would not start left the service down. Checks made beforehand only
narrowed the window.

**The choice.** The name's record lists a second incarnation, its successor, which has members and gets no requests.

1. The command's node founds that group, waits for its redundancy, and rehearses its app on a private view.
2. It marks the successor as decided. Until then any of its members drops it if the command has gone. Both are changes
   of one record, so only one wins.
3. Whoever leads the successor flushes, retires and flushes the old group, by the function that `delete` uses.
4. Its first primary commits the old group's last request IDs and jobs.
5. One change of the record gives it the name.

Steps 3 to 5 can be repeated by any later leader.

- **The volume says whether step 4 is done,** and the same cut changes that. A leader with an old mirror could otherwise
  repeat it after the service had run, and take the jobs' record back. Until then the group has no primary, so no
  second app acts on the outside, and the ledger forgets nothing too early.
- **Members see their own record.** `Service.Of` shows a successor's members the record of a first deploy. So the code for
  spreading, restarting and reporting did not have to learn of two incarnations.
- **The old group stops only at the release that the user was shown.** If a deploy has come between, the successor is
  dropped. The restored release has that one's secrets and `private`, and a leader has no command to admit another.
- **A decision lasts ten minutes.** After that the successor takes over only from a group that has already stopped.
  A test had left one without its quorum just as it was decided, and it would have undone the service whenever its site returned.

**Rejected, and not built.**

- *Pause the old group, and resume it after a failure.* Every failure would then change nothing. But a tombstone is
  final for followers, readers and the archive, and all would have had to learn to take it back.
- *Give the successor a stopped release, and start it afterwards.* That adds two releases to each history, and the
  primary's open ledger would have had to take in another's.
- *Let a group of one voter restart.* Nothing can check its disk, and that helps neither a full disk nor a broken app.

**What went wrong first.** The keys were streamed while the store's lock was held, which hung the tests in virtual time.
They now go to a file. And a successor waited a minute for a copy at a lost site, since only a service that was down
gave one up sooner. A group that is being made now does too.
Only a founder recorded when its timeline began, so `archive check` reported a gap after a later leader had finished the restore.

**What is left.** A release that passes its rehearsal can still fail as the primary. The command then prints the time
that undoes the restore. An undecided successor whose only member is lost for good stays in the record until the next restore.
