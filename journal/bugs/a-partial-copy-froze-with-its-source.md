# A partial copy froze with its source

| What was wrong | Now |
|---|---|
| A partial copy compared itself with the leader only once. When its source was then cut off from the primary, the feed looked like that of an idle service. A site in touch with every node answered reads without a token from a state that was 535 writes old after 50 s. No level forbids that. | While it is being read, it compares itself about once a second, and refuses reads until it has caught up again. Its oldest answer was then 5 writes old. Gateways may still send such reads to the source itself, which is as old. |
| The blocks that a full copy takes from a partial one, and those that come on the feed, passed no check of the disk. If the disk shrank during the copy, they could use up the node's reserve, or the leader gave up on the full copy for want of space that the partial one held. | The partial copy ends as soon as the rest of the full one would not fit beside it. |
| While a full copy takes blocks from the partial one, it asks its source for nothing. That can be a quarter of the state in one run, and after 30 s the source was taken to have stalled. | Any progress puts off that timer. |

**Found by.** An independent review: the first on real nodes, and the others by reading.

**Cost.** One confirmation by the leader each second, for each partial copy that is being read.

**Tests.** `TestACopyWhoseFeedFallsBehindTheLeaderStopsAnswering`, `TestAPartialCopyGivesUpTheDiskThatTheFullOneNeeds`,
`TestACopyIsNotStalledWhileItTakesBlocksFromThePartialOne`.

**What held.** An app truncated, punched, renamed and copied its files, and checked each block that it read. No read was wrong or older than its token, and the copies ended
identical, through a source that was paused, wiped or made primary, a failover, a kill and a power cut at the target, two deploys, sleep and full disks.
