# A passing shortage left its mark

**How it showed.** A node that started with under 128 MiB of memory free never started its own members, so a service with `f: 0`, or one whose voters all started so, stayed down for good. After a moment without descriptors, members counted as unfit for minutes or hours, and `nodes --wait` did not return.

**Found by.** An independent test at 168e7f81.

**Cause.** The limits that are meant for new members also held back those whose files the node had, and nothing tried again. Only the scrub cleared the mark of a failed mount, and it takes 2 s for each member of the node.

**Fix.** A node always starts the members whose files it has. Every 3 s it tries again the mounts that have failed, until one fails again.

**Cost.** A node that stays short of memory now runs its members, where it used to leave them to the others.

**Tests.** `TestNodesThatStartAtALimitStartTheirOwnMembers`, `TestAMemberIsFitAgainSoonAfterItsNodeCanMountAgain`.
