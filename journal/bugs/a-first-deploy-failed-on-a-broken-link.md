# A first deploy failed on a broken link, and nothing repaired one

**How it showed.** On real processes, only the link between the two sites nearest to the primary, of five, was cut. Two first deploys and a `restore` each failed after 94 s, though two other sites were idle. 5eba9b2 succeeds there.
A running service with such a pair stayed as it was, and would not have outlived its primary.

**Found by.** A tester who attacked [the fix to `status`](redundant-with-a-broken-link.md).

**Cause.** `status` had begun to count the links between members, but the mover chose them only by their distance from the primary. So each retry picked the same pair.

**Fix.** The leader already asks its members every 5 s which nodes they reach, and asks a node before it gives it a copy. The mover now prefers witnesses that every voting copy reaches,
and puts a new copy where it reaches the other copies and sites enough. If there is no such node, it chooses as before.

A voter gives way only once its link has been broken for 10 s. A node takes no vote for being nearer while its link is broken, nor for ten minutes after a fault that lasted so long. So a link that comes and goes moves a vote once.
The leader remembers that through its sleep, until its term ends.

**Cost.** Such a first deploy takes about 15 s longer. The witness may be farther, and a copy that was put farther away stays there. A new leader may try the nearer witness once more.
If every choice needs the broken link, as with only three sites, a first deploy or a `restore` still fails and names it, since it promises full redundancy.

**What is left.** A backup that exists is never replaced for its links. That takes a whole copy, and where no node is better it would go from one to the next for ever.

**Tests.** `TestAFirstDeployAvoidsBrokenLinks`, `TestAVoterIsReplacedIfTheBackupCannotReachTheWitness`, `TestBrokenLinksKeepNoVoteMoving`, `TestASleepingServiceAvoidsABrokenLinkForAsLongAsItLasts`.
What was left has [since been fixed](a-backup-that-reached-only-the-primary-stayed.md).
