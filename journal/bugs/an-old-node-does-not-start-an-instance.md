# In mid-upgrade, an instance that has kept its release does not start again

**Found by** an independent review of the fixes to releases.

**Seen:** a release had halted. With one node of three upgraded from 0.3.0, `stop` succeeded, `start` exited 1, and both instances answered 503. With two upgraded, one did. With all three, `restart` brought them back with their data.

**Cause:** the directory now starts such an instance alone, on its own release. A primary of 0.3.0 refuses that for a stopped instance.

**Fix and test:** [the sweep sends an ordinary start until the upgrade is finished](start-failed-in-mid-upgrade.md).
