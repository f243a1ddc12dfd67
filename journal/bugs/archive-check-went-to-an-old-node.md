# In mid-upgrade, `archive check` went to an old node

**How it showed.** Of three nodes of 60fc4d91, a and c were upgraded. With the primary at a, `archive check` exited 4. In a
run with four nodes it said that the node runs the previous release, and to repeat it when it can reach an upgraded one, which it could.
With all three upgraded it exited 0.

**Found by.** An independent test of the operator's tools at 6258d9af.

**Cause.** `mayRehearse` picks the node that rebuilds the state whatever its program, and the client refuses an old one.
By reading, `restore --check` and a whole restore of a service with instances make the same call.

**Fix.** Upgraded nodes come first.

**Test.** `TestARehearsalGoesToAnUpgradedNode`.
