# A tenant's links mounted a directory of the node

**How it showed.** A tenant deployed an image with the links `/a -> /dev`, `/dev/b -> b` and `/proc/self/unresolved -> DIRECTORY`, and `scratch: [/a/b]`.
Its `/a/b` was then that directory of the node, and it read and changed another tenant's live state there.
There was a second way, with no loop: an app with a sidecar left a link in `/run`, exited, and was started again.

**Found by.** An independent test at 168e7f81.

**Cause.** The node took scratch directories, as root, from an overlay of the image that followed links. It answered a loop with a made-up path, which the image could
provide. It also looked each path up again at each start, when the app had already written to that overlay.
Likewise it opened `/proc/PID/root/dev/pts` by name, so an image whose `/dev` was a link had it open a path of its own, and count no terminals.

**Fix.** The overlay is mounted with `nosymfollow`, and a loop is an error. Before anything runs, the node opens each source with `RESOLVE_BENEATH` and
`RESOLVE_NO_SYMLINKS`, and mounts that descriptor in the bundle. It opens `/dev/pts` within the container's root, and refuses a tenant's start if something covers it.
[paths-from-tenants.md](../paths-from-tenants.md) lists every such path.

**Cost.** One more bind mount at each start, for `/run` and for each `scratch` outside `state`. It was not timed.

**Test.** `TestNoLinkOfAnImageMountsADirectoryOfTheNode`, `TestNoLinkThatAnAppLeavesMountsADirectoryOfTheNodeAtItsNextStart`,
`TestNoLinkThatTheRuntimeAddsMountsAFileOfTheNode` and `TestTheTerminalsThatAreCountedAreTheContainersOwn`.
