# A full link was taken for a death

**How it showed.** An app that outran links of 8 Mbit/s got nodes taken for dead, and its own and its neighbours' primaries deposed. On links of 5 Mbit/s, an app that saved 10 MiB as it fell asleep lost that save to the election.

**Found by.** An independent test at 168e7f81, with real packets.

**Cause.** Each restart of BBR sent the log's backlog at several times the link's rate, and heartbeats were lost in it. Only a stream excused their silence. The node then took its own losses for a limp.

**Fix.** A connection that has overrun its link is held to the link's rate, and is not restarted. Other bytes show a peer to be alive while the heartbeats' own packets are held up. The kernel no longer ends a connection that is slowly recovering. Losses beside the node's own backlog are not counted. See [Full links](../full-links.md).

**Cost.** For a minute after such a backlog, the connection pauses for a round trip and 200 ms every 10 s. For ten minutes after its heartbeats were crowded out, a link gets the whole `--peer-timeout`, and not half.

**Tests.** `TestMessagesThatOverrunALinkTakeNeitherEndDown`, `TestOnlyAFullLinkMakesUpForLostPongs`, `TestAConnectionThatHasOverrunItsLinkIsNotRestarted`, `TestLossesBesideANodesOwnBacklogAreNotHeldAgainstIt`.
