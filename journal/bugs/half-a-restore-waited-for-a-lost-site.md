# Half a restore waited for a lost site

**How it showed.** In a cluster of three sites, the node that ran a restore was killed after it had stopped the service. The command was then refused, so the service stayed down until that node returned.

**Found by.** Killing the node at four delays, and repeating the command before starting it again.

**Cause.** A restore in place was planned as a first deploy, which needs 2f+1 sites.

**Fix.** It needs the 2f sites at which a new group takes writes, and returns then if no more are up. With f = 2 and only three sites up, it still waits.

**Test.** `TestAServiceIsRestoredInPlaceWithASiteDown`.
