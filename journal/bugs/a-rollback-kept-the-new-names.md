# A rollback across the upgrade kept the new release's names

**How it showed.** The first deploy after `upgrade finish` cut an app off from a sidecar that listens on the loopback. `rollback --to 1` exited 0, and the app stayed broken.

**Found by.** An independent review of releases and the upgrade at de96694d.

**Cause.** A rollback admits its target's text afresh, which leads the containers' names to `eth0`. No key of the spec can say otherwise.

**Fix.** A rollback takes that setting from its target.

**Tests.** `TestAnOlderReleasesNamesTakeTheDetourAfterARollbackToo`.

**Cost.** After such a rollback, a sidecar's proxy reached the app from the loopback again, until such releases got [a detour](a-proxy-called-from-the-loopback.md).
