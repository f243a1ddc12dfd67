# `node vouch` succeeded before its nodes had any members

**How it showed.** Run straight after the nodes had started, on a busy machine, the command exited 0 and the service stayed down, in 3 of 34 tries.

**Found by.** A repeated test of a power cut with a full disk.

**Cause.** A node answers calls before it has started its members, and with none, none was waiting.

**Fix.** Until then the node counts as waiting, so the command repeats its word.

**Tests.** `TestANodeThatIsStillStartingDoesNotSayThatAllItsMembersHaveRejoined`.

**Cost.** None.
