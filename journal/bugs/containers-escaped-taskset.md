# Containers escaped their node's CPU affinity

**How it showed.** In measurements, apps ran on all 32 CPUs although `taskset` had confined their nodes to three.

**Cause.** Libcontainer gives each process that it starts all the CPUs of its control group, on purpose. A kernel before
6.2 does the same to a process that comes under another cpuset, as a node does when it moves into a group of its own.

**Fix.** A node whose affinity is narrower than its group's CPUs puts a cpuset around all of its containers, which also
holds against an app's `sched_setaffinity`. Where it has no cpuset controller, it pins each process as it starts, and
the filter makes that call do nothing. Whatever process Driftwell moves between groups is given the affinity again.

Pinning alone would have been less code. But it takes from every app the choice among its node's CPUs.

**A mistake, by reading.** The first version enabled `cpuset` on cgroup v2 while the node was still in its unit's group.
The kernel allows that for a threaded controller, but the group's children can then take no process, so a confined node
could not have started. Now `cpuset` follows the other controllers. Only a model of that rule tests it. A node whose
CPUs have all gone offline also failed to start containers, and now leaves them unpinned.

**Cost.** None for a node that is not confined. One that is reads its affinity once, so a later `taskset -p` on the node
does not reach its containers.

**Test.** `TestEveryProcessKeepsToTheNodesCPUs`, with apps, sidecars, commands and a tenant's copiers.
