# A restore raised the level, and left weak reads at a cut-off site

**Still open.**

**How it shows.** A restore in place took a service from `eventual` back to `linearizable`, and exited 0 with "Every gateway serves it". A site that was cut off went on answering 200,
with writes that the restore had undone and without a later one. A deploy of the same spec then exited 0 too.

**Promise.** A linearizable read reflects every earlier write (P16), and a change of level that a cut-off node could undercut exits 4 and names it (docs/deploying.md; P22).

**Found by.** An independent test of the operator's commands at 60fc4d91, on real processes.

**Steps.**

1. With four sites, deploy with `consistency: linearizable`, `readers: snapshot` and `reads: [GET /]`. Write, and note the time.
2. Deploy with `eventual`, run `copy add shop --site d`, write again, and read at d until its reader runs.
3. `dev isolate d`, wait 8 s, and `restore shop --at TIME --yes`.
4. Write at a, and read at d.

With `rollback` in place of the restore, the command exits 4 and names d-1, and so does the deploy after it.

**Cause.** `restoration.replace` in internal/admin/restore.go uses the nodes that have not heard only to decide whether to settle hosts. It has none of the checks of `Server.roll`.
The restored history also lacks the laxer release, so `History.MayBeUndercut` is false for later deploys. By reading, the same goes for routes, queues, hosts, and a `private` that `--spec` adds.

**A possible fix, not tried.** Carry the replaced history's laxness into the restored one, as `FollowsLaxer` does, and end a restore as `roll` ends a deploy.

**Tests.** None yet.
