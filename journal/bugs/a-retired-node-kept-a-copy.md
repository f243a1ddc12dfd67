# A retired node kept a copy

**How it showed.** After `node remove`, the machine had a service's whole volume and its log for good. `node drain` said "holds nothing" while the copy was still there, and it stayed if the node was then stopped.

**Found by.** A tester of the operator's tools.

**Cause.** A member stops 5 s after its removal, and the drain did not wait for that. The revocation came within those seconds. A revoked node is not in its own list of nodes, so it no longer thought itself drained, and retained the copy.

**Fix.** A revoked node counts as drained. A drain waits until the node says that it has no files, no retained copy and no dropped entries in its log. If it has not after 30 s, `drain` says so in place of "holds nothing", and `remove` does not revoke.

**Cost.** A drain takes about 6 s longer. A node of an earlier version does not say, and is not waited for.

**Tests.** `TestARetiredNodeKeepsNoneOfAServicesData`, `TestARevokedNodeWantsNoneOfWhatItsMembersLeft`.

**Review.** On real processes with a full disk, which has no room to rewrite the log, `drain` warned after 30 s and `remove` exited 1. With room again, `remove` passed at once, and no write was lost.
A node that was revoked while it had a service's only copy kept it.
