# One failed disk made new keys at sound sites wait for a minute

**How it showed.** One of four sites had a disk that refused writes. Of 27 new keys at the other three, 12 got 503 for a minute. With that node off, each took at most 4 s.

**Found by.** An independent test of the core at 73141ac5.

**Cause.** The node could not make a member's directory, and said nothing of that. It was up, so a new group took its second copy for one that was still joining, and waited the whole minute.

**Fix.** A node whose disk has refused a member says that it declines, for as long as a probe is refused too. A member at a node that declines does not count as joining, so a new group replaces it within seconds, and later ones pass it over.

**Cost.** The first key after the fault still waits some seconds. By reading, the first deploy of a plain service can still wait longer, since its member starts before its directory is made.

**Test.** `TestANewKeyDoesNotWaitForACopyOnAFailedDisk`.
