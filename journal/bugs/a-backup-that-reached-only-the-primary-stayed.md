# A backup that reached only the primary was never replaced

**How it showed.** In a cluster of four sites, the backup's links to all nodes but the primary were cut. Five minutes later nothing had changed.
The backup could not have been elected, so the loss of the primary would have stopped the service.

**Found by.** The work on [a first deploy over a broken link](a-first-deploy-failed-on-a-broken-link.md), which left it open.

**Cause.** The mover chose witnesses to suit the copies, and never the other way round.

**Fix.** A backup is unfit once it has reached too few sites for a minute, provided that enough other nodes are well linked. That condition keeps the copy from going round when no node is better.
The first version waited 10 s. It then made a whole copy for links that were down for 40 s, though a backup that is gone altogether gets a minute.

The first version also took a new witness, which counts as down until it answers, for a sign that no node was better. It added and removed that witness 7,000 times.

**Tests.** `TestABackupIsReplacedIfItReachesOnlyThePrimary`, `TestBrokenLinksKeepNoVoteMoving`.
