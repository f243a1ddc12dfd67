# `node vouch` exits 0 while the service stays down

**How it showed.** The command printed "Every member on these nodes has rejoined its service" and exited 0. No write succeeded in the next 30 s. Nothing is lost, and `status` names the command that helps.

1. Start three sites, and deploy any app at `a`.
2. Run `dev power-off a`, and wait until a write succeeds at `b`.
3. Run `dev kill b`, `dev power-off c`, `dev start c` and `dev start b`, and wait four seconds.
4. Run `node vouch c-1 --off a-1`.

That happened in three runs of three, and once with `dev stop b`. Naming `b-1` too brought the service back.
[The page](../../docs/disasters.md#going-on-after-a-power-cut) says to name all nodes that are back. But it also says that a node which only crashed or restarted "needs none of this", and `b-1` does need it.

**Found by.** An independent test of the core under faults, at 60fc4d91.

**Cause.** `Group.Vouch` returns nil once the member has its ID, whether or not its group has a quorum, and the command asks only the nodes that are named.
`b-1` does not resume by its memo. By reading, that is because the only other voter has forgotten its run in the power cut.

**Fix.** A member that has its ID, but neither a leader nor a quorum, counts as waiting, and says why. The page says when a crashed node must be named.

**Cost.** None.

**Test.** `TestAMemberWithoutAQuorumAnswersAWordThatItStillWaits`.
