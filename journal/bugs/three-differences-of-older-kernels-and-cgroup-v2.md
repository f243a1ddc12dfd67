# Three bugs in containers that only stock kernels showed

**Found by.** The first run of all the tests of containers under `make stock-kernels`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On Linux 6.1, a link on the way to a state directory was followed, so a container could be given one of the node's directories. | The mount's `nosymfollow` was set in the call that maps its owners, which was left out without a user namespace. | The flag is always set. | `TestNoStateDirectoryIsMountedThroughALink`, now with and without a user namespace |
| On cgroup v2, a command went on writing for a moment after its container's freeze had returned. No cut rests on a freeze, so none was wrong. | A group counts as frozen once its own processes are, and a command is in a group beneath. | A freeze waits for every group. The converse is left: beside a frozen command, the app's own processes may stop a moment late. | `TestAFreezeAndAKillCoverACommand` |
| On cgroup v2, a node's first container could lock 8 MiB of memory, and all later processes any amount. | Libcontainer lifts the node's own limit to load its filter of devices. | Containers get the limit that the node started with. | `TestACommandGetsNothingOfItsReaper` |
