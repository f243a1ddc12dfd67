# An old primary tried no secret of a stopped service

**How it showed.** In mid-upgrade, `secrets set` exited 0 through an upgraded node and replaced a working secret. `start` then failed.

**Found by.** An independent review of releases and the upgrade at de96694d.

**Cause.** The command avoids old nodes, but the rehearsal is the primary's, and 60fc4d91 gives a stopped service none.

**Fix.** An old primary also lets a new release's calls leave at once, gives its sidecars no probation, and may not notice that it ignores the data.
So an upgraded node gives it no new code or secrets at all, unless they are forced. It goes by the primary that has just answered, and for a service with instances by all nodes.

**Tests.** `TestNoOlderPrimaryIsLeftToJudgeARelease`, `TestMidUpgradeNoCommandThatHasChangedRunsAtAnOldNode`.

**Cost.** In mid-upgrade a deploy may need a move first. A failover to an old node during the command still passes. To refuse for any old member would leave only `--force` to a cluster that tries the new program on one node.

**What remains.** `stop`, `start`, `restart` and `move` reach an old primary, since an upgrade may need them. It does not say whether a command is running, so no other node can hold a move back for one:
`TestMidUpgradeAMoveFromAnOldPrimaryWaitsForACommand` is an expected failure.
