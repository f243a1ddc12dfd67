# A command that reached an old node skipped the new checks

**How it showed.** In mid-upgrade from eb61d048, `delete` was refused only if an upgraded node happened to take it, and `deploy --import` and `tenant create --instances` lost options.
The step from 60fc4d91 repeated that: an old node deleted without the archive's check, made a live copy where a quiet one was due, and called `upgrade finish` done at version 3.

**Found by.** An independent test of the operator's tools at 60fc4d91.

**Cause.** A command took the first fit node, and JSON lets an old node ignore what it does not know.

**Fix.** Nodes say which version their program knows, and the client prefers the upgraded. At the one place where it sends requests, it refuses any that is not listed as the same in both releases.
A cluster with no upgraded node still takes deploys and moves, as the release that it is. The old command at an old node is beyond reach.

**Tests.** `TestMidUpgradeNoCommandThatHasChangedRunsAtAnOldNode`, `TestAnUpgradeNodeByNodeFailsNoRequest`.

**Cost.** In mid-upgrade, only a plain first deploy can begin at an old site, and `delete` needs one upgraded node.
