# Logs that outlive their primary

**The problem.** Each node kept its own last 1,000 lines in memory, and 8 KiB of them during sleep. The lines that explain a failover were on the node that had died.

| Option | Verdict |
|---|---|
| A file in the volume | No. Every line would be a change of state, so an access log would make each read cost a commit, keep the service awake and fill its archive. A release that fails its trial start commits nothing, and readers commit nothing at all. |
| Each node's own disk | Not enough. It survives sleep and a restart, but not a lost node or a move away. |
| Each member's disk, sent beside the group's log | Chosen. |

Only the last was built.

The member that hears some lines packs them into a batch twice a second, stores it, and sends it to the voters without waiting or retrying. A member fetches what it lacks when it is
new and in each new term, so the log follows a group that moves. Sending is capped at 16 KiB a second, because it shares links with commits. That figure is a guess, and was not tuned.

**Nodes never unpack a batch.** A tenant can print text that compresses a thousandfold, so only the command unpacks. A batch counts as at least a sixteenth of its text, which bounds that too.

**The cursor had to change.** It was one position for each node. Now a node's earlier series are kept too, and any member may have gaps in any series, so the cursor is a set of ranges.
Members catch up with the same request that `logs --follow` makes.

**A follower had every member read and parse its whole file twice a second,** which cost about 50 ms of CPU each second on an idle primary with 3 MiB of log. A member now remembers which lines
the file's beginning holds, and skips that for whoever has them all. The cost fell to 15 ms (one run of each, on a busy machine). It stays five seconds behind, so that followers do not undo each other's progress. An index of every batch would also do, at about 1 MiB for each member.

**A flood is not charged to its tenant.** A job that printed 20 lines of 260 bytes every millisecond or so cost its node 0.19 CPUs, and the other voters nothing measurable (one run, on a busy machine).

**Left out.** A restore or a recovery begins a new directory, and so a new log.
