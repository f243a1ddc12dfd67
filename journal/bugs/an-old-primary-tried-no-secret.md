# An old primary tried no secret of a stopped service

**How it showed.** In mid-upgrade, `secrets set` exited 0 through an upgraded node and replaced a working secret. `start` then failed.

**Found by.** An independent review of releases and the upgrade at de96694d.

**Cause.** The command avoids old nodes, but the rehearsal is the primary's, and 60fc4d91 gives a stopped service none.

**Fix.** The upgraded node refuses that change while the catalog names an old primary, unless it is forced.

**Tests.** `TestMidUpgradeNoCommandThatHasChangedRunsAtAnOldNode`.

**Cost.** A failover to an old node during the command still passes. An old primary also lets a new release's calls leave at once.
