# In mid-upgrade a restore in place is refused while its primary's node is old

**How it showed.** With two of three nodes upgraded, `restore --at` exited 4 each time, and advised repeating it when it
could reach an upgraded node. `--primary` with an upgraded site works, but neither the message nor the docs say so for a
restore.

**Found by.** An independent test of the operator's tools at 73141ac5.

**Cause.** `planRestoration` in `internal/admin/restore.go` chooses the primary's site whatever its program, and the
client then refuses to send the request there.

**Fix.** A restore keeps the primary's site only if that node is upgraded.

**Test.** `TestMidUpgradeNoCommandThatHasChangedRunsAtAnOldNode`.
